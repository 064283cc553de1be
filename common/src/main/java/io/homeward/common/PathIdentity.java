package io.homeward.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a path no longer leads to the file or directory that it first led to, as after a
 * deletion, an unmount or a mount over it. Writes through open descriptors still succeed then.
 *
 * <p>It follows symbolic links. Each factory and method calls {@code stat}, on any thread.
 */
public final class PathIdentity {
  private final Path path;
  private final boolean isInitiallyPresent;
  private volatile @Nullable BasicFileAttributes firstAttributes;

  /** Lets the usual check, which finds no change, leave the file's timestamps alone. */
  private volatile @Nullable InodeId firstInode;

  private PathIdentity(Path path, boolean isInitiallyPresent) {
    this.path = path;
    this.isInitiallyPresent = isInitiallyPresent;
  }

  /** Tracks {@code path}, which the caller has just created or opened. */
  public static PathIdentity trackExisting(Path path) {
    return startTracking(new PathIdentity(path, /* isInitiallyPresent= */ true));
  }

  /** Tracks {@code path} from the first call that finds it. Until then it may be absent. */
  public static PathIdentity trackOncePresent(Path path) {
    return startTracking(new PathIdentity(path, /* isInitiallyPresent= */ false));
  }

  private static PathIdentity startTracking(PathIdentity identity) {
    identity.findLoss();
    return identity;
  }

  /** Throws {@link NoSuchFileException} if the path is absent, and passes on other errors too. */
  public void verifyUnchanged() throws IOException {
    if (isReplaced()) {
      throw new IOException(describeReplacement());
    }
  }

  /** Describes the loss of the path. A failed {@code stat} proves none, except with ENOENT. */
  public Optional<String> findLoss() {
    try {
      return isReplaced() ? Optional.of(describeReplacement()) : Optional.empty();
    } catch (NoSuchFileException _) {
      return isInitiallyPresent || firstAttributes != null
          ? Optional.of("path=" + path + " has been deleted, unmounted or hidden by a mount")
          : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private boolean isReplaced() throws IOException {
    InodeId inode = InodeId.find(path);
    if (inode != null && inode.equals(firstInode)) {
      return false;
    }
    BasicFileAttributes current = Files.readAttributes(path, BasicFileAttributes.class);
    BasicFileAttributes first = firstAttributes;
    if (first == null) {
      firstAttributes = current;
    } else if (!Objects.equals(first.fileKey(), current.fileKey())) {
      return true;
    }
    firstInode = inode;
    return false;
  }

  private String describeReplacement() {
    return "Another file or directory has replaced path=" + path;
  }
}

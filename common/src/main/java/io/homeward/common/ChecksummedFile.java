package io.homeward.common;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A small file that only its owner can read: a big-endian CRC32C, and then the content. */
public final class ChecksummedFile {
  private static final Logger LOG = LoggerFactory.getLogger(ChecksummedFile.class);

  private record Save(Supplier<byte[]> getContent, Runnable onSaved) {}

  private final Path file;
  private final PathIdentity directoryIdentity;
  private final AtomicReference<@Nullable Save> unsavedContent = new AtomicReference<>();

  public ChecksummedFile(Path file) {
    this.file = file;
    directoryIdentity = PathIdentity.trackOncePresent(file.toAbsolutePath().resolveSibling(""));
  }

  /** Returns nothing if the file is absent or its checksum is wrong. */
  public Optional<ByteBuffer> readContent() throws IOException {
    if (!FileExistence.isPresent(file)) {
      return Optional.empty();
    }
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
    if (content.remaining() < Integer.BYTES
        || content.getInt() != computeChecksum(content.slice())) {
      LOG.warn("Ignoring file={}: its checksum is wrong", file);
      return Optional.empty();
    }
    return Optional.of(content);
  }

  /** Replaces the file on another thread, unless a later call supersedes this one. */
  public void saveInBackground(Supplier<byte[]> getContent) {
    saveInBackground(getContent, () -> {});
  }

  /** Also runs {@code onSaved} on that thread, if and when this content is durable. */
  public void saveInBackground(Supplier<byte[]> getContent, Runnable onSaved) {
    if (unsavedContent.getAndSet(new Save(getContent, onSaved)) == null) {
      Thread.ofPlatform().name("save-" + file.getFileName()).start(this::writeUnsavedContent);
    }
  }

  private synchronized void writeUnsavedContent() {
    Save save = unsavedContent.getAndSet(null);
    if (save == null) {
      return;
    }
    try {
      saveContent(save.getContent().get());
      save.onSaved().run();
    } catch (IOException e) {
      LOG.warn("Cannot save file={}", file, e);
    }
  }

  /**
   * Blocks until {@code content} is durable. It fails if the directory has been lost, because a
   * node refuses to start on a data directory that has files but no identity.
   */
  public void saveContent(byte[] content) throws IOException {
    Optional<String> loss = directoryIdentity.findLoss();
    // A remount can change the directory's identity, but keeps the file.
    if (loss.isPresent() && !Files.exists(file)) {
      throw new IOException(loss.get());
    }
    ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES + content.length);
    bytes.putInt(computeChecksum(ByteBuffer.wrap(content))).put(content);
    PrivateFiles.write(file, bytes.array());
  }

  private static int computeChecksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}

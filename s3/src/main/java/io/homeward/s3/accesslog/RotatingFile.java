package io.homeward.s3.accesslog;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/**
 * A log file that is renamed to "name.1", "name.2" and so on when it is full. It is opened for each
 * batch, so another program may move or delete it at any time.
 */
public final class RotatingFile implements AccessLog.Output {
  private final Path file;
  private final long maxBytes;
  private final int fileCount;

  /** Creates the file and its directory, so that a wrong path is found at the start. */
  public RotatingFile(Path file, long maxBytes, int fileCount) {
    this.file = file;
    this.maxBytes = maxBytes;
    this.fileCount = fileCount;
    try {
      Files.createDirectories(file.toAbsolutePath().getParent());
      openChannel().close();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot open s3.access_log=%s: %s".formatted(file, e), e);
    }
  }

  /** A failed call leaves no partial line. */
  @Override
  public void appendLines(byte[] lines) throws IOException {
    if (file.toFile().length() >= maxBytes) {
      rotateFiles();
    }
    try (FileChannel channel = openChannel()) {
      long previousSize = channel.size();
      try {
        ByteBuffer buffer = ByteBuffer.wrap(lines);
        while (buffer.hasRemaining()) {
          channel.write(buffer);
        }
      } catch (IOException e) {
        channel.truncate(previousSize);
        throw e;
      }
    }
  }

  private FileChannel openChannel() throws IOException {
    return FileChannel.open(
        file,
        Set.of(CREATE, APPEND),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-r-----")));
  }

  private void rotateFiles() throws IOException {
    for (int age = fileCount - 1; age > 0; age--) {
      if (Files.exists(getFile(age - 1))) {
        Files.move(getFile(age - 1), getFile(age), StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  private Path getFile(int age) {
    return age == 0 ? file : Path.of(file + "." + age);
  }
}

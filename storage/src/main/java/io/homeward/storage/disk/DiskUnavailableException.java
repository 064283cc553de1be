package io.homeward.storage.disk;

import java.nio.file.FileSystemException;

/** An operation was refused or has timed out, which says nothing about the stored bytes. */
public final class DiskUnavailableException extends FileSystemException {
  DiskUnavailableException(String path, String reason) {
    super(path, null, reason);
  }
}

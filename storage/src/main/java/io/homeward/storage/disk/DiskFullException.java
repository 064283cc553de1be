package io.homeward.storage.disk;

import java.io.IOException;

/** A write failed because the device is full. */
public final class DiskFullException extends IOException {
  public DiskFullException(String fileName) {
    super("No space left on the device for file=" + fileName);
  }
}

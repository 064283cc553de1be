package io.homeward.integration.upload;

import java.util.Random;

/** Object contents that can be generated again from their name. */
final class Contents {
  private Contents() {}

  static byte[] createContent(String name, int size) {
    byte[] content = new byte[size];
    new Random(name.hashCode()).nextBytes(content);
    return content;
  }
}

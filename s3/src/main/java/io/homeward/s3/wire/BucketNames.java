package io.homeward.s3.wire;

import io.netty.util.NetUtil;
import java.util.regex.Pattern;

/** The rules for the name of a bucket. */
public final class BucketNames {
  private static final Pattern PATTERN = Pattern.compile("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]");

  private BucketNames() {}

  public static boolean isValid(String name) {
    return PATTERN.matcher(name).matches()
        && !name.contains("..")
        && !NetUtil.isValidIpV4Address(name);
  }
}

package io.homeward.s3.wire;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.util.List;

/** The cluster's single account, which owns every bucket and object. */
public final class Account {
  public static final String ID = "homeward";

  private static final List<AsciiString> EXPECTED_OWNER_HEADERS =
      List.of(
          AsciiString.cached("x-amz-expected-bucket-owner"),
          AsciiString.cached("x-amz-source-expected-bucket-owner"));

  private Account() {}

  /** Throws if {@code headers} expect another account to own the bucket or a copy's source. */
  public static void checkExpectedOwner(HttpHeaders headers) {
    for (AsciiString name : EXPECTED_OWNER_HEADERS) {
      if (headers.contains(name) && !HeaderValues.getJoined(headers, name).equals(ID)) {
        throw S3Error.ACCESS_DENIED.createException(
            "%s=%s does not match the bucket's owner, %s", name, headers.get(name), ID);
      }
    }
  }
}

package io.homeward.s3.wire;

import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import io.homeward.protocol.object.ObjectInfo;
import io.netty.buffer.ByteBufUtil;
import java.util.List;

/** Formats and parses ETags. */
public final class EntityTags {
  private static final CharMatcher QUOTE = CharMatcher.is('"');

  private EntityTags() {}

  /** Returns the quoted ETag of an object. */
  public static String format(ObjectInfo info) {
    return info.getPartCount() == 0
        ? format(info.getMd5())
        : '"' + ByteBufUtil.hexDump(info.getMd5().toByteArray()) + '-' + info.getPartCount() + '"';
  }

  /** Returns the quoted ETag of a part. */
  public static String format(ByteString md5) {
    return '"' + ByteBufUtil.hexDump(md5.toByteArray()) + '"';
  }

  public static String unquote(String entityTag) {
    return QUOTE.trimFrom(entityTag.trim());
  }

  /** Returns the unquoted members of an If-Match or If-None-Match header. */
  public static List<String> parseList(String header) {
    return HeaderValues.splitList(header).stream().map(EntityTags::unquote).toList();
  }
}

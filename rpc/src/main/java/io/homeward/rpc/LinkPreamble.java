package io.homeward.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;

/** The line with which a connection tells the link simulator where it goes, ahead of TLS. */
public record LinkPreamble(String sourceRegion, String targetRegion, int targetPort) {
  public ByteBuf encode() {
    return Unpooled.copiedBuffer(
        sourceRegion + " " + targetRegion + " " + targetPort + "\n", UTF_8);
  }

  public static LinkPreamble parse(String line) {
    List<String> fields = Splitter.on(' ').splitToList(line);
    if (fields.size() != 3) {
      throw new IllegalArgumentException("Invalid preamble: " + line);
    }
    return new LinkPreamble(fields.get(0), fields.get(1), Integer.parseInt(fields.get(2)));
  }
}

package io.homeward.shard.leader.read;

import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.storage.ExtentReader;
import io.homeward.storage.ExtentStream;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads the bytes that travel with the reply to a lookup. It belongs to one scheduler. */
@FunctionalInterface
public interface FirstBytesReader {
  /** Returns the verified bytes of {@code fragments}. The caller releases it. */
  CompletableFuture<ByteBuf> readFirstBytes(
      List<Fragment> fragments, List<ExtentLocation> locations);

  /** The result fails for bytes that have moved since the lookup; the gateway then reads them. */
  static FirstBytesReader create(ExtentReader reader) {
    return (fragments, locations) -> {
      ExtentStream stream =
          reader.openStream(
              fragments,
              locations,
              extentId ->
                  CompletableFuture.failedFuture(
                      new IllegalStateException("extentId=" + extentId + " has moved")));
      return stream.readRemaining().whenComplete((_, _) -> stream.close());
    };
  }
}

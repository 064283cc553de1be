package io.homeward.index.host;

import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads the bytes that travel with the reply to a lookup. It belongs to one scheduler. */
@FunctionalInterface
public interface FirstBytesReader {
  /** Returns a verified prefix of the bytes of {@code fragments}. The caller releases it. */
  CompletableFuture<ByteBuf> readFirstBytes(
      List<Fragment> fragments, List<ExtentLocation> locations);
}

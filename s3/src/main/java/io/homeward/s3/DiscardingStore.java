package io.homeward.s3;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.homeward.objectapi.ObjectStore;
import io.homeward.objectapi.RequestPermit;
import io.homeward.objectapi.UploadSink;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.object.Checksum;
import io.homeward.protocol.object.ObjectInfo;
import io.netty.buffer.ByteBuf;
import java.lang.reflect.Method;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The store of {@link S3WarmUp}. It accepts uploads, keeps nothing, and supports nothing else. */
final class DiscardingStore {
  private DiscardingStore() {}

  static ObjectStore create(AccessKey accessKey, Bucket bucket) {
    return Reflection.newProxy(
        ObjectStore.class,
        (_, method, _) ->
            switch (method.getName()) {
              case "findAccessKey" -> completedFuture(Optional.of(accessKey));
              case "admitRequest" -> CompletableFuture.<RequestPermit>completedFuture(() -> {});
              case "findBucket" -> completedFuture(bucket);
              case "confirmAccess" -> completedFuture(null);
              case "beginObject" -> completedFuture(new DiscardingSink());
              default -> getEmptyResult(method);
            });
  }

  private static Object getEmptyResult(Method method) {
    if (method.getReturnType() == boolean.class) {
      return false;
    }
    if (method.getReturnType() == Optional.class) {
      return Optional.empty();
    }
    throw new UnsupportedOperationException("The warm-up does not support " + method.getName());
  }

  private static final class DiscardingSink implements UploadSink<ObjectInfo> {
    @Override
    public CompletableFuture<Void> write(ByteBuf bytes) {
      bytes.release();
      return completedFuture(null);
    }

    @Override
    public CompletableFuture<ObjectInfo> commit(ByteString md5, Checksum checksum) {
      return completedFuture(ObjectInfo.newBuilder().setMd5(md5).setChecksum(checksum).build());
    }

    @Override
    public void abort() {}
  }
}

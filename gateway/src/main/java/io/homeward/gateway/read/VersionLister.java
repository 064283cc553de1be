package io.homeward.gateway.read;

import io.homeward.gateway.common.IndexAccess;
import io.homeward.gateway.common.VersionAccess;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.VersionNames;
import io.homeward.protocol.object.ListPage;
import io.homeward.protocol.object.ListQuery;
import io.homeward.protocol.object.ListedObject;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.client.IndexClient;
import java.util.concurrent.CompletableFuture;

/** Lists versions and delete markers, and names them. */
public record VersionLister(IndexClient index, IndexAccess indexAccess) {
  public CompletableFuture<ListPage> listVersions(
      BucketAccess access, ListQuery query, String versionMarker) {
    return indexAccess.call(
        access,
        bucket -> {
          ListQuery.Builder continued = query.toBuilder();
          VersionAccess.resolveName(bucket, query.getStartAfter(), versionMarker)
              .ifPresent(continued::setStartAfterVersion);
          return index
              .listVersions(bucket, continued.build())
              .thenApply(page -> addNames(bucket, page));
        });
  }

  /** The marker is a position even after a null version, so that paging survives its deletion. */
  private static ListPage addNames(BucketRef bucket, ListPage page) {
    ListPage.Builder named = page.toBuilder();
    for (ListedObject.Builder object : named.getObjectsBuilderList()) {
      object.setInfo(VersionNames.addName(bucket.bucketId(), object.getKey(), object.getInfo()));
    }
    return named
        .setNextVersionMarker(
            page.hasNextStartAfterVersion()
                ? VersionNames.formatNumber(
                    bucket.bucketId(),
                    page.getNextStartAfter(),
                    page.getNextStartAfterVersion().getNumber())
                : VersionNames.NULL)
        .build();
  }
}

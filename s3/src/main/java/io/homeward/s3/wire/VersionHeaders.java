package io.homeward.s3.wire;

import io.homeward.objectapi.VersionNames;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.VersioningState;
import io.homeward.protocol.object.ObjectInfo;

/** Names a version in a response. As in S3, only a read in a versioned bucket says "null". */
public final class VersionHeaders {
  private VersionHeaders() {}

  /** Returns {@code response} with the id of the version that the request has created. */
  public static S3Response addWrittenVersion(S3Response response, ObjectInfo info) {
    return info.getHasVersionId()
        ? response.setHeader(AmzHeaders.VERSION_ID, info.getVersionName())
        : response;
  }

  /** Returns {@code response} with the id of the version that the request has read. */
  public static S3Response addReadVersion(S3Response response, Bucket bucket, ObjectInfo info) {
    return addReadVersion(response, AmzHeaders.VERSION_ID, bucket, info);
  }

  public static S3Response addCopiedVersion(S3Response response, Bucket bucket, ObjectInfo info) {
    return addReadVersion(response, "x-amz-copy-source-version-id", bucket, info);
  }

  private static S3Response addReadVersion(
      S3Response response, CharSequence headerName, Bucket bucket, ObjectInfo info) {
    boolean isVersioned =
        info.getHasVersionId()
            || bucket.getSettings().getVersioning() != VersioningState.VERSIONING_STATE_UNVERSIONED;
    return isVersioned ? response.setHeader(headerName, VersionNames.getName(info)) : response;
  }
}

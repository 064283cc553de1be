package io.homeward.index;

/**
 * The bucket of a request.
 *
 * @param mapVersion the version of the cluster map with which the request was authorized
 */
public record BucketRef(long bucketId, String homeRegion, long mapVersion) {}

package io.homeward.objectapi;

/**
 * The request behind the creation, deletion or configuration of a bucket. The change commits only
 * while its access key is valid, and is not proposed once its client has disconnected.
 */
public record BucketChangeCaller(String accessKeyId, RequestDeadline deadline) {}

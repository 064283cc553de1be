package io.homeward.s3.auth;

import com.google.common.base.CaseFormat;
import io.homeward.protocol.cluster.Action;

/** The IAM actions that a session policy can allow. They are finer than a key's actions. */
public enum PolicyAction {
  GET_OBJECT,
  GET_OBJECT_ACL,
  GET_OBJECT_TAGGING,
  GET_OBJECT_VERSION,
  GET_OBJECT_VERSION_ACL,
  GET_OBJECT_VERSION_TAGGING,
  PUT_OBJECT,
  PUT_OBJECT_ACL,
  PUT_OBJECT_TAGGING,
  PUT_OBJECT_VERSION_ACL,
  PUT_OBJECT_VERSION_TAGGING,
  DELETE_OBJECT,
  DELETE_OBJECT_TAGGING,
  DELETE_OBJECT_VERSION,
  DELETE_OBJECT_VERSION_TAGGING,
  ABORT_MULTIPART_UPLOAD,
  LIST_MULTIPART_UPLOAD_PARTS,
  LIST_BUCKET,
  LIST_BUCKET_MULTIPART_UPLOADS,
  LIST_BUCKET_VERSIONS,
  GET_BUCKET_LOCATION,
  LIST_ALL_MY_BUCKETS,
  /** Creates, deletes and configures buckets. Only a pattern for all actions allows it. */
  MANAGE_BUCKET;

  /** Selects the IAM action that one request needs for a key's action. */
  public interface Selector {
    PolicyAction select(Action action);
  }

  private final String apiName =
      "s3:" + CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.UPPER_CAMEL, name());

  /** Returns a name such as "s3:PutObject". */
  String getApiName() {
    return apiName;
  }

  /** Returns whether the action's resource is a bucket, and not an object. */
  boolean appliesToBucket() {
    return compareTo(LIST_BUCKET) >= 0;
  }

  boolean isListing() {
    return this == LIST_BUCKET
        || this == LIST_BUCKET_MULTIPART_UPLOADS
        || this == LIST_BUCKET_VERSIONS;
  }
}

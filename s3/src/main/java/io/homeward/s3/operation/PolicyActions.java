package io.homeward.s3.operation;

import io.homeward.protocol.cluster.Action;
import io.homeward.s3.auth.PolicyAction;
import io.homeward.s3.operation.object.CopyOperations;
import io.homeward.s3.wire.S3Request;

/** Selects the IAM action that a session policy must allow for a request. */
public final class PolicyActions {
  private PolicyActions() {}

  /** {@code action} tells the parts of a request apart, such as a copy's source and target. */
  public static PolicyAction selectAction(S3Request request, Action action) {
    Operation operation = Operation.select(request);
    boolean hasVersion = request.hasParameter("versionId");
    return switch (operation) {
      case GET_OBJECT, HEAD_OBJECT, GET_OBJECT_ATTRIBUTES -> selectRead(hasVersion);
      case GET_OBJECT_ACL ->
          hasVersion ? PolicyAction.GET_OBJECT_VERSION_ACL : PolicyAction.GET_OBJECT_ACL;
      case PUT_OBJECT_ACL ->
          hasVersion ? PolicyAction.PUT_OBJECT_VERSION_ACL : PolicyAction.PUT_OBJECT_ACL;
      case GET_OBJECT_TAGGING ->
          hasVersion ? PolicyAction.GET_OBJECT_VERSION_TAGGING : PolicyAction.GET_OBJECT_TAGGING;
      case PUT_OBJECT_TAGGING ->
          hasVersion ? PolicyAction.PUT_OBJECT_VERSION_TAGGING : PolicyAction.PUT_OBJECT_TAGGING;
      case DELETE_OBJECT_TAGGING ->
          hasVersion
              ? PolicyAction.DELETE_OBJECT_VERSION_TAGGING
              : PolicyAction.DELETE_OBJECT_TAGGING;
      case PUT_OBJECT, POST_OBJECT, UPLOAD_PART, COMPLETE_MULTIPART_UPLOAD ->
          PolicyAction.PUT_OBJECT;
      case CREATE_MULTIPART_UPLOAD ->
          action == Action.ACTION_READ ? PolicyAction.GET_OBJECT_VERSION : PolicyAction.PUT_OBJECT;
      case COPY_OBJECT, UPLOAD_PART_COPY ->
          action == Action.ACTION_READ
              ? selectRead(CopyOperations.namesSourceVersion(request.headers()))
              : PolicyAction.PUT_OBJECT;
      case DELETE_OBJECT, DELETE_OBJECTS ->
          action == Action.ACTION_DELETE_VERSION
              ? PolicyAction.DELETE_OBJECT_VERSION
              : PolicyAction.DELETE_OBJECT;
      case ABORT_MULTIPART_UPLOAD -> PolicyAction.ABORT_MULTIPART_UPLOAD;
      case LIST_PARTS -> PolicyAction.LIST_MULTIPART_UPLOAD_PARTS;
      case LIST_OBJECTS, LIST_OBJECTS_V2 -> PolicyAction.LIST_BUCKET;
      case LIST_OBJECT_VERSIONS -> PolicyAction.LIST_BUCKET_VERSIONS;
      case LIST_MULTIPART_UPLOADS -> PolicyAction.LIST_BUCKET_MULTIPART_UPLOADS;
      default -> PolicyAction.MANAGE_BUCKET;
    };
  }

  private static PolicyAction selectRead(boolean hasVersion) {
    return hasVersion ? PolicyAction.GET_OBJECT_VERSION : PolicyAction.GET_OBJECT;
  }
}

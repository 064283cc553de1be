package io.homeward.s3.operation;

import com.google.common.base.CaseFormat;
import io.homeward.objectapi.VersionNames;
import io.homeward.s3.wire.AmzHeaders;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Exception;
import io.homeward.s3.wire.S3Request;
import io.homeward.s3.wire.S3Request.Parameter;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Set;

/**
 * The supported operations, and the requests that select them. The first match in the order of
 * declaration wins, so an operation with a selecting parameter precedes the one without.
 */
@SuppressWarnings("ImmutableEnumChecker")
public // The method and the set are immutable.
enum Operation {
  UPLOAD_PART_COPY(Target.COPY, HttpMethod.PUT, "uploadId", "partNumber"),
  COPY_OBJECT(Target.COPY, HttpMethod.PUT, ""),
  UPLOAD_PART(Target.OBJECT, HttpMethod.PUT, "uploadId", "partNumber"),
  PUT_OBJECT_ACL(Target.OBJECT, HttpMethod.PUT, "acl", "versionId"),
  PUT_OBJECT_TAGGING(Target.OBJECT, HttpMethod.PUT, "tagging", "versionId"),
  PUT_OBJECT(Target.OBJECT, HttpMethod.PUT, ""),
  LIST_PARTS(
      Target.OBJECT, HttpMethod.GET, "uploadId", "max-parts part-number-marker encoding-type"),
  GET_OBJECT_ACL(Target.OBJECT, HttpMethod.GET, "acl", "versionId"),
  GET_OBJECT_ATTRIBUTES(Target.OBJECT, HttpMethod.GET, "attributes", "versionId"),
  GET_OBJECT_TAGGING(Target.OBJECT, HttpMethod.GET, "tagging", "versionId"),
  GET_OBJECT(Target.OBJECT, HttpMethod.GET, "", "versionId"),
  HEAD_OBJECT(Target.OBJECT, HttpMethod.HEAD, "", "versionId"),
  ABORT_MULTIPART_UPLOAD(Target.OBJECT, HttpMethod.DELETE, "uploadId"),
  DELETE_OBJECT_TAGGING(Target.OBJECT, HttpMethod.DELETE, "tagging", "versionId"),
  DELETE_OBJECT(Target.OBJECT, HttpMethod.DELETE, "", "versionId"),
  CREATE_MULTIPART_UPLOAD(Target.OBJECT, HttpMethod.POST, "uploads"),
  COMPLETE_MULTIPART_UPLOAD(Target.OBJECT, HttpMethod.POST, "uploadId"),
  GET_BUCKET_LOCATION(Target.BUCKET, HttpMethod.GET, "location"),
  GET_BUCKET_ACL(Target.BUCKET, HttpMethod.GET, "acl"),
  GET_BUCKET_OWNERSHIP_CONTROLS(Target.BUCKET, HttpMethod.GET, "ownershipControls"),
  GET_BUCKET_LIFECYCLE_CONFIGURATION(Target.BUCKET, HttpMethod.GET, "lifecycle", "withUpdatedAt"),
  GET_BUCKET_TAGGING(Target.BUCKET, HttpMethod.GET, "tagging"),
  GET_PUBLIC_ACCESS_BLOCK(Target.BUCKET, HttpMethod.GET, "publicAccessBlock"),
  GET_BUCKET_POLICY_STATUS(Target.BUCKET, HttpMethod.GET, "policyStatus"),
  GET_BUCKET_ENCRYPTION(Target.BUCKET, HttpMethod.GET, "encryption"),
  GET_BUCKET_NOTIFICATION_CONFIGURATION(Target.BUCKET, HttpMethod.GET, "notification"),
  GET_BUCKET_CORS(Target.BUCKET, HttpMethod.GET, "cors"),
  GET_BUCKET_POLICY(Target.BUCKET, HttpMethod.GET, "policy"),
  GET_BUCKET_VERSIONING(Target.BUCKET, HttpMethod.GET, "versioning"),
  GET_OBJECT_LOCK_CONFIGURATION(Target.BUCKET, HttpMethod.GET, "object-lock"),
  LIST_MULTIPART_UPLOADS(
      Target.BUCKET,
      HttpMethod.GET,
      "uploads",
      "prefix delimiter encoding-type key-marker upload-id-marker max-uploads"),
  LIST_OBJECT_VERSIONS(
      Target.BUCKET,
      HttpMethod.GET,
      "versions",
      "prefix delimiter encoding-type key-marker version-id-marker max-keys"),
  LIST_OBJECTS_V2(
      Target.BUCKET,
      HttpMethod.GET,
      "list-type",
      "prefix delimiter encoding-type continuation-token start-after max-keys fetch-owner metadata"),
  LIST_OBJECTS(Target.BUCKET, HttpMethod.GET, "", "prefix delimiter encoding-type marker max-keys"),
  HEAD_BUCKET(Target.BUCKET, HttpMethod.HEAD, ""),
  PUT_BUCKET_ACL(Target.BUCKET, HttpMethod.PUT, "acl"),
  PUT_BUCKET_LIFECYCLE_CONFIGURATION(Target.BUCKET, HttpMethod.PUT, "lifecycle"),
  PUT_BUCKET_TAGGING(Target.BUCKET, HttpMethod.PUT, "tagging"),
  PUT_PUBLIC_ACCESS_BLOCK(Target.BUCKET, HttpMethod.PUT, "publicAccessBlock"),
  PUT_BUCKET_OWNERSHIP_CONTROLS(Target.BUCKET, HttpMethod.PUT, "ownershipControls"),
  PUT_BUCKET_ENCRYPTION(Target.BUCKET, HttpMethod.PUT, "encryption"),
  PUT_BUCKET_NOTIFICATION_CONFIGURATION(Target.BUCKET, HttpMethod.PUT, "notification"),
  PUT_BUCKET_CORS(Target.BUCKET, HttpMethod.PUT, "cors"),
  PUT_BUCKET_POLICY(Target.BUCKET, HttpMethod.PUT, "policy"),
  PUT_BUCKET_VERSIONING(Target.BUCKET, HttpMethod.PUT, "versioning"),
  CREATE_BUCKET(Target.BUCKET, HttpMethod.PUT, ""),
  DELETE_BUCKET_LIFECYCLE(Target.BUCKET, HttpMethod.DELETE, "lifecycle"),
  DELETE_BUCKET_TAGGING(Target.BUCKET, HttpMethod.DELETE, "tagging"),
  DELETE_PUBLIC_ACCESS_BLOCK(Target.BUCKET, HttpMethod.DELETE, "publicAccessBlock"),
  DELETE_BUCKET_OWNERSHIP_CONTROLS(Target.BUCKET, HttpMethod.DELETE, "ownershipControls"),
  DELETE_BUCKET_ENCRYPTION(Target.BUCKET, HttpMethod.DELETE, "encryption"),
  DELETE_BUCKET_CORS(Target.BUCKET, HttpMethod.DELETE, "cors"),
  DELETE_BUCKET_POLICY(Target.BUCKET, HttpMethod.DELETE, "policy"),
  DELETE_BUCKET(Target.BUCKET, HttpMethod.DELETE, ""),
  DELETE_OBJECTS(Target.BUCKET, HttpMethod.POST, "delete"),
  POST_OBJECT(Target.BUCKET, HttpMethod.POST, ""),
  PREFLIGHT(Target.ANY, HttpMethod.OPTIONS, ""),
  LIST_BUCKETS(
      Target.SERVICE, HttpMethod.GET, "", "prefix max-buckets continuation-token bucket-region"),
  /** Stands for a request that selects no operation, in metrics. */
  UNKNOWN(Target.ANY, HttpMethod.TRACE, ""),
  /** Belongs to STS, so {@link #select} never returns it. */
  ASSUME_ROLE(Target.SERVICE, HttpMethod.POST, "");

  private static final List<Operation> ROUTES = List.of(values()).subList(0, UNKNOWN.ordinal());

  /** Parameters that every operation tolerates, apart from those that start with "x-amz-". */
  private static final Set<String> COMMON_PARAMETERS =
      Set.of("x-id", "AWSAccessKeyId", "Signature", "Expires", "content-type", "content-md5");

  /** A read of an object ignores any other parameter, because pages add them to defeat caches. */
  private static final Set<String> UNSUPPORTED_OBJECT_SUBRESOURCES =
      Set.of(
          "acl",
          "annotation",
          "attributes",
          "legal-hold",
          "restore",
          "retention",
          "select",
          "tagging",
          "torrent",
          "uploadId",
          "uploads");

  private enum Target {
    SERVICE,
    BUCKET,
    OBJECT,
    /** An object, in a PUT with x-amz-copy-source. */
    COPY,
    ANY
  }

  private final String apiName = CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.UPPER_CAMEL, name());
  private final Target target;
  private final HttpMethod method;
  private final String selectingParameter;
  private final Set<String> otherParameters;

  Operation(Target target, HttpMethod method, String selectingParameter) {
    this(target, method, selectingParameter, "");
  }

  Operation(Target target, HttpMethod method, String selectingParameter, String otherParameters) {
    this.target = target;
    this.method = method;
    this.selectingParameter = selectingParameter;
    this.otherParameters = Set.of(otherParameters.split(" "));
  }

  /** Returns the operation. An unknown subresource never becomes a listing or a write. */
  public static Operation select(S3Request request) {
    Target target = getTarget(request);
    for (Operation operation : ROUTES) {
      if ((operation.target == target || operation.target == Target.ANY)
          && operation.method.equals(request.method())
          && (operation.selectingParameter.isEmpty()
              || request.hasParameter(operation.selectingParameter))) {
        request.parameters().forEach(parameter -> operation.checkParameter(request, parameter));
        return operation;
      }
    }
    if (!request.parameters().isEmpty()) {
      throw createUnsupported(request.method(), request.parameters().getFirst());
    }
    throw S3Error.METHOD_NOT_ALLOWED.createException(
        "The method %s is not allowed on this resource", request.method());
  }

  /** Returns the name that the S3 documentation uses, such as "PutObject". */
  public String getApiName() {
    return apiName;
  }

  boolean isWrite() {
    return method.equals(HttpMethod.PUT)
        || method.equals(HttpMethod.POST)
        || method.equals(HttpMethod.DELETE);
  }

  /**
   * Returns whether a SigV2 URL signs all that this operation is authorized for. It signs no
   * listing's prefix and no body. It also omits newer subresources, so the URL of {@code DELETE
   * /bucket?encryption} has the signature of DeleteBucket.
   */
  public boolean isCoveredBySignatureV2() {
    return switch (this) {
      case HEAD_BUCKET,
          GET_BUCKET_ACL,
          GET_BUCKET_CORS,
          GET_BUCKET_LOCATION,
          GET_BUCKET_POLICY,
          GET_BUCKET_VERSIONING,
          GET_OBJECT_LOCK_CONFIGURATION,
          DELETE_BUCKET_CORS,
          DELETE_BUCKET_POLICY ->
          true;
      default -> target == Target.OBJECT || target == Target.COPY;
    };
  }

  private void checkParameter(S3Request request, Parameter parameter) {
    String name = parameter.name();
    boolean isSupported =
        switch (this) {
          case PREFLIGHT -> true;
          case GET_OBJECT, HEAD_OBJECT -> !UNSUPPORTED_OBJECT_SUBRESOURCES.contains(name);
          default ->
              isArgument(name)
                  || COMMON_PARAMETERS.contains(name)
                  || AmzHeaders.hasPrefix(name, AmzHeaders.PREFIX);
        };
    if (!isSupported) {
      throw createUnsupported(method, parameter);
    }
    if (isArgument(name) && !parameter.value().equals(request.getParameter(name))) {
      throw S3Error.INVALID_ARGUMENT.createException("The parameter %s has several values", name);
    }
    if (name.equals("versionId")) {
      VersionNames.checkExplicitName(parameter.value());
    }
  }

  private boolean isArgument(String parameterName) {
    return parameterName.equals(selectingParameter) || otherParameters.contains(parameterName);
  }

  private static Target getTarget(S3Request request) {
    if (request.key().isEmpty()) {
      return request.bucketName().isEmpty() ? Target.SERVICE : Target.BUCKET;
    }
    return request.method().equals(HttpMethod.PUT)
            && request.headers().contains(AmzHeaders.COPY_SOURCE)
        ? Target.COPY
        : Target.OBJECT;
  }

  private static S3Exception createUnsupported(HttpMethod method, Parameter parameter) {
    return S3Error.NOT_IMPLEMENTED.createException(
        "%s with the query parameter %s is not supported", method, parameter.name());
  }
}

package io.homeward.s3.dispatch;

import io.homeward.common.Scheduler;
import io.homeward.objectapi.ObjectStore;
import io.homeward.objectapi.RequestDeadline;
import io.homeward.s3.accesslog.AccessLog;
import io.homeward.s3.activity.UploadTracker;
import io.homeward.s3.auth.AccessControl;
import io.homeward.s3.auth.Authenticator;
import io.homeward.s3.auth.Caller;
import io.homeward.s3.http.RequestHandler;
import io.homeward.s3.operation.Operation;
import io.homeward.s3.operation.PolicyActions;
import io.homeward.s3.operation.RequestContext;
import io.homeward.s3.operation.RequestTrace;
import io.homeward.s3.operation.ResponseFinisher;
import io.homeward.s3.operation.UnsupportedHeaders;
import io.homeward.s3.operation.bucket.AclOperations;
import io.homeward.s3.operation.bucket.BucketConfigurationOperations;
import io.homeward.s3.operation.bucket.BucketOperations;
import io.homeward.s3.operation.bucket.BucketTagOperations;
import io.homeward.s3.operation.bucket.EncryptionOperations;
import io.homeward.s3.operation.bucket.NotificationOperations;
import io.homeward.s3.operation.bucket.OwnershipOperations;
import io.homeward.s3.operation.bucket.PublicAccessOperations;
import io.homeward.s3.operation.bucket.VersioningOperations;
import io.homeward.s3.operation.lifecycle.LifecycleOperations;
import io.homeward.s3.operation.listing.Listing;
import io.homeward.s3.operation.multipart.MultipartOperations;
import io.homeward.s3.operation.object.CopyOperations;
import io.homeward.s3.operation.object.DeleteOperations;
import io.homeward.s3.operation.object.FormUpload;
import io.homeward.s3.operation.object.ObjectAttributes;
import io.homeward.s3.operation.object.ReadOperations;
import io.homeward.s3.operation.object.TagOperations;
import io.homeward.s3.operation.object.UploadOperations;
import io.homeward.s3.sts.AssumeRole;
import io.homeward.s3.wire.Account;
import io.homeward.s3.wire.RequestBody;
import io.homeward.s3.wire.S3Exception;
import io.homeward.s3.wire.S3Request;
import io.homeward.s3.wire.S3Response;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Parses, authenticates and routes the requests of one event loop. */
public final class RequestDispatcher implements RequestHandler {
  private final ObjectStore store;
  private final Scheduler scheduler;
  private final List<String> domains;
  private final UploadTracker uploadTracker;
  private final Authenticator authenticator;
  private final AssumeRole assumeRole;
  private final AccessControl accessControl;
  private final CrossOriginHandler crossOrigin;
  private final ResponseFinisher finisher;
  private final boolean hasAccessLog;

  public RequestDispatcher(
      ObjectStore store,
      Scheduler scheduler,
      List<String> domains,
      UploadTracker uploadTracker,
      Optional<AccessLog> accessLog,
      MeterRegistry meters) {
    this.store = store;
    this.scheduler = scheduler;
    this.domains = domains;
    this.uploadTracker = uploadTracker;
    authenticator = new Authenticator(store, scheduler, PolicyActions::selectAction);
    assumeRole = new AssumeRole(scheduler, authenticator);
    accessControl = new AccessControl(store);
    crossOrigin = new CrossOriginHandler(store, accessControl);
    finisher = new ResponseFinisher(scheduler, accessLog, meters);
    hasAccessLog = accessLog.isPresent();
  }

  @Override
  public CompletableFuture<S3Response> handle(HttpRequest httpRequest, RequestBody body) {
    S3Request request;
    try {
      request = S3Request.parse(httpRequest, domains);
    } catch (RuntimeException e) {
      return refuseRequest(httpRequest, body, S3Exception.from(e));
    }
    var trace = finisher.startTrace(request, body);
    CompletableFuture<S3Response> outcome;
    try {
      outcome = authenticateAndRun(request, body, trace);
    } catch (RuntimeException e) {
      outcome = CompletableFuture.failedFuture(e);
    }
    return crossOrigin.addHeaders(
        httpRequest,
        request.bucketName(),
        outcome.handle((response, failure) -> finisher.finish(trace, response, failure)));
  }

  /** The access log names the caller of each request, which only its signature proves. */
  @Override
  public boolean isShedding() {
    return store.isShedding() && !hasAccessLog;
  }

  @Override
  public byte @Nullable [] shedRequest(HttpRequest httpRequest) {
    // The encoded response has no CORS headers.
    if (httpRequest.headers().contains(HttpHeaderNames.ORIGIN)) {
      return null;
    }
    try {
      S3Request request = S3Request.parse(httpRequest, domains);
      Operation operation = Operation.select(request);
      return RequestAdmitter.tryShedRequest(store, operation, request)
          ? finisher.finishShedRequest(operation, request.method().equals(HttpMethod.HEAD))
          : null;
    } catch (S3Exception _) {
      // The handling of the request reports it.
      return null;
    }
  }

  @Override
  public CompletableFuture<S3Response> refuseRequest(
      HttpRequest request, RequestBody body, S3Exception reason) {
    var trace = finisher.startTrace(null, body);
    return crossOrigin.addHeaders(
        request,
        S3Request.findBucketName(request, domains),
        CompletableFuture.completedFuture(finisher.finish(trace, null, reason)));
  }

  @Override
  public S3Response refuse(S3Exception reason) {
    return finisher.finish(finisher.startTrace(null, null), null, reason);
  }

  private CompletableFuture<S3Response> authenticateAndRun(
      S3Request request, RequestBody body, RequestTrace trace) {
    var deadline = new RequestDeadline(scheduler, body::isConnected);
    if (AssumeRole.isStsRequest(request)) {
      trace.setOperation(Operation.ASSUME_ROLE);
      return assumeRole.run(request, body, deadline, trace);
    }
    // A preflight repeats the query of a presigned URL, whose signature is for another method.
    CompletableFuture<Caller> authentication =
        request.method().equals(HttpMethod.OPTIONS)
            ? CompletableFuture.completedFuture(Caller.ANONYMOUS)
            : deadline.limitRead(authenticator.authenticate(request));
    return authentication.thenCompose(
        caller -> {
          trace.setCaller(caller);
          Operation operation = Operation.select(request);
          trace.setOperation(operation);
          if (caller.hasSignatureV2() && !operation.isCoveredBySignatureV2()) {
            throw Authenticator.createSignatureV2Refusal(operation.getApiName());
          }

          var context =
              new RequestContext(
                  request,
                  body,
                  caller,
                  store,
                  accessControl,
                  deadline,
                  trace,
                  scheduler.getEpochMillis());
          return RequestAdmitter.runAdmitted(
              operation,
              context,
              () -> {
                checkHeaders(operation, request, body, context.caller());
                return run(operation, context);
              });
        });
  }

  /** It follows the admission, so that a refusal under overload does not pay for it. */
  private void checkHeaders(
      Operation operation, S3Request request, RequestBody body, Caller caller) {
    UnsupportedHeaders.check(operation, request.headers());
    Account.checkExpectedOwner(request.headers());
    AmbiguousHosts.checkHost(
        request, body, domains, name -> accessControl.isAccessible(caller, name));
  }

  private CompletableFuture<S3Response> run(Operation operation, RequestContext context) {
    return switch (operation) {
      case PUT_OBJECT -> UploadOperations.putObject(context, uploadTracker);
      case UPLOAD_PART -> UploadOperations.uploadPart(context, uploadTracker);
      case POST_OBJECT -> new FormUpload(context, authenticator, uploadTracker, scheduler).start();
      case COPY_OBJECT -> CopyOperations.copyObject(context);
      case UPLOAD_PART_COPY -> CopyOperations.copyPart(context);
      case GET_OBJECT, HEAD_OBJECT -> ReadOperations.getObject(context);
      case GET_OBJECT_ATTRIBUTES -> new ObjectAttributes(context).getAttributes();
      case GET_OBJECT_TAGGING -> TagOperations.getTagging(context);
      case PUT_OBJECT_TAGGING -> TagOperations.putTagging(context);
      case DELETE_OBJECT_TAGGING -> TagOperations.deleteTagging(context);
      case GET_OBJECT_ACL -> AclOperations.getObjectAcl(context);
      case PUT_OBJECT_ACL -> AclOperations.putObjectAcl(context);
      case GET_BUCKET_ACL -> AclOperations.getBucketAcl(context);
      case PUT_BUCKET_ACL -> AclOperations.putBucketAcl(context);
      case GET_BUCKET_OWNERSHIP_CONTROLS -> OwnershipOperations.getControls(context);
      case PUT_BUCKET_OWNERSHIP_CONTROLS -> OwnershipOperations.putControls(context);
      case DELETE_BUCKET_OWNERSHIP_CONTROLS -> OwnershipOperations.deleteControls(context);
      case GET_BUCKET_LIFECYCLE_CONFIGURATION -> LifecycleOperations.getRules(context);
      case PUT_BUCKET_LIFECYCLE_CONFIGURATION -> LifecycleOperations.putRules(context);
      case DELETE_BUCKET_LIFECYCLE -> LifecycleOperations.deleteRules(context);
      case GET_BUCKET_TAGGING -> BucketTagOperations.getTagging(context);
      case PUT_BUCKET_TAGGING -> BucketTagOperations.putTagging(context);
      case DELETE_BUCKET_TAGGING -> BucketTagOperations.deleteTagging(context);
      case GET_PUBLIC_ACCESS_BLOCK -> PublicAccessOperations.getBlock(context);
      case PUT_PUBLIC_ACCESS_BLOCK -> PublicAccessOperations.putBlock(context);
      case DELETE_PUBLIC_ACCESS_BLOCK -> PublicAccessOperations.deleteBlock(context);
      case GET_BUCKET_POLICY_STATUS -> PublicAccessOperations.getPolicyStatus(context);
      case DELETE_OBJECT -> DeleteOperations.deleteObject(context);
      case DELETE_OBJECTS -> DeleteOperations.deleteObjects(context);
      case CREATE_MULTIPART_UPLOAD -> MultipartOperations.createUpload(context);
      case COMPLETE_MULTIPART_UPLOAD -> MultipartOperations.completeUpload(context);
      case ABORT_MULTIPART_UPLOAD -> MultipartOperations.abortUpload(context);
      case LIST_PARTS -> MultipartOperations.listParts(context);
      case LIST_OBJECTS -> new Listing(context).listObjects();
      case LIST_OBJECTS_V2 -> new Listing(context).listObjectsV2();
      case LIST_OBJECT_VERSIONS -> new Listing(context).listVersions();
      case LIST_MULTIPART_UPLOADS -> new Listing(context).listUploads();
      case LIST_BUCKETS -> BucketOperations.listBuckets(context);
      case CREATE_BUCKET -> BucketOperations.createBucket(context);
      case DELETE_BUCKET -> BucketOperations.deleteBucket(context);
      case HEAD_BUCKET -> BucketOperations.headBucket(context);
      case GET_BUCKET_LOCATION -> BucketOperations.getLocation(context);
      case GET_BUCKET_VERSIONING -> VersioningOperations.getVersioning(context);
      case PUT_BUCKET_VERSIONING -> VersioningOperations.putVersioning(context);
      case GET_OBJECT_LOCK_CONFIGURATION -> BucketConfigurationOperations.getObjectLock(context);
      case GET_BUCKET_ENCRYPTION -> EncryptionOperations.getEncryption(context);
      case PUT_BUCKET_ENCRYPTION -> EncryptionOperations.putEncryption(context);
      case DELETE_BUCKET_ENCRYPTION -> EncryptionOperations.deleteEncryption(context);
      case GET_BUCKET_NOTIFICATION_CONFIGURATION ->
          NotificationOperations.getConfiguration(context);
      case PUT_BUCKET_NOTIFICATION_CONFIGURATION ->
          NotificationOperations.putConfiguration(context);
      case GET_BUCKET_CORS -> BucketConfigurationOperations.getCors(context);
      case PUT_BUCKET_CORS -> BucketConfigurationOperations.putCors(context);
      case DELETE_BUCKET_CORS -> BucketConfigurationOperations.deleteCors(context);
      case GET_BUCKET_POLICY -> BucketConfigurationOperations.getPolicy(context);
      case PUT_BUCKET_POLICY -> BucketConfigurationOperations.putPolicy(context);
      case DELETE_BUCKET_POLICY -> BucketConfigurationOperations.deletePolicy(context);
      case PREFLIGHT -> crossOrigin.answerPreflight(context.request());
      case UNKNOWN, ASSUME_ROLE ->
          throw new IllegalArgumentException("No request selects " + operation);
    };
  }
}

package io.homeward.s3.operation.object;

import com.google.common.base.Strings;
import io.homeward.common.Futures;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.Deletion;
import io.homeward.objectapi.DeletionResult;
import io.homeward.objectapi.VersionNames;
import io.homeward.protocol.cluster.Action;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.s3.accesslog.AccessRecord;
import io.homeward.s3.auth.AccessControl;
import io.homeward.s3.auth.Caller;
import io.homeward.s3.operation.Conditions;
import io.homeward.s3.operation.RequestContext;
import io.homeward.s3.operation.ResponseFinisher;
import io.homeward.s3.wire.AmzHeaders;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Exception;
import io.homeward.s3.wire.S3Limits;
import io.homeward.s3.wire.S3Request;
import io.homeward.s3.wire.S3Response;
import io.homeward.s3.wire.XmlElement;
import io.homeward.s3.wire.XmlWriter;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** DeleteObject and DeleteObjects. */
public final class DeleteOperations {
  private static final Set<String> OBJECT_ELEMENTS = Set.of("Key", "VersionId", "ETag");

  /** By precedence. The last two promise that nothing was deleted, and the first two do not. */
  private static final List<S3Error> BATCH_ERRORS =
      List.of(
          S3Error.SERVICE_UNAVAILABLE,
          S3Error.INTERNAL_ERROR,
          S3Error.SLOW_DOWN,
          S3Error.NO_SUCH_BUCKET);

  private static final int MAX_IDENTIFIER_LENGTH = 256;

  /** Each key holds about 650 bytes besides its text until the batch is answered. */
  private static final int HEAP_BYTES_PER_KEY = 768;

  private record NamedObject(String key, @Nullable String versionId, @Nullable String entityTag) {}

  private record Outcome(
      NamedObject object, @Nullable DeletionResult result, @Nullable S3Exception failure) {
    AccessRecord.BatchKey toBatchKey() {
      return new AccessRecord.BatchKey(
          object.key(),
          result == null ? Strings.nullToEmpty(object.versionId()) : result.versionName(),
          failure == null ? "" : failure.getError().getCode());
    }
  }

  private DeleteOperations() {}

  public static CompletableFuture<S3Response> deleteObject(RequestContext context) {
    WriteCondition condition = Conditions.parseDeleteCondition(context.getHeaders());
    Deletion deletion =
        authorizeDeletion(context, context.getKey(), context.getVersionName(), condition);
    return context
        .accessControl()
        .findVisibleBucket(context.caller(), context.request().bucketName(), context.deadline())
        .thenApply(context::addRequester)
        .thenCompose(access -> context.store().deleteObjects(access, List.of(deletion)).getFirst())
        .thenApply(
            result -> {
              S3Response response = S3Response.createEmpty(HttpResponseStatus.NO_CONTENT);
              if (!result.versionName().isEmpty()) {
                response.setHeader(AmzHeaders.VERSION_ID, result.versionName());
              }
              return result.isDeleteMarker()
                  ? response.setHeader(AmzHeaders.DELETE_MARKER, true)
                  : response;
            });
  }

  public static CompletableFuture<S3Response> deleteObjects(RequestContext context) {
    return context
        .accessControl()
        .findVisibleBucket(context.caller(), context.request().bucketName(), context.deadline())
        .thenApply(context::addRequester)
        .thenCompose(
            access ->
                context
                    .readText(S3Limits.MAX_LIST_DOCUMENT_BYTES)
                    .thenCompose(
                        text -> deleteAll(context, access, XmlElement.parse(text, "Delete"))));
  }

  private static CompletableFuture<S3Response> deleteAll(
      RequestContext context, BucketAccess access, XmlElement root) {
    root.checkContent(Set.of("Object", "Quiet"));
    List<NamedObject> objects =
        root.getChildren("Object").stream().map(DeleteOperations::parseObject).toList();
    if (objects.isEmpty() || objects.size() > S3Limits.MAX_PAGE_ENTRY_COUNT) {
      throw S3Error.MALFORMED_XML.createException(
          "A batch must name 1 to %d objects, not %d",
          S3Limits.MAX_PAGE_ENTRY_COUNT, objects.size());
    }
    long heapBytes = (long) objects.size() * HEAP_BYTES_PER_KEY;
    context.body().reserveAdditionalMemory(context.caller().getAccessKeyId(), heapBytes);
    boolean isQuiet = Boolean.parseBoolean(root.getChildText("Quiet").trim());
    List<CompletableFuture<Deletion>> checks =
        objects.stream()
            .map(
                object ->
                    CompletableFuture.completedFuture(object)
                        .thenApply(each -> createDeletion(context, each)))
            .toList();
    List<Deletion> deletions =
        checks.stream()
            .filter(check -> !check.isCompletedExceptionally())
            .map(CompletableFuture::join)
            .toList();
    Iterator<CompletableFuture<DeletionResult>> results =
        context.store().deleteObjects(access, deletions).iterator();
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (int index = 0; index < objects.size(); index++) {
      NamedObject object = objects.get(index);
      outcomes.add(
          checks
              .get(index)
              .thenCompose(_ -> results.next())
              .handle(
                  (result, failure) ->
                      new Outcome(
                          object, result, failure == null ? null : S3Exception.from(failure))));
    }
    return Futures.collectAll(outcomes)
        .thenApply(
            all -> {
              context.trace().setBatchKeys(() -> all.stream().map(Outcome::toBatchKey).toList());
              checkBatchFailure(all);
              return S3Response.createXml(describeOutcomes(all, isQuiet));
            });
  }

  /**
   * Fails the request if no key was deleted for a reason that does not depend on the key. SDKs
   * neither raise nor retry the errors inside a 200.
   */
  private static void checkBatchFailure(List<Outcome> outcomes) {
    if (outcomes.stream().anyMatch(outcome -> outcome.failure() == null)) {
      return;
    }
    for (S3Error error : BATCH_ERRORS) {
      for (Outcome outcome : outcomes) {
        S3Exception failure = outcome.failure();
        if (failure != null && failure.getError() == error) {
          throw failure;
        }
      }
    }
  }

  private static NamedObject parseObject(XmlElement element) {
    element.checkContent(OBJECT_ELEMENTS);
    return new NamedObject(
        element.getChildText("Key"),
        findIdentifier(element, "VersionId"),
        findIdentifier(element, "ETag"));
  }

  private static @Nullable String findIdentifier(XmlElement element, String name) {
    if (element.findChild(name).isEmpty()) {
      return null;
    }
    String identifier = element.getChildText(name);
    if (identifier.length() > MAX_IDENTIFIER_LENGTH) {
      throw S3Error.MALFORMED_XML.createException(
          "%s has %d characters; the limit is %d",
          name, identifier.length(), MAX_IDENTIFIER_LENGTH);
    }
    return identifier;
  }

  private static Deletion createDeletion(RequestContext context, NamedObject object) {
    String key = S3Request.checkKeyLength(object.key());
    if (key.isEmpty()) {
      throw S3Error.INVALID_ARGUMENT.createException("The key is empty");
    }

    List<String> entityTags = Conditions.parseRequiredTags("The element ETag", object.entityTag());
    String versionId = object.versionId();
    // minio-js writes an empty element for an entry without a version.
    boolean isCurrent =
        versionId == null || (versionId.isEmpty() && context.request().isFromMinioJs());
    return authorizeDeletion(
        context,
        key,
        isCurrent
            ? VersionNames.CURRENT
            : VersionNames.checkExplicitName(Strings.nullToEmpty(versionId).strip()),
        WriteCondition.newBuilder().addAllIfMatchEtags(entityTags).build());
  }

  /**
   * {@code delete} suffices for the null version of a bucket that was never versioned. The shard
   * checks that, because this node's map may be outdated.
   */
  private static Deletion authorizeDeletion(
      RequestContext context, String key, String versionName, WriteCondition condition) {
    Caller caller = context.caller();
    String bucketName = context.request().bucketName();
    Action action = versionName.isEmpty() ? Action.ACTION_DELETE : Action.ACTION_DELETE_VERSION;
    if (caller.isAllowed(action, bucketName, key)) {
      return new Deletion(key, versionName, /* requiresUnversionedBucket= */ false, condition);
    }
    if (versionName.equals(VersionNames.NULL)
        && caller.isAllowed(Action.ACTION_DELETE, bucketName, key)) {
      return new Deletion(key, versionName, /* requiresUnversionedBucket= */ true, condition);
    }
    throw AccessControl.createDenial(caller, action, bucketName, key);
  }

  private static XmlWriter describeOutcomes(List<Outcome> outcomes, boolean isQuiet) {
    var document = new XmlWriter("DeleteResult");
    for (Outcome outcome : outcomes) {
      S3Exception failure = outcome.failure();
      if (failure == null && isQuiet) {
        continue;
      }
      document
          .open(failure == null ? "Deleted" : "Error")
          .add("Key", outcome.object().key())
          .addIfNotEmpty("VersionId", Strings.nullToEmpty(outcome.object().versionId()));
      DeletionResult result = outcome.result();
      if (result != null && result.isDeleteMarker()) {
        document.add("DeleteMarker", true).add("DeleteMarkerVersionId", result.versionName());
      }
      if (failure != null) {
        document.add("Code", failure.getError().getCode());
        document.add("Message", ResponseFinisher.describe(failure));
      }
      document.close();
    }
    return document;
  }
}

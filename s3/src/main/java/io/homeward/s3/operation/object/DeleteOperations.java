package io.homeward.s3.operation.object;

import io.homeward.common.Futures;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.Deletion;
import io.homeward.protocol.cluster.Action;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.s3.auth.AccessControl;
import io.homeward.s3.operation.Conditions;
import io.homeward.s3.operation.Operation;
import io.homeward.s3.operation.RequestContext;
import io.homeward.s3.operation.ResponseFinisher;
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

  private record NamedObject(String key, String versionId, @Nullable String entityTag) {}

  private record Outcome(NamedObject object, @Nullable S3Exception failure) {}

  private DeleteOperations() {}

  public static CompletableFuture<S3Response> deleteObject(RequestContext context) {
    WriteCondition condition = Conditions.parseWriteCondition(context.getHeaders());
    return context
        .authorize(Action.ACTION_DELETE)
        .thenCompose(access -> context.store().deleteObject(access, context.getKey(), condition))
        .thenApply(_ -> S3Response.createEmpty(HttpResponseStatus.NO_CONTENT));
  }

  public static CompletableFuture<S3Response> deleteObjects(RequestContext context) {
    return context
        .accessControl()
        .findVisibleBucket(context.caller(), context.request().bucketName(), context.deadline())
        .thenCompose(
            access ->
                context
                    .readText(S3Limits.MAX_LIST_DOCUMENT_BYTES)
                    .thenCompose(
                        text -> deleteAll(context, access, XmlElement.parse(text, "Delete"))));
  }

  private static CompletableFuture<S3Response> deleteAll(
      RequestContext context, BucketAccess access, XmlElement root) {
    root.checkChildNames(Set.of("Object", "Quiet"));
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
                        .thenApply(each -> createDeletion(context, access, each)))
            .toList();
    List<Deletion> deletions =
        checks.stream()
            .filter(check -> !check.isCompletedExceptionally())
            .map(CompletableFuture::join)
            .toList();
    Iterator<CompletableFuture<Void>> results =
        context.store().deleteObjects(access, deletions).iterator();
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (int index = 0; index < objects.size(); index++) {
      NamedObject object = objects.get(index);
      outcomes.add(
          checks
              .get(index)
              .thenCompose(_ -> results.next())
              .handle(
                  (_, failure) ->
                      new Outcome(object, failure == null ? null : S3Exception.from(failure))));
    }
    return Futures.collectAll(outcomes)
        .thenApply(
            all -> {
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
    element.checkChildNames(OBJECT_ELEMENTS);
    return new NamedObject(
        element.getChildText("Key"),
        getIdentifier(element, "VersionId"),
        element.getChildren("ETag").isEmpty() ? null : getIdentifier(element, "ETag"));
  }

  private static String getIdentifier(XmlElement element, String name) {
    String identifier = element.getChildText(name);
    if (identifier.length() > MAX_IDENTIFIER_LENGTH) {
      throw S3Error.MALFORMED_XML.createException(
          "%s has %d characters; the limit is %d",
          name, identifier.length(), MAX_IDENTIFIER_LENGTH);
    }
    return identifier;
  }

  private static Deletion createDeletion(
      RequestContext context, BucketAccess access, NamedObject object) {
    String bucketName = access.bucket().getName();
    String key = S3Request.checkKeyLength(object.key());
    if (key.isEmpty()) {
      throw S3Error.INVALID_ARGUMENT.createException("The key is empty");
    }
    if (!context.caller().isAllowed(Action.ACTION_DELETE, bucketName, key)) {
      throw AccessControl.createDenial(context.caller(), Action.ACTION_DELETE, bucketName, key);
    }
    Operation.checkVersionId(object.versionId());
    List<String> entityTags = Conditions.parseRequiredTags("The element ETag", object.entityTag());
    return new Deletion(key, WriteCondition.newBuilder().addAllIfMatchEtags(entityTags).build());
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
          .addIfNotEmpty("VersionId", outcome.object().versionId());
      if (failure != null) {
        document.add("Code", failure.getError().getCode());
        document.add("Message", ResponseFinisher.describe(failure));
      }
      document.close();
    }
    return document;
  }
}

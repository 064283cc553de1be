package io.homeward.s3.operation.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.VersionNames;
import io.homeward.protocol.cluster.Action;
import io.homeward.protocol.object.ListPage;
import io.homeward.protocol.object.ListQuery;
import io.homeward.protocol.object.ListedObject;
import io.homeward.protocol.object.NoncurrentPeriod;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.s3.operation.RequestContext;
import io.homeward.s3.wire.ChecksumFormat;
import io.homeward.s3.wire.EntityTags;
import io.homeward.s3.wire.Extensions;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Request;
import io.homeward.s3.wire.S3Response;
import io.homeward.s3.wire.UriEncoding;
import io.homeward.s3.wire.XmlWriter;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Pattern;

/** One request for a page of a bucket's objects, versions or multipart uploads. */
public final class Listing {
  /** Includes the exponents and radix prefixes that clients' XML parsers convert to a number. */
  private static final Pattern NUMBER = Pattern.compile("(?i)[0-9][-0-9a-fox]*");

  /** Precedes a token that looks like a number. It is not a character of Base64. */
  private static final char TEXT_MARKER = '~';

  private static final int EXPECTED_ENTRY_LENGTH = 256;

  private final RequestContext context;
  private final S3Request request;
  private final String prefix;
  private final String delimiter;
  private final boolean isUrlEncoded;
  private final boolean usesOpaqueMarkers;

  public Listing(RequestContext context) {
    this.context = context;
    request = context.request();
    prefix = request.getParameter("prefix");
    delimiter = request.getParameter("delimiter");
    usesOpaqueMarkers = OpaqueMarkers.isRequiredBy(request);
    String encodingType = request.getParameter("encoding-type");
    isUrlEncoded = encodingType.equals("url");
    if (!isUrlEncoded && !encodingType.isEmpty()) {
      throw S3Error.INVALID_ARGUMENT.createException("encoding-type=%s must be url", encodingType);
    }
  }

  public CompletableFuture<S3Response> listObjects() {
    String marker = getMarker("marker");
    return listObjectsAfter(
        marker,
        page -> {
          XmlWriter document = startObjectDocument("ListBucketResult", page);
          document.add("Marker", encode(marker));
          if (page.getTruncated() && needsNextMarker()) {
            document.add("NextMarker", encodeMarker(page.getNextStartAfter()));
          }
          for (ListedObject object : page.getObjectsList()) {
            describeObject(document.open("Contents"), object).addAccount("Owner").close();
          }
          return document;
        });
  }

  public CompletableFuture<S3Response> listObjectsV2() {
    if (!request.getParameter("list-type").equals("2")) {
      throw S3Error.INVALID_ARGUMENT.createException("list-type must be 2");
    }
    String token = request.getParameter("continuation-token");
    String startAfter = request.getParameter("start-after");
    boolean includesOwner = Boolean.parseBoolean(request.getParameter("fetch-owner"));
    return listObjectsAfter(
        token.isEmpty() ? startAfter : decodeToken(token),
        page -> {
          XmlWriter document =
              startObjectDocument("ListBucketResult", page)
                  .add("KeyCount", page.getObjectsCount() + page.getCommonPrefixesCount())
                  .addIfNotEmpty("StartAfter", encode(startAfter));
          if (request.hasParameter("continuation-token")) {
            document.add("ContinuationToken", token);
          }
          if (page.getTruncated()) {
            document.add("NextContinuationToken", encodeToken(page.getNextStartAfter()));
          }
          for (ListedObject object : page.getObjectsList()) {
            describeObject(document.open("Contents"), object);
            if (includesOwner) {
              document.addAccount("Owner");
            }
            document.close();
          }
          return document;
        });
  }

  public CompletableFuture<S3Response> listVersions() {
    String marker = getMarker("key-marker");
    String versionMarker = request.getParameter("version-id-marker");
    if (VersionNames.isNumbered(VersionNames.checkSyntax(versionMarker)) && marker.isEmpty()) {
      throw S3Error.INVALID_ARGUMENT.createException("version-id-marker needs a key-marker");
    }
    boolean isExact = request.hasParameter(Extensions.EXACT_VERSIONS);
    return list(
        startQuery(marker, "max-keys").build(),
        (access, query) ->
            context.store().listVersions(access, query, marker.isEmpty() ? "" : versionMarker),
        page -> {
          XmlWriter document = startObjectDocument("ListVersionsResult", page);
          document.add("KeyMarker", encode(marker)).add("VersionIdMarker", versionMarker);
          if (page.getTruncated()) {
            String nextMarker = page.getNextStartAfter();
            // minio-js puts this marker into its query unescaped, and then signs a slash wrongly.
            document.add(
                "NextKeyMarker",
                usesOpaqueMarkers && nextMarker.contains("/")
                    ? OpaqueMarkers.encodeKey(nextMarker)
                    : encodeMarker(nextMarker));
            document.add("NextVersionIdMarker", page.getNextVersionMarker());
          }
          if (isExact) {
            document.add(
                Extensions.NOW_MILLIS_ELEMENT,
                page.getNowMillis() == 0 ? context.startMillis() : page.getNowMillis());
          }
          page.getObjectsList().forEach(object -> describeVersion(document, object, isExact));
          return document;
        });
  }

  public CompletableFuture<S3Response> listUploads() {
    String marker = getMarker("key-marker");
    String uploadMarker = request.getParameter("upload-id-marker");
    ListQuery query =
        startQuery(marker, "max-uploads")
            .setStartAfterUploadId(marker.isEmpty() ? "" : uploadMarker)
            .build();
    return list(
        query,
        context.store()::listUploads,
        page -> {
          XmlWriter document =
              startDocument("ListMultipartUploadsResult", "Bucket", page)
                  .add("MaxUploads", query.getMaxEntryCount())
                  .add("KeyMarker", encode(marker))
                  .add("UploadIdMarker", uploadMarker)
                  .add("NextKeyMarker", encodeMarker(page.getNextStartAfter()))
                  .add("NextUploadIdMarker", page.getNextStartAfterUploadId());
          page.getUploadsList().forEach(upload -> describeUpload(document, upload));
          return document;
        });
  }

  private CompletableFuture<S3Response> listObjectsAfter(
      String startAfter, Function<ListPage, XmlWriter> describePage) {
    return list(
        startQuery(startAfter, "max-keys").build(), context.store()::listObjects, describePage);
  }

  private CompletableFuture<S3Response> list(
      ListQuery query,
      BiFunction<BucketAccess, ListQuery, CompletableFuture<ListPage>> fetchPage,
      Function<ListPage, XmlWriter> describePage) {
    return context
        .accessControl()
        .authorize(
            context.caller(), Action.ACTION_LIST, request.bucketName(), prefix, context.deadline())
        .thenCompose(
            access ->
                // Even an empty page needs a shard, which refuses a revoked key.
                query.getMaxEntryCount() == 0
                    ? fetchPage
                        .apply(access, query.toBuilder().setMaxEntryCount(1).build())
                        .thenApply(
                            page -> ListPage.newBuilder().setNowMillis(page.getNowMillis()).build())
                    : fetchPage.apply(access, query))
        .thenApply(
            page -> {
              XmlWriter document = describePage.apply(page);
              for (String commonPrefix : page.getCommonPrefixesList()) {
                document.open("CommonPrefixes").add("Prefix", encode(commonPrefix)).close();
              }
              return S3Response.createXml(document);
            });
  }

  private ListQuery.Builder startQuery(String startAfter, String pageSizeParameter) {
    return ListQuery.newBuilder()
        .setPrefix(prefix)
        .setDelimiter(delimiter)
        .setStartAfter(startAfter)
        .setMaxEntryCount(request.getPageSize(pageSizeParameter));
  }

  private XmlWriter startObjectDocument(String rootName, ListPage page) {
    return startDocument(rootName, "Name", page)
        .reserveLength(page.getObjectsCount() * EXPECTED_ENTRY_LENGTH)
        .add("MaxKeys", request.getPageSize("max-keys"));
  }

  private XmlWriter startDocument(String rootName, String bucketElement, ListPage page) {
    return new XmlWriter(rootName)
        .add(bucketElement, request.bucketName())
        .add("Prefix", encode(prefix))
        .addIfNotEmpty("Delimiter", encode(delimiter))
        .addIfNotEmpty("EncodingType", isUrlEncoded ? "url" : "")
        .add("IsTruncated", page.getTruncated());
  }

  private XmlWriter describeObject(XmlWriter document, ListedObject object) {
    ObjectInfo info = object.getInfo();
    document
        .addMarkup("<Key>")
        .addText(encode(object.getKey()))
        .addMarkup("</Key><LastModified>")
        .addTimeText(info.getLastModifiedMillis())
        .addMarkup("</LastModified><ETag>")
        .addMarkup(EntityTags.format(info))
        .addMarkup("</ETag>");
    ChecksumFormat.writeAlgorithmElements(
        document, info.getChecksum().getAlgorithm(), info.getChecksum().getType());
    return document
        .addMarkup("<Size>")
        .addNumber(info.getSize())
        .addMarkup("</Size><StorageClass>STANDARD</StorageClass>");
  }

  private void describeVersion(XmlWriter document, ListedObject object, boolean isExact) {
    ObjectInfo info = object.getInfo();
    if (info.getIsDeleteMarker()) {
      document
          .open("DeleteMarker")
          .add("Key", encode(object.getKey()))
          .addTime("LastModified", info.getLastModifiedMillis());
    } else {
      describeObject(document.open("Version"), object);
    }
    document.add("VersionId", VersionNames.getName(info)).add("IsLatest", !info.getIsNoncurrent());
    if (isExact) {
      document
          .add(Extensions.SEQUENCE_ELEMENT, info.getVersion())
          .add(Extensions.MODIFIED_MILLIS_ELEMENT, info.getLastModifiedMillis())
          .add(Extensions.SUPERSEDED_MILLIS_ELEMENT, info.getSupersededMillis());
      for (NoncurrentPeriod period : info.getNoncurrentPeriodsList()) {
        document
            .open(Extensions.NONCURRENT_PERIOD_ELEMENT)
            .add(Extensions.START_MILLIS_ELEMENT, period.getStartMillis())
            .add(Extensions.END_MILLIS_ELEMENT, period.getEndMillis())
            .add(Extensions.HAS_ONLY_MARKERS_ELEMENT, period.getHasOnlyMarkers())
            .close();
      }
    }
    document.addAccount("Owner").close();
  }

  private void describeUpload(XmlWriter document, UploadInfo upload) {
    document
        .open("Upload")
        .add("Key", encode(upload.getKey()))
        .add("UploadId", upload.getUploadId())
        .addAccount("Initiator")
        .addAccount("Owner")
        .add("StorageClass", "STANDARD")
        .addTime("Initiated", upload.getInitiatedMillis());
    ChecksumFormat.writeAlgorithmElements(
        document, upload.getChecksumAlgorithm(), upload.getChecksumType());
    document.close();
  }

  private String encode(String text) {
    return isUrlEncoded ? UriEncoding.encodePath(text) : text;
  }

  /**
   * S3 sends NextMarker only with a delimiter. Without one, rclone decodes a page's last key twice.
   */
  private boolean needsNextMarker() {
    return !delimiter.isEmpty()
        || request.headers().get(HttpHeaderNames.USER_AGENT, "").contains("rclone/");
  }

  private String getMarker(String parameterName) {
    String marker = request.getParameter(parameterName);
    return usesOpaqueMarkers ? OpaqueMarkers.decodeMarker(marker) : marker;
  }

  private String encodeMarker(String key) {
    return usesOpaqueMarkers && !OpaqueMarkers.isLiteralSafe(key)
        ? OpaqueMarkers.encodeKey(key)
        : encode(key);
  }

  private static String encodeToken(String startAfter) {
    String token =
        Base64.getUrlEncoder().withoutPadding().encodeToString(startAfter.getBytes(UTF_8));
    return NUMBER.matcher(token).matches() ? TEXT_MARKER + token : token;
  }

  private static String decodeToken(String token) {
    byte[] startAfter;
    try {
      startAfter =
          Base64.getUrlDecoder().decode(CharMatcher.is(TEXT_MARKER).trimLeadingFrom(token));
    } catch (IllegalArgumentException e) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "The continuation-token is malformed: %s", e.getMessage());
    }
    if (!Utf8.isWellFormed(startAfter)) {
      throw S3Error.INVALID_ARGUMENT.createException("The continuation-token names no key");
    }
    return new String(startAfter, UTF_8);
  }
}

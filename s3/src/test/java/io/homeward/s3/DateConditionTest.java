package io.homeward.s3;

import io.homeward.s3.wire.HttpDates;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each condition is sent with GetObject, HeadObject, GetObjectAttributes and CopyObject. */
class DateConditionTest {
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  @RegisterExtension final TestServer server = new TestServer();

  private final long nowMillis = System.currentTimeMillis();

  @Test
  void treatsAmbiguousDateAsModified() {
    long modifiedMillis = nowMillis - HOUR_MILLIS;
    storeObject(modifiedMillis, /* isDateAmbiguous= */ true);

    assertModifiedSince(modifiedMillis);
    assertUnmodifiedSince(modifiedMillis + 1000);
  }

  @Test
  void ignoresFutureIfModifiedSince() {
    storeObject(nowMillis - HOUR_MILLIS, /* isDateAmbiguous= */ false);

    assertStatuses("if-modified-since", nowMillis + 24 * HOUR_MILLIS, 200, 200);
    assertStatuses("if-unmodified-since", nowMillis + 24 * HOUR_MILLIS, 200, 200);
  }

  @Test
  void acceptsOwnDateOfObjectFromFasterClock() {
    storeObject(nowMillis + HOUR_MILLIS, /* isDateAmbiguous= */ false);

    assertUnmodifiedSince(nowMillis + HOUR_MILLIS);
  }

  @Test
  void treatsDatesOfDeletedBucketAsModified() {
    long predecessorMillis = nowMillis - HOUR_MILLIS;
    server.store.buckets.compute(
        TestServer.BUCKET,
        (_, bucket) -> bucket.toBuilder().setPredecessorDateMillis(predecessorMillis).build());
    storeObject(predecessorMillis - HOUR_MILLIS, /* isDateAmbiguous= */ false);

    assertModifiedSince(predecessorMillis - 1000);
    assertModifiedSince(predecessorMillis);
    assertUnmodifiedSince(predecessorMillis + 1000);
  }

  private void storeObject(long modifiedMillis, boolean isDateAmbiguous) {
    server.store.putObject("k", new byte[1]);
    server.store.objects.compute(
        "k",
        (_, stored) ->
            new InMemoryObjectStore.StoredObject(
                stored.info().toBuilder()
                    .setLastModifiedMillis(modifiedMillis)
                    .setIsDateAmbiguous(isDateAmbiguous)
                    .build(),
                stored.bytes()));
  }

  private void assertModifiedSince(long dateMillis) {
    assertStatuses("if-modified-since", dateMillis, 200, 200);
    assertStatuses("if-unmodified-since", dateMillis, 412, 412);
  }

  private void assertUnmodifiedSince(long dateMillis) {
    assertStatuses("if-modified-since", dateMillis, 304, 412);
    assertStatuses("if-unmodified-since", dateMillis, 200, 200);
  }

  private void assertStatuses(String header, long dateMillis, int readStatus, int copyStatus) {
    String date = HttpDates.format(dateMillis);
    server.createRequest("GET", "/clips/k").setHeader(header, date).send().assertStatus(readStatus);
    server
        .createRequest("HEAD", "/clips/k")
        .setHeader(header, date)
        .send()
        .assertStatus(readStatus);
    server
        .createRequest("GET", "/clips/k?attributes")
        .setHeader("x-amz-object-attributes", "ETag")
        .setHeader(header, date)
        .send()
        .assertStatus(readStatus);
    server
        .createRequest("PUT", "/clips/copy")
        .setHeader("x-amz-copy-source", "clips/k")
        .setHeader("x-amz-copy-source-" + header, date)
        .setBody("")
        .send()
        .assertStatus(copyStatus);
  }
}

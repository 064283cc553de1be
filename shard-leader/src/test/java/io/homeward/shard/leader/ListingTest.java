package io.homeward.shard.leader;

import static io.homeward.shard.leader.SimulatedIndex.BUCKET;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.PutObject;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.ScanRequest;
import io.homeward.protocol.object.ListPage;
import io.homeward.protocol.object.ListQuery;
import io.homeward.protocol.object.ListedObject;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.shard.leader.SimulatedIndex.Client;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ListingTest {
  private static final Comparator<String> UTF8_ORDER =
      Comparator.comparing(key -> key.getBytes(UTF_8), Arrays::compareUnsigned);
  private static final List<String> ALPHABET = List.of("a", "b", "/", ".", "\0", "\uFFEE", "😀");

  private final SimulatedIndex cluster = new SimulatedIndex();
  private final SimulatedScheduler scheduler = cluster.scheduler;
  private final SimulatedIndex.Client client = cluster.new Client(6);

  @Test
  void pagesMatchSortedModel() {
    List<String> keys = IntStream.range(0, 600).mapToObj(_ -> createText(1, 5)).toList();
    putAll(keys);

    for (int round = 0; round < 150; round++) {
      var query =
          ListQuery.newBuilder()
              .setPrefix(createText(0, 2))
              .setDelimiter(createText(0, 2))
              .setStartAfter(createText(0, 3))
              .setMaxEntryCount(1 + cluster.random.nextInt(round % 2 == 0 ? 10 : 300))
              .build();
      assertThat(listAll(query)).as("%s", query).isEqualTo(listModel(keys, query));
    }
  }

  @Test
  void fillsPageFromOneShard() {
    List<String> keys =
        IntStream.range(0, 6000)
            .mapToObj(index -> "key%05d".formatted(index))
            .filter(key -> cluster.getShardId(key) == 1)
            .toList();
    putAll(keys);

    ListPage page = listPage(ListQuery.newBuilder().setMaxEntryCount(1000).build());

    assertThat(page.getObjectsCount()).isEqualTo(1000);
    assertThat(page.getNextStartAfter()).isEqualTo(keys.get(999));
  }

  /** A gateway of release 0.1.0 does not ask for packed objects. */
  @Test
  void listsEveryFieldButMetadataInBothEncodings() {
    List<ListedObject> expected = new ArrayList<>();
    for (String key : List.of("clips/😀", "clips/😁", "clips/😁/thumbnail")) {
      PutObject.Builder put = client.createPut(key, key);
      put.getInfoBuilder().getChecksumBuilder().setValue(SimulatedIndex.hash(key));
      if (!expected.isEmpty()) {
        put.getInfoBuilder()
            .getMetadataBuilder()
            .setContentType("x".repeat(300 * (expected.size() - 1)));
      }
      ObjectInfo info = scheduler.await(client.startPut(put).answer());
      expected.add(
          ListedObject.newBuilder().setKey(key).setInfo(info.toBuilder().clearMetadata()).build());
    }
    var query = ListQuery.newBuilder().setMaxEntryCount(10).build();
    var unpacked =
        Query.newBuilder()
            .setBucketId(BUCKET.bucketId())
            .setMapVersion(BUCKET.mapVersion())
            .setList(ScanRequest.newBuilder().setQuery(query));

    assertThat(listPage(query).getObjectsList()).isEqualTo(expected);
    assertThat(scheduler.await(client.router.runQuery(1, unpacked)).getPage().getObjectsList())
        .isEqualTo(expected);
  }

  @Test
  void zeroEntriesAreNotTruncated() {
    client.put("key", "value");

    assertThat(listPage(ListQuery.getDefaultInstance())).isEqualTo(ListPage.getDefaultInstance());
  }

  @Test
  void failsRatherThanOmitShard() {
    cluster.consensus.setAvailable(2, false);

    cluster.assertStatus(
        client.index.listObjects(BUCKET, ListQuery.newBuilder().setMaxEntryCount(10).build()),
        IndexStatus.INDEX_STATUS_UNAVAILABLE);
  }

  @Test
  void pagesThroughUploadsInOrderOfKeyAndCreation() {
    List<String> expected = new ArrayList<>();
    for (String key : List.of("a", "a", "a", "a\0", "a!", "b/1", "b/2", "c", "c")) {
      var upload = UploadInfo.newBuilder().setKey(key).build();
      String uploadId =
          scheduler
              .await(client.index.createUpload(client.sessionId, BUCKET, upload))
              .getUploadId();
      expected.add(key.startsWith("b/") ? "b/" : key + uploadId);
    }

    List<String> listed = new ArrayList<>();
    var query = ListQuery.newBuilder().setDelimiter("/").setMaxEntryCount(1);
    ListPage page;
    do {
      page = scheduler.await(client.index.listUploads(BUCKET, query.build()));
      page.getUploadsList().forEach(upload -> listed.add(upload.getKey() + upload.getUploadId()));
      listed.addAll(page.getCommonPrefixesList());
      query.setStartAfter(page.getNextStartAfter());
      query.setStartAfterUploadId(page.getNextStartAfterUploadId());
    } while (page.getTruncated());

    assertThat(listed).isEqualTo(expected.stream().distinct().toList());
  }

  private void putAll(List<String> keys) {
    keys.forEach(key -> client.startPut(client.createPut(key, "x")));
    scheduler.runFor(Duration.ofSeconds(1));
  }

  private ListPage listPage(ListQuery query) {
    return scheduler.await(client.index.listObjects(BUCKET, query));
  }

  private List<String> listAll(ListQuery query) {
    ListPage page = listPage(query);
    List<String> names = new ArrayList<>(page.getCommonPrefixesList());
    page.getObjectsList().forEach(object -> names.add(object.getKey()));
    names.sort(UTF8_ORDER);
    if (page.getTruncated()) {
      assertThat(names).hasSize(query.getMaxEntryCount());
      List<String> rest =
          listAll(query.toBuilder().setStartAfter(page.getNextStartAfter()).build());
      assertThat(rest).isNotEmpty();
      names.addAll(rest);
    }
    return names;
  }

  private static List<String> listModel(List<String> keys, ListQuery query) {
    var names = new TreeSet<>(UTF8_ORDER);
    String delimiter = query.getDelimiter();
    for (String key : keys) {
      if (key.startsWith(query.getPrefix())) {
        int index = delimiter.isEmpty() ? -1 : key.indexOf(delimiter, query.getPrefix().length());
        names.add(index < 0 ? key : key.substring(0, index + delimiter.length()));
      }
    }
    return List.copyOf(names.tailSet(query.getStartAfter(), false));
  }

  private String createText(int minLength, int maxLength) {
    var text = new StringBuilder();
    for (int count = cluster.random.nextInt(minLength, maxLength + 1); count > 0; count--) {
      text.append(ALPHABET.get(cluster.random.nextInt(ALPHABET.size())));
    }
    return text.toString();
  }
}

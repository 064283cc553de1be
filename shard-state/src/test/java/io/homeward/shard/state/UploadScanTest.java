package io.homeward.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.testing.InMemoryKeyValueStore;
import io.homeward.protocol.consensus.LogPosition;
import io.homeward.protocol.index.FoundKeys;
import io.homeward.protocol.index.PutPart;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.shard.api.ExtentTails;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UploadScanTest {
  private static final long LOST_EXTENT_ID = 1;
  private static final long INTACT_EXTENT_ID = 2;

  private final KeyValueBatch batch = new InMemoryKeyValueStore().createBatch();
  private final NumberAllocator numbers = new NumberAllocator();
  private final RangeOwnership ownership = new RangeOwnership(numbers, _ -> {});
  private final UploadTable uploads =
      new UploadTable(
          numbers,
          ownership,
          new ObjectTable(
              numbers,
              ownership,
              new ModificationDates(),
              new BucketSettingsTable(),
              new UsageCounters(),
              new ChangeLog(
                  numbers,
                  new BucketSettingsTable(),
                  new HeldReleases(numbers, ownership),
                  LogPosition::getDefaultInstance,
                  _ -> {})));
  private long nextOffset;

  @ParameterizedTest(name = "maxRowCount={0}")
  @ValueSource(ints = {1, 2, 3, 100})
  void findsEachUploadOnceAcrossPages(int maxRowCount) {
    numbers.reloadState(batch);
    createUpload("first", LOST_EXTENT_ID, INTACT_EXTENT_ID, LOST_EXTENT_ID);
    createUpload("intact", INTACT_EXTENT_ID, INTACT_EXTENT_ID);
    createUpload("last", INTACT_EXTENT_ID, INTACT_EXTENT_ID, LOST_EXTENT_ID);
    var tails = new ExtentTails(Map.of(LOST_EXTENT_ID, 0L));

    List<String> keys = new ArrayList<>();
    ByteString cursor = ByteString.EMPTY;
    do {
      FoundKeys page =
          UploadTable.findUploads(
              batch, new KeyFilter(tails, Optional.empty()), cursor, maxRowCount);
      page.getKeysList().forEach(key -> keys.add(key.getKey()));
      cursor = page.getNextCursor();
    } while (!cursor.isEmpty());

    assertThat(keys).containsExactly("first", "last");
  }

  private void createUpload(String key, long... partExtentIds) {
    var info = UploadInfo.newBuilder().setKey(key).build();
    String uploadId = uploads.createUpload(batch, 0, 1, info).getUploadId();
    for (int index = 0; index < partExtentIds.length; index++) {
      var put = PutPart.newBuilder().setKey(key).setUploadId(uploadId);
      put.getPartBuilder().setPartNumber(index + 1);
      put.addFragmentsBuilder()
          .setExtentId(partExtentIds[index])
          .setOffset(nextOffset++)
          .setLength(1);
      uploads.putPart(batch, 0, 1, put.build());
    }
  }
}

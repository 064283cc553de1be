package io.homeward.shard.state;

import static io.homeward.protocol.cluster.VersioningState.VERSIONING_STATE_ENABLED;
import static io.homeward.protocol.cluster.VersioningState.VERSIONING_STATE_SUSPENDED;
import static io.homeward.protocol.cluster.VersioningState.VERSIONING_STATE_UNVERSIONED;
import static io.homeward.shard.state.TestShard.BUCKET_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.homeward.protocol.cluster.VersioningState;
import io.homeward.protocol.index.BucketAttempt;
import io.homeward.protocol.index.BucketUsage;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.QueryResult;
import io.homeward.protocol.index.ScanEntry;
import io.homeward.protocol.index.ScanRequest;
import io.homeward.protocol.index.ScanResult;
import io.homeward.protocol.object.ListQuery;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.VersionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares a shard with a list of versions per key, after every random command. */
class VersionModelTest {
  /**
   * Some are prefixes of others, and one has the byte that terminates keys in the version table.
   */
  private static final List<String> KEYS = List.of("a", "a\0", "a/1", "a/2", "a0", "b/c/d", "é");

  private record Version(long number, boolean hasId, boolean isMarker, long size) {
    static Version of(ObjectInfo info) {
      return new Version(
          info.getVersion(), info.getHasVersionId(), info.getIsDeleteMarker(), info.getSize());
    }

    long getId() {
      return hasId ? number : 0;
    }
  }

  private record Listed(String key, Version version, boolean isNoncurrent) {}

  private final TestShard shard = new TestShard();

  /** Newest first. */
  private final Map<String, List<Version>> versionsByKey = new TreeMap<>();

  private final Random random = new Random();
  private VersioningState versioning = VERSIONING_STATE_UNVERSIONED;

  static LongStream listSeeds() {
    return LongStream.range(0, 20);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void matchesModelAndPurgeLeavesNoRow(long seed) {
    random.setSeed(seed);
    KEYS.forEach(key -> versionsByKey.put(key, new ArrayList<>()));
    for (int step = 0; step < 400; step++) {
      shard.nowMillis += random.nextInt(-500, 1000);
      applyRandomCommand();
      KEYS.forEach(this::checkLookups);
      checkListing("", "");
      checkListing("a", "/");
      checkCounts();
    }
    assertThat(shard.readUsage().hasFirstUncountedBucketId()).isFalse();

    purgeBucket();

    for (byte table :
        new byte[] {
          RowKeys.OBJECT, RowKeys.VERSION, RowKeys.VERSION_HEAD,
          RowKeys.SEGMENT, RowKeys.OWNER, RowKeys.USAGE
        }) {
      assertThat(shard.countRows(table)).as("rows of table=%d", table).isZero();
    }
  }

  private void applyRandomCommand() {
    String key = KEYS.get(random.nextInt(KEYS.size()));
    List<Version> versions = versionsByKey.get(key);
    int choice = random.nextInt(100);
    if (choice < 35) {
      int size = random.nextInt(12);
      addVersion(key, shard.putObject(key, size).getVersion(), /* isMarker= */ false, size);
    } else if (choice < 50) {
      var result = shard.deleteObject(DeleteObject.newBuilder().setKey(key));
      if (versioning == VERSIONING_STATE_UNVERSIONED) {
        assertThat(result.getDeleteResultsList()).isEmpty();
        versions.clear();
      } else {
        addVersion(key, result.getDeleteResults(0).getVersion(), /* isMarker= */ true, 0);
      }
    } else if (choice < 85) {
      // The number of a null version is no id.
      int index = random.nextBoolean() ? 0 : random.nextInt(versions.size() + 1);
      long id = index < versions.size() && choice < 78 ? versions.get(index).number() : 0;
      shard.deleteObject(TestShard.createVersionDelete(key, id));
      versions.removeIf(version -> version.getId() == id);
    } else if (choice < 89) {
      versioning = random.nextBoolean() ? VERSIONING_STATE_ENABLED : VERSIONING_STATE_SUSPENDED;
      shard.setVersioning(versioning);
    } else if (choice < 95) {
      shard.applyCommand(Command.newBuilder().setCountUsageRows(1));
    } else {
      shard.restart();
    }
  }

  private void addVersion(String key, long number, boolean isMarker, long size) {
    boolean hasId = versioning == VERSIONING_STATE_ENABLED;
    List<Version> versions = versionsByKey.get(key);
    versions.removeIf(version -> !hasId && !version.hasId());
    versions.addFirst(new Version(number, hasId, isMarker, size));
  }

  private void checkLookups(String key) {
    List<Version> versions = versionsByKey.get(key);
    var request = LookupRequest.newBuilder().setKey(key).setIncludeFragments(true);
    boolean isAbsent = versions.isEmpty() || versions.getFirst().isMarker();
    assertThat(shard.lookUp(request).getStatus())
        .isEqualTo(isAbsent ? IndexStatus.INDEX_STATUS_NO_SUCH_KEY : IndexStatus.INDEX_STATUS_OK);
    request.setReturnsDeleteMarker(true);
    if (!versions.isEmpty()) {
      assertThat(Version.of(shard.lookUp(request).getLookup().getInfo()))
          .isEqualTo(versions.getFirst());
    }
    long newerMillis = Long.MAX_VALUE;
    for (Version version : versions) {
      QueryResult result =
          shard.lookUp(request.setVersionId(VersionId.newBuilder().setNumber(version.getId())));
      ObjectInfo info = result.getLookup().getInfo();
      assertThat(Version.of(info)).isEqualTo(version);
      assertThat(info.getIsNoncurrent()).isEqualTo(!version.equals(versions.getFirst()));
      assertThat(result.getLookup().getFragmentsList()).hasSize((int) version.size());
      assertThat(info.getLastModifiedMillis()).isLessThanOrEqualTo(newerMillis);
      newerMillis = info.getLastModifiedMillis();
    }
    if (versions.stream().allMatch(Version::hasId)) {
      assertThat(shard.lookUp(request.setVersionId(VersionId.getDefaultInstance())).getStatus())
          .isEqualTo(IndexStatus.INDEX_STATUS_NO_SUCH_VERSION);
    }
  }

  private void checkListing(String prefix, String delimiter) {
    List<Object> expected = new ArrayList<>();
    versionsByKey.forEach(
        (key, versions) -> {
          for (Version version : key.startsWith(prefix) ? versions : List.<Version>of()) {
            expected.add(
                !delimiter.isEmpty() && key.contains(delimiter)
                    ? key.substring(0, key.indexOf(delimiter) + 1)
                    : new Listed(key, version, !version.equals(versions.getFirst())));
          }
        });
    assertThat(listVersions(ListQuery.newBuilder().setPrefix(prefix).setDelimiter(delimiter)))
        .isEqualTo(expected.stream().distinct().toList());
  }

  /** Returns versions and common prefixes. It pages by numbers and by ids, at random. */
  private List<Object> listVersions(ListQuery.Builder query) {
    List<Object> entries = new ArrayList<>();
    ScanResult page;
    do {
      query.setMaxEntryCount(random.nextInt(1, 5));
      var scan = ScanRequest.newBuilder().setListsVersions(true).setQuery(query);
      page = shard.runQuery(Query.newBuilder().setBucketId(BUCKET_ID).setScan(scan)).getScan();
      for (ScanEntry entry : page.getEntriesList()) {
        if (entry.hasObject()) {
          var info = Rows.parseRow(ObjectInfo.parser(), entry.getObject().getInfo().toByteArray());
          Version version = Version.of(info);
          query.setStartAfterBytes(entry.getObject().getKey());
          query
              .getStartAfterVersionBuilder()
              .setNumber(random.nextBoolean() ? version.getId() : version.number());
          entries.add(new Listed(query.getStartAfter(), version, info.getIsNoncurrent()));
        } else {
          query.setStartAfter(entry.getCommonPrefix()).clearStartAfterVersion();
          entries.add(entry.getCommonPrefix());
        }
      }
    } while (page.getHasMore());
    return entries;
  }

  private void checkCounts() {
    var usage = BucketUsage.newBuilder();
    for (Version version : Iterables.concat(versionsByKey.values())) {
      if (version.isMarker()) {
        usage.setDeleteMarkerCount(usage.getDeleteMarkerCount() + 1);
      } else {
        usage
            .setVersionCount(usage.getVersionCount() + 1)
            .setBytes(usage.getBytes() + version.size());
      }
    }
    usage.setObjectCount(
        versionsByKey.values().stream()
            .filter(versions -> !versions.isEmpty() && !versions.getFirst().isMarker())
            .count());
    if (!shard.readUsage().hasFirstUncountedBucketId()) {
      assertThat(shard.readUsage(BUCKET_ID)).isEqualTo(usage.build());
    }
    assertThat((long) shard.countRows(RowKeys.OBJECT)).isEqualTo(usage.getObjectCount());
    assertThat((long) shard.countRows(RowKeys.OWNER)).isEqualTo(usage.getBytes());
    assertThat(isBucketEmpty()).isEqualTo(versionsByKey.values().stream().allMatch(List::isEmpty));
  }

  private void purgeBucket() {
    var attempt = BucketAttempt.newBuilder().setBucketId(BUCKET_ID).setAttempt(1);
    shard.applyCommand(Command.newBuilder().setCloseBucket(attempt));
    for (int pageCount = 0; pageCount < 1000 && !isBucketEmpty(); pageCount++) {
      shard.applyCommand(
          Command.newBuilder()
              .setPurgeObjects(ShardQueries.createPurge(shard.store, BUCKET_ID, 3)));
    }
  }

  private boolean isBucketEmpty() {
    return shard.runQuery(Query.newBuilder().setEmptyBucketId(BUCKET_ID)).getIsBucketEmpty();
  }
}

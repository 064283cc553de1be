package io.homeward.relocation;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.extents.PlacementRecord;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.relocation.placement.FilePlacementStore;
import io.homeward.storage.Placements;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FilePlacementStoreTest {
  private static final ReplicaKey KEY = Placements.createKey(1, 2);
  private static final String FILE_NAME = "0000000000000001-0000000000000002";

  @TempDir private Path root;

  private FilePlacementStore openStore(String name, String... earlierNames) {
    return new FilePlacementStore(
        () -> root.resolve(name), Stream.of(earlierNames).map(root::resolve).toList());
  }

  private static PlacementRecord createRecord(long replicaLength) {
    return PlacementRecord.newBuilder().setReplicaLength(replicaLength).build();
  }

  @Test
  void readsTheLastSavedVersionAndDeletesEveryVersion() throws IOException {
    openStore("a").saveRecord(KEY, createRecord(1)).join();
    Files.setLastModifiedTime(root.resolve("a").resolve(FILE_NAME), FileTime.fromMillis(0));
    openStore("b").saveRecord(KEY, createRecord(2)).join();
    FilePlacementStore store = openStore("a", "a", "b");

    assertThat(store.listNextKeys(10).join()).containsExactly(KEY);
    assertThat(store.findRecord(KEY).join()).contains(createRecord(2));

    store.deleteRecords(List.of(KEY)).join();
    assertThat(root.resolve("a")).isEmptyDirectory();
    assertThat(root.resolve("b")).isEmptyDirectory();
  }

  @Test
  void replacesARecordInAnotherDirectoryButNotInAnAlias() throws IOException {
    openStore("b").saveRecord(KEY, createRecord(1)).join();
    Files.createSymbolicLink(root.resolve("alias"), root.resolve("a"));
    FilePlacementStore store = openStore("a", "alias", "b");

    store.saveRecord(KEY, createRecord(2)).join();

    assertThat(store.findRecord(KEY).join()).contains(createRecord(2));
    assertThat(root.resolve("b")).isEmptyDirectory();
  }

  @Test
  void findsARecordAfterTheFirstDirectoryReturnsToARunningNode() {
    var directory = new AtomicReference<>(root.resolve("b"));
    var store = new FilePlacementStore(directory::get, List.of());
    assertThat(store.listNextKeys(10).join()).isEmpty();
    store.saveRecord(KEY, createRecord(1)).join();

    directory.set(root.resolve("a"));

    assertThat(store.listNextKeys(10).join()).containsExactly(KEY);
    assertThat(store.findRecord(KEY).join()).contains(createRecord(1));
  }

  @Test
  void skipsAnUnreadableDirectoryUntilItWorksAgain() throws IOException {
    // Each stat fails with ELOOP.
    Path link = Files.createSymbolicLink(root.resolve("b"), root.resolve("b"));
    FilePlacementStore store = openStore("a", "b");

    store.saveRecord(KEY, createRecord(1)).join();
    assertThat(store.listNextKeys(10).join()).containsExactly(KEY);
    assertThat(store.findRecord(KEY).join()).contains(createRecord(1));
    store.deleteRecords(List.of(KEY)).join();

    Files.delete(link);
    openStore("b").saveRecord(KEY, createRecord(2)).join();
    assertThat(store.listNextKeys(10).join()).containsExactly(KEY);
  }
}

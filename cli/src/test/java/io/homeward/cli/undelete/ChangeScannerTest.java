package io.homeward.cli.undelete;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangeScannerTest {
  private final List<KeyChange> changes = new ArrayList<>();
  private final ChangeScanner scanner = new ChangeScanner(Instant.ofEpochMilli(10), changes::add);

  @Test
  void removesMarkersOnlyIfNothingElseFollowsTheTarget() {
    ListedVersion target = createObject("a", 10);

    addVersions(
        createMarker("a", "12", 12), createMarker("a", "11", 11), target, createObject("a", 9));
    addVersions(createMarker("b", "12", 12), createObject("b", 11), createObject("b", 10));
    addVersions(createMarker("c", "null", 12), createObject("c", 10));

    assertThat(changes.getFirst().target()).isEqualTo(target);
    assertThat(changes)
        .extracting(KeyChange::markerIds)
        .containsExactly(List.of("12", "11"), List.of(), List.of());
  }

  @Test
  void hasNoTargetForAKeyWithoutAnObjectAtThatTime() {
    addVersions(createObject("a", 11));
    addVersions(createObject("b", 11), createMarker("b", "10", 10), createObject("b", 9));

    assertThat(changes).hasSize(2).allMatch(change -> change.target() == null);
  }

  @Test
  void omitsKeysThatAreAsTheyWere() {
    addVersions(createObject("a", 10), createObject("a", 9));
    addVersions(createMarker("b", "10", 10), createObject("b", 9));
    addVersions(createMarker("c", "12", 12), createObject("c", 11), createObject("d", 1));

    assertThat(changes).isEmpty();
  }

  private void addVersions(ListedVersion... versions) {
    List.of(versions).forEach(scanner::addVersion);
  }

  private static ListedVersion createObject(String key, long millis) {
    return new ListedVersion(
        key,
        "v" + millis,
        "" + millis,
        Instant.ofEpochMilli(millis),
        Instant.ofEpochMilli(Long.MAX_VALUE),
        List.of(),
        false,
        "etag",
        "",
        "");
  }

  private static ListedVersion createMarker(String key, String versionId, long millis) {
    return new ListedVersion(
        key,
        versionId,
        "" + millis,
        Instant.ofEpochMilli(millis),
        Instant.ofEpochMilli(Long.MAX_VALUE),
        List.of(),
        true,
        "",
        "",
        "");
  }
}

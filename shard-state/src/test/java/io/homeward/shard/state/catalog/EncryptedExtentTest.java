package io.homeward.shard.state.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.extents.CompleteTask;
import io.homeward.shard.api.ExtentRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EncryptedExtentTest {
  private static final int DAY_COUNT = 213;
  private static final int EXTENT_COUNT = 10;
  private static final int OBJECT_BYTES = 20_000;

  private record Deletion(int extentIndex, long offset) {}

  /** Per uploaded byte, without the copy home. */
  private record Outcome(double rewrittenBytes, double garbageBytes) {}

  @Test
  void isCompactedOnlyOnceAQuarterIsReleased() {
    var catalog = new CatalogFixture();
    catalog.isEncrypted = true;
    long extentId = createHomeExtent(catalog, 1000);

    catalog.release(extentId, 0, 249);
    assertThat(catalog.listTasks()).isEmpty();

    catalog.release(extentId, 500, 1);
    assertThat(catalog.getRow(extentId).getCompactAtMillis())
        .isEqualTo(catalog.nowMillis + CatalogFixture.GRACE_MILLIS);
  }

  @Test
  void catalogRemembersThatItHasHadPlaintext() {
    var catalog = new CatalogFixture();
    catalog.isEncrypted = true;
    catalog.createPendingExtent(10);
    catalog.createPendingExtent(10);
    assertThat(catalog.reader.hasHadPlaintext()).isFalse();

    catalog.isEncrypted = false;
    catalog.createPendingExtent(0);
    catalog.isEncrypted = true;
    catalog.createPendingExtent(10);

    assertThat(catalog.reader.hasHadPlaintext()).isTrue();
  }

  /** Unmarked extents follow the policy of release 0.3.0. */
  @ParameterizedTest
  @CsvSource({"25,0.2", "400,0.2", "6400,0.2", "400,0.5"})
  void sevenMonthsOfDeletesRewriteLessThanOneBytePerByte(
      int objectsPerExtent, double deletedRatio) {
    Outcome plaintext =
        simulateSevenMonths(/* isEncrypted= */ false, objectsPerExtent, deletedRatio);
    Outcome ciphertext =
        simulateSevenMonths(/* isEncrypted= */ true, objectsPerExtent, deletedRatio);

    System.out.printf(
        "objectsPerExtent=%d deletedRatio=%.1f plaintext=%s ciphertext=%s%n",
        objectsPerExtent, deletedRatio, plaintext, ciphertext);
    assertThat(plaintext.rewrittenBytes()).isGreaterThan(2);
    assertThat(ciphertext.rewrittenBytes()).isLessThan(deletedRatio <= 0.2 ? 1 : 1.5);
    assertThat(ciphertext.garbageBytes()).isLessThan(0.25);
  }

  /** Deletes random objects at random hours, and runs each task that the catalog makes due. */
  private static Outcome simulateSevenMonths(
      boolean isEncrypted, int objectsPerExtent, double deletedRatio) {
    var catalog = new CatalogFixture();
    catalog.isEncrypted = isEncrypted;
    catalog.eraseDelayMillis = Duration.ofDays(7).dividedBy(2).toMillis();
    var random = new Random(1);
    List<List<Deletion>> deletionsByHour = new ArrayList<>();
    for (int hour = 0; hour < 24 * DAY_COUNT; hour++) {
      deletionsByHour.add(new ArrayList<>());
    }
    List<Long> extentIds = new ArrayList<>();
    for (int extentIndex = 0; extentIndex < EXTENT_COUNT; extentIndex++) {
      extentIds.add(createHomeExtent(catalog, (long) objectsPerExtent * OBJECT_BYTES));
      for (long index = 0; index < objectsPerExtent; index++) {
        if (random.nextDouble() < deletedRatio) {
          deletionsByHour
              .get(random.nextInt(deletionsByHour.size()))
              .add(new Deletion(extentIndex, index * OBJECT_BYTES));
        }
      }
    }
    long rewrittenBytes = 0;
    for (List<Deletion> deletions : deletionsByHour) {
      deletions.forEach(
          each -> catalog.release(extentIds.get(each.extentIndex()), each.offset(), OBJECT_BYTES));
      catalog.nowMillis += Duration.ofHours(1).toMillis();
      for (CatalogReader.TaskKey task : catalog.listTasks()) {
        if (task.dueMillis() <= catalog.nowMillis) {
          CompleteTask.Builder rewrite = catalog.grantRewrite(task.extentId());
          catalog.complete(rewrite);
          rewrittenBytes += rewrite.getPacking().getPackedLength();
        }
      }
    }
    double uploadedBytes = (double) EXTENT_COUNT * objectsPerExtent * OBJECT_BYTES;
    long garbageBytes =
        extentIds.stream()
            .map(catalog::getRow)
            .mapToLong(row -> ExtentRows.getStoredBytes(row) - ExtentRows.getLiveBytes(row))
            .sum();
    return new Outcome(
        (double) rewrittenBytes / uploadedBytes, (double) garbageBytes / uploadedBytes);
  }

  private static long createHomeExtent(CatalogFixture catalog, long length) {
    long extentId = catalog.createPendingExtent(length);
    catalog.complete(catalog.grantRewrite(extentId));
    return extentId;
  }
}

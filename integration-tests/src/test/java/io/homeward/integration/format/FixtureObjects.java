package io.homeward.integration.format;

import com.google.common.collect.ObjectArrays;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** What the committed fixtures hold. Changing anything here invalidates them. */
final class FixtureObjects {
  /** Seven home nodes are enough for erasure coding. An unfinished upload lasts for 35 years. */
  static final String[] DEV_OPTIONS = {
    "--regions",
    "sin,usw",
    "--shards",
    "2",
    "--home-nodes",
    "7",
    "--index-nodes",
    "5",
    "--set=index.multipart_expiry=13000d"
  };

  static final Map<String, Integer> HOME_SIZES =
      Map.of("empty", 0, "thumbnail", 20_000, "coded", 1_500_000, "clip 🎬/überschrieben", 70_000);
  static final Map<String, Integer> PENDING_SIZES =
      Map.of("pending/thumbnail", 20_000, "pending/video", 1_200_000);
  static final String MULTIPART_KEY = "multipart";
  static final int FIRST_PART_SIZE = 5 << 20;
  static final int MULTIPART_SIZE = FIRST_PART_SIZE + 1000;
  static final String DELETED_KEY = "deleted";
  static final String CONTENT_TYPE = "video/mp4";
  static final Map<String, String> METADATA = Map.of("creator", "ada");

  /** The cluster of the streamed fixture has two data disks and a separate journal per node. */
  static final String[] STREAMED_DEV_OPTIONS =
      ObjectArrays.concat(
          DEV_OPTIONS,
          new String[] {
            "--set=storage.directories=disk-1,disk-2", "--set=storage.journal_directory=journal"
          },
          String.class);

  static final List<String> STREAMED_KEYS =
      IntStream.range(0, 85).mapToObj(index -> "streamed/" + index).toList();
  static final int STREAMED_SIZE = 200_000;

  private static final int BLOCK_SIZE = 4096;

  private FixtureObjects() {}

  /** Returns the path of a fixture in the checkout. */
  static String getArchivePath(int formatVersion) {
    return "integration-tests/fixtures/format-%d.tar.gz".formatted(formatVersion);
  }

  /** Returns the path of a fixture that also holds {@link FixtureState}. */
  static String getReleaseArchivePath(int formatVersion) {
    return "integration-tests/fixtures/format-%d-release.tar.gz".formatted(formatVersion);
  }

  static String getStreamedArchivePath(int formatVersion) {
    return "integration-tests/fixtures/format-%d-streamed.tar.gz".formatted(formatVersion);
  }

  /** Returns the sizes of the objects in the fixture of {@link #getArchivePath}. */
  static Map<String, Integer> getSizesByKey() {
    Map<String, Integer> sizes = new HashMap<>(HOME_SIZES);
    sizes.putAll(PENDING_SIZES);
    sizes.put(MULTIPART_KEY, MULTIPART_SIZE);
    return sizes;
  }

  /** Returns mostly zeros, which compress, with a different value in each block of each key. */
  static byte[] createContent(String key, int size) {
    var random = new Random(key.hashCode());
    ByteBuffer content = ByteBuffer.allocate(size);
    for (int offset = 0; offset + Integer.BYTES <= size; offset += BLOCK_SIZE) {
      content.putInt(offset, random.nextInt());
    }
    return content.array();
  }
}

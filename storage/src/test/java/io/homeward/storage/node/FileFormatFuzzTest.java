package io.homeward.storage.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.storage.ByteRange;
import io.homeward.storage.Placements;
import io.homeward.storage.disk.BlockFormat;
import io.homeward.storage.node.JournalFormat.Entry;
import io.homeward.storage.read.PackedRanges;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Damaged input must yield the original bytes or nothing, and never an unexpected exception. */
class FileFormatFuzzTest {
  private static final int TRIAL_COUNT = 5_000;
  private static final ReplicaId ID = new ReplicaId(7, 9);

  private final Random random = new Random(1);

  private byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static byte[] consumeBytes(ByteBuf buffer) {
    byte[] bytes = ByteBufUtil.getBytes(buffer);
    buffer.release();
    return bytes;
  }

  private static byte[] encodeBlock(byte[] data, int durableLength) {
    byte[] block = new byte[BlockFormat.BLOCK_SIZE];
    ByteBuffer[] sources = {ByteBuffer.wrap(data)};
    ID.getFormat().encodeBlocks(3, sources, durableLength, ByteBuffer.wrap(block));
    return block;
  }

  /** Flips a bit, often in a header, or overwrites, moves or cuts off a range. */
  private byte[] mutate(byte[] original) {
    byte[] bytes = original.clone();
    int position = random.nextInt(random.nextBoolean() ? bytes.length : Math.min(48, bytes.length));
    int length = random.nextInt(bytes.length - position + 1);
    switch (random.nextInt(5)) {
      case 0 -> bytes[position] ^= (byte) (1 << random.nextInt(8));
      case 1 -> Arrays.fill(bytes, position, position + length, (byte) -random.nextInt(2));
      case 2 -> System.arraycopy(createBytes(length), 0, bytes, position, length);
      case 3 -> System.arraycopy(original, position, bytes, 0, length);
      default -> bytes = Arrays.copyOf(bytes, position);
    }
    return bytes;
  }

  @Test
  void blockVerifiesOnlyOriginalBytes() {
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      byte[] data = createBytes(1 + random.nextInt(BlockFormat.PAYLOAD_SIZE));
      byte[] block = mutate(encodeBlock(data, random.nextInt(data.length)));

      int length = ID.getFormat().verifyBlock(ByteBuffer.wrap(block), 0, 3);

      if (length > 0) {
        int start = BlockFormat.HEADER_SIZE;
        assertThat(Arrays.equals(block, start, start + length, data, 0, length)).isTrue();
      }
    }
  }

  @Test
  void blockIsBoundToExtentReplicaAndOffset() {
    ByteBuffer block = ByteBuffer.wrap(encodeBlock(createBytes(99), 0));

    assertThat(new BlockFormat(7, 9).verifyBlock(block, 0, 3)).isEqualTo(99);
    assertThat(new BlockFormat(7, 9).verifyBlock(block, 0, 4)).isZero();
    assertThat(new BlockFormat(8, 9).verifyBlock(block, 0, 3)).isZero();
    assertThat(new BlockFormat(7, 8).verifyBlock(block, 0, 3)).isZero();
  }

  @Test
  void encodersLeaveNoOldBytesInAReusedBuffer() {
    byte[] data = createBytes(99);
    byte[] reused = createBytes(BlockFormat.BLOCK_SIZE);
    ByteBuffer[] sources = {ByteBuffer.wrap(data, 0, 40), ByteBuffer.wrap(data, 40, 59)};
    ID.getFormat().encodeBlocks(3, sources, 0, ByteBuffer.wrap(reused));
    assertThat(reused).isEqualTo(encodeBlock(data, 0));

    List<Entry> entries = List.of(new Entry(ID, 0, Unpooled.wrappedBuffer(data)));
    byte[] fresh = new byte[BlockFormat.BLOCK_SIZE];
    reused = createBytes(fresh.length);
    JournalFormat.encodeGroup(42, entries, ByteBuffer.wrap(fresh));
    JournalFormat.encodeGroup(42, entries, ByteBuffer.wrap(reused));
    assertThat(reused).isEqualTo(fresh);
  }

  @Test
  void journalYieldsOnlyOriginalEntries() {
    List<Entry> entries = new ArrayList<>();
    ByteBuf segment = Unpooled.buffer();
    for (int i = 0; i < 4; i++) {
      var entry = new Entry(ID, i * 10_000L, Unpooled.wrappedBuffer(createBytes(1 + i * 3000)));
      entries.add(entry);
      byte[] group = new byte[JournalFormat.getGroupSize(entry.getEncodedSize())];
      JournalFormat.encodeGroup(42, List.of(entry), ByteBuffer.wrap(group));
      segment.writeBytes(group);
    }
    assertThat(JournalFormat.decodeSegment(42, segment)).isEqualTo(entries);
    assertThat(JournalFormat.decodeSegment(43, segment)).isEmpty();
    byte[] original = consumeBytes(segment);

    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      assertThat(
              entries.containsAll(
                  JournalFormat.decodeSegment(42, Unpooled.wrappedBuffer(mutate(original)))))
          .isTrue();
    }
  }

  @Test
  void rangeMapIsRejectedOrConsistent() {
    List<ByteRange> ranges =
        IntStream.range(0, 40).mapToObj(i -> Placements.createRange(i * 50_000L, 20_000)).toList();
    byte[] original = new PackedRanges(ranges).encode();
    int rejectedCount = 0;

    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      try {
        PackedRanges decoded = PackedRanges.decode(ByteBuffer.wrap(mutate(original)));
        long length = decoded.getPackedLength();
        assertThat(Placements.sumLengths(decoded.toPacked(decoded.toLogical(0, length))))
            .isEqualTo(length);
      } catch (IllegalArgumentException e) {
        rejectedCount++;
      }
    }

    assertThat(rejectedCount).isPositive();
  }

  @Test
  void fileNameIsUnknownOrExact() {
    var original = new FileName.SealedReplica(new ReplicaId(-5, 1L << 40), 123_456);
    assertThat(FileName.parse(original.toString())).isEqualTo(original);

    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      byte[] bytes = mutate(original.toString().getBytes(StandardCharsets.UTF_8));
      String name = new String(bytes, StandardCharsets.UTF_8);
      FileName parsed = FileName.parse(name);
      assertThat(parsed instanceof FileName.Unknown || parsed.toString().equals(name)).isTrue();
    }
  }
}

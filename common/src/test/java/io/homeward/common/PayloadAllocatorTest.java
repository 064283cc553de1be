package io.homeward.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.util.IllegalReferenceCountException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PayloadAllocatorTest {
  private record FilledBuffer(ByteBuf buffer, byte[] expectedBytes) {
    void verifyAndRelease() {
      assertThat(ByteBufUtil.getBytes(buffer)).isEqualTo(expectedBytes);
      assertThat(buffer.release()).isTrue();
    }
  }

  private final PayloadAllocator allocator = new PayloadAllocator(HugePages.PAGE_BYTES);

  @Test
  void keepsLiveBuffersApartWithinAndBeyondThePoolLimit() {
    var random = new Random(1);
    List<FilledBuffer> liveBuffers = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      byte[] bytes = new byte[random.nextInt(1 << random.nextInt(14, 23))];
      random.nextBytes(bytes);
      // Every tenth buffer has to grow.
      int capacity = i % 10 == 0 ? bytes.length / 2 : bytes.length;
      ByteBuf buffer = allocator.directBuffer(capacity);
      assertThat(buffer.writableBytes()).isEqualTo(capacity);
      buffer.writeBytes(bytes, 0, capacity).writeBytes(bytes, capacity, bytes.length - capacity);
      liveBuffers.add(new FilledBuffer(buffer, bytes));
      if (liveBuffers.size() > 60) {
        liveBuffers.remove(random.nextInt(liveBuffers.size())).verifyAndRelease();
      }
    }
    liveBuffers.forEach(FilledBuffer::verifyAndRelease);
  }

  @Test
  void reusesTheLastReleasedBlockAndRefusesItsOldBuffer() {
    ByteBuf first = allocator.directBuffer(100_000);
    long address = first.memoryAddress();
    first.release();
    ByteBuf second = allocator.directBuffer(120_000);

    assertThat(second.memoryAddress()).isEqualTo(address);
    assertThat(address % 4096).isZero();
    assertThatThrownBy(() -> first.getByte(0)).isInstanceOf(IllegalReferenceCountException.class);
    assertThatThrownBy(() -> second.getByte(120_000)).isInstanceOf(IndexOutOfBoundsException.class);
    second.release();
  }
}

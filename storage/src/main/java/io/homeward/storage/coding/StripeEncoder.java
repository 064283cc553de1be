package io.homeward.storage.coding;

import io.homeward.protocol.storage.Layout;
import io.homeward.storage.Placements;
import io.homeward.storage.disk.Buffers;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Converts between an extent's bytes and the bytes of its replicas. */
public final class StripeEncoder {
  private StripeEncoder() {}

  /**
   * Returns the bytes of each code index for {@code data}, which starts at a stripe boundary and is
   * padded with zeros to whole stripes. Takes ownership of {@code data}.
   */
  public static List<ByteBuf> encode(Layout layout, ByteBuf data) {
    if (!Placements.isCoded(layout)) {
      return List.of(data);
    }
    int dataCount = layout.getDataCount();
    int length = (int) Placements.getReplicaLength(layout, data.readableBytes());
    List<ByteBuf> buffers = new ArrayList<>();
    for (int i = 0; i < dataCount; i++) {
      buffers.add(extractCells(layout, data, i, length));
    }
    data.release();
    int[] dataIndexes = IntStream.range(0, dataCount).toArray();
    int[] parityIndexes = IntStream.range(dataCount, dataCount + layout.getParityCount()).toArray();
    buffers.addAll(computeBuffers(layout, dataIndexes, buffers, parityIndexes));
    return buffers;
  }

  /** Returns the {@code length} bytes of a data replica. One contiguous cell is not copied. */
  private static ByteBuf extractCells(Layout layout, ByteBuf data, int codeIndex, int length) {
    int cellSize = layout.getCellSize();
    int startIndex = data.readerIndex() + codeIndex * cellSize;
    if (length == cellSize
        && startIndex + length <= data.writerIndex()
        && data.nioBuffers(startIndex, length).length == 1) {
      return data.retainedSlice(startIndex, length);
    }
    ByteBuf cells = Buffers.allocate(length);
    int stripeSize = layout.getDataCount() * cellSize;
    for (int index = startIndex; index < data.writerIndex(); index += stripeSize) {
      cells.writeBytes(data, index, Math.min(cellSize, data.writerIndex() - index));
    }
    return cells.writeZero(cells.writableBytes());
  }

  /**
   * Returns the bytes of code index {@code outputIndex}, from the same range of {@code data_count}
   * other code indexes. The caller keeps ownership of {@code inputs}.
   */
  public static ByteBuf computeBuffer(
      Layout layout, int[] inputIndexes, List<ByteBuf> inputs, int outputIndex) {
    return computeBuffers(layout, inputIndexes, inputs, new int[] {outputIndex}).getFirst();
  }

  private static List<ByteBuf> computeBuffers(
      Layout layout, int[] inputIndexes, List<ByteBuf> inputs, int[] outputIndexes) {
    int length = inputs.getFirst().readableBytes();
    List<ByteBuf> outputs =
        IntStream.of(outputIndexes)
            .mapToObj(_ -> Buffers.allocate(length).writerIndex(length))
            .toList();
    new ReedSolomon(layout.getDataCount(), layout.getParityCount())
        .computeBuffers(inputIndexes, listViews(inputs), outputIndexes, listViews(outputs));
    return outputs;
  }

  private static List<ByteBuffer> listViews(List<ByteBuf> buffers) {
    return buffers.stream().map(ByteBuf::nioBuffer).toList();
  }
}

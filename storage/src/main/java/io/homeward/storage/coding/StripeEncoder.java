package io.homeward.storage.coding;

import io.homeward.protocol.storage.Layout;
import io.homeward.storage.Placements;
import io.homeward.storage.disk.Buffers;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Converts between an extent's bytes and the bytes of its replicas. */
public final class StripeEncoder {
  private StripeEncoder() {}

  /**
   * Returns the bytes of each code index for {@code data}, which starts at a stripe boundary and is
   * padded with zeros to whole stripes. Takes ownership of {@code data}, and copies none of it.
   */
  public static List<ByteBuf> encode(Layout layout, ByteBuf data) {
    if (!Placements.isCoded(layout)) {
      return List.of(data);
    }
    int dataCount = layout.getDataCount();
    ByteBuf stripes = padToStripes(layout, data);
    List<ByteBuf> buffers = new ArrayList<>();
    for (int i = 0; i < dataCount; i++) {
      buffers.add(selectCells(layout, stripes, i));
    }
    stripes.release();
    int[] dataIndexes = IntStream.range(0, dataCount).toArray();
    int[] parityIndexes = IntStream.range(dataCount, dataCount + layout.getParityCount()).toArray();
    buffers.addAll(computeBuffers(layout, dataIndexes, buffers, parityIndexes));
    return buffers;
  }

  /** Returns the bytes of a data replica as views of {@code stripes}. */
  private static ByteBuf selectCells(Layout layout, ByteBuf stripes, int codeIndex) {
    int cellSize = layout.getCellSize();
    List<ByteBuf> cells = new ArrayList<>();
    for (int index = stripes.readerIndex() + codeIndex * cellSize;
        index < stripes.writerIndex();
        index += Placements.getStripeSize(layout)) {
      cells.add(stripes.retainedSlice(index, cellSize));
    }
    return Buffers.concatenate(cells);
  }

  private static ByteBuf padToStripes(Layout layout, ByteBuf data) {
    int length = data.readableBytes();
    int paddingLength = (int) Placements.getPaddedLength(layout, length) - length;
    return paddingLength == 0
        ? data
        : Buffers.concatenate(
            List.of(data, Buffers.allocate(paddingLength).writeZero(paddingLength)));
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
        .computeBuffers(inputIndexes, inputs, outputIndexes, outputs);
    return outputs;
  }
}

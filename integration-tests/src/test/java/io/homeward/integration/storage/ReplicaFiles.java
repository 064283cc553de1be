package io.homeward.integration.storage;

import com.fasterxml.jackson.databind.JsonNode;
import io.homeward.integration.harness.TestCluster;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Inspects and damages the replica files of a cluster's nodes. */
record ReplicaFiles(TestCluster cluster) {
  private static final int BLOCK_SIZE = 4096;
  private static final int BLOCK_HEADER_SIZE = 16;

  static List<String> getNodeNames(JsonNode extent) {
    return extent.required("nodes").valueStream().map(JsonNode::asText).toList();
  }

  /** Returns the sealed files of {@code extent}, an element of the output of {@code locate}. */
  List<Path> listFiles(String nodeName, JsonNode extent) throws IOException {
    String extentId = Long.toHexString(Long.parseUnsignedLong(extent.required("id").asText(), 16));
    return listFiles(nodeName, "replica-" + extentId + "-*");
  }

  List<Path> listFiles(String nodeName, String glob) throws IOException {
    List<Path> files = new ArrayList<>();
    try (DirectoryStream<Path> stream =
        Files.newDirectoryStream(cluster.getDataDirectory(nodeName).resolve("extents"), glob)) {
      stream.forEach(files::add);
    }
    return files;
  }

  /** Flips the first payload bit of every {@code blockStep}th block. */
  static void flipBits(Path file, int blockStep) throws IOException {
    try (var output = new RandomAccessFile(file.toFile(), "rw")) {
      for (long block = 0; block * BLOCK_SIZE < output.length(); block += blockStep) {
        long position = block * BLOCK_SIZE + BLOCK_HEADER_SIZE;
        output.seek(position);
        int value = output.read();
        output.seek(position);
        output.write(value ^ 1);
      }
      output.getFD().sync();
    }
  }
}

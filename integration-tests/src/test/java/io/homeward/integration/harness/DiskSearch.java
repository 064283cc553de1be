package io.homeward.integration.harness;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/** Searches the files of running nodes, and the decompressed rows of their RocksDB tables. */
public final class DiskSearch {
  private static final String ZSTD_MAGIC =
      new String(HexFormat.of().parseHex("28b52ffd"), ISO_8859_1);

  private DiskSearch() {}

  /** Returns the files below {@code directory} that hold any of {@code samples}. */
  public static List<Path> listFilesContaining(Path directory, byte[]... samples)
      throws IOException {
    List<String> texts =
        Arrays.stream(samples).map(sample -> new String(sample, ISO_8859_1)).toList();
    List<Path> found = new ArrayList<>();
    Files.walkFileTree(
        directory,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            try {
              if (attributes.isRegularFile()
                  && texts.stream().anyMatch(readContent(file)::contains)) {
                found.add(file);
              }
              return FileVisitResult.CONTINUE;
            } catch (IOException e) {
              return visitFileFailed(file, e);
            }
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure)
              throws IOException {
            if (failure instanceof NoSuchFileException) {
              return FileVisitResult.CONTINUE;
            }
            throw failure;
          }
        });
    return found;
  }

  private static String readContent(Path file) throws IOException {
    String content = Files.readString(file, ISO_8859_1);
    return file.toString().endsWith(".sst")
        ? content + readRows(file) + readZstdBlocks(content)
        : content;
  }

  /** The blocks also hold tombstones, which {@link #readRows} skips, but only the tails of keys. */
  private static StringBuilder readZstdBlocks(String table) {
    byte[] bytes = table.getBytes(ISO_8859_1);
    var blocks = new StringBuilder();
    for (int offset = table.indexOf(ZSTD_MAGIC);
        offset >= 0;
        offset = table.indexOf(ZSTD_MAGIC, offset + 1)) {
      try {
        blocks.append(new String(Zstd.decompressFrame(bytes, offset), ISO_8859_1));
      } catch (ZstdException _) {
        // These bytes only look like the start of a frame.
      }
    }
    return blocks;
  }

  private static StringBuilder readRows(Path table) {
    RocksDB.loadLibrary();
    var rows = new StringBuilder();
    try (var options = new Options();
        var readOptions = new ReadOptions();
        var reader = new SstFileReader(options)) {
      reader.open(table.toString());
      try (SstFileReaderIterator cursor = reader.newIterator(readOptions)) {
        for (cursor.seekToFirst(); cursor.isValid(); cursor.next()) {
          rows.append(new String(cursor.key(), ISO_8859_1))
              .append(new String(cursor.value(), ISO_8859_1));
        }
      }
    } catch (RocksDBException _) {
      // The table is still being written, or has just been deleted.
    }
    return rows;
  }
}

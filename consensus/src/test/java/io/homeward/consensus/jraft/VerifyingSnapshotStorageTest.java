package io.homeward.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;

class VerifyingSnapshotStorageTest {
  @Test
  void keepsItsOwnSnapshotWhenADownloadIsDamaged(@TempDir Path directory) throws IOException {
    System.setProperty("com.google.protobuf.use_unsafe_pre22_gencode", "true");
    RocksDB.loadLibrary();
    var options = new NodeOptions();
    options.setSnapshotUri(directory.toString());
    var storage = new VerifyingSnapshotStorage(options);
    storage.init(null);
    startDownload(storage, 1).close();
    LocalSnapshotWriter download = startDownload(storage, 2);
    Path rows = Files.createDirectory(Path.of(download.getPath(), "rows"));
    Files.write(rows.resolve("000008.sst"), new byte[1000]);

    assertThatThrownBy(download::close).isInstanceOf(UncheckedIOException.class);

    assertThat(directory.toFile().list()).containsExactly("snapshot_1");
  }

  private static LocalSnapshotWriter startDownload(VerifyingSnapshotStorage storage, long index)
      throws IOException {
    var writer = (LocalSnapshotWriter) storage.create(true);
    writer.saveMeta(
        SnapshotMeta.newBuilder().setLastIncludedIndex(index).setLastIncludedTerm(1).build());
    writer.sync();
    return writer;
  }
}

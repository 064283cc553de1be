package io.homeward.consensus.jraft;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import io.homeward.consensus.disk.DiskException;
import io.homeward.consensus.disk.SnapshotFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Verifies a downloaded snapshot before it replaces the replica's own. */
final class VerifyingSnapshotStorage extends LocalSnapshotStorage {
  private final RaftOptions raftOptions;

  VerifyingSnapshotStorage(NodeOptions options) {
    super(options.getSnapshotUri(), options.getSnapshotTempUri(), options.getRaftOptions());
    raftOptions = options.getRaftOptions();
  }

  /** JRaft calls this for a snapshot of the local rows. */
  @Override
  public SnapshotWriter create() {
    return super.create(true);
  }

  /** JRaft calls this for a download. */
  @Override
  public @Nullable SnapshotWriter create(boolean fromEmpty) {
    SnapshotWriter emptyWriter = super.create(fromEmpty);
    return emptyWriter == null ? null : new DownloadWriter(emptyWriter.getPath());
  }

  private final class DownloadWriter extends LocalSnapshotWriter {
    DownloadWriter(String path) {
      super(path, VerifyingSnapshotStorage.this, raftOptions);
    }

    /**
     * Fails with an unchecked exception, which fails the download. JRaft would ignore an {@link
     * IOException}, and load the previous snapshot as if it were the new one.
     */
    @Override
    public void close() {
      try {
        try {
          if (isOk()) {
            new SnapshotFiles(Path.of(getPath())).verify();
          }
        } catch (DiskException damage) {
          setError(RaftError.EINVAL, "The download is damaged");
          throw damage;
        } finally {
          super.close();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}

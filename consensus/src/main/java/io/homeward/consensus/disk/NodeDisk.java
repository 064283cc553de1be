package io.homeward.consensus.disk;

import com.google.common.primitives.Ints;
import io.homeward.consensus.ConsensusSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's consensus directory: the shared log, and the files of each group. */
public final class NodeDisk implements AutoCloseable {
  private static final String GROUP_PREFIX = "group-";

  private final Path directory;
  private final RocksResources resources;
  private final LogSalvage salvage;
  private @Nullable SharedLog log;

  /** The damage that has closed the log, until it is repaired. */
  private @Nullable DiskException logDamage;

  /** Touches no file. */
  public NodeDisk(Path directory, ConsensusSettings settings) {
    this.directory = directory;
    resources = new RocksResources(settings);
    salvage = new LogSalvage(resources.getLogOptions(), directory.resolve("log"));
  }

  /**
   * Opens the files of one group, and first the shared log if that is new or has failed. At most
   * one instance per group may be in use.
   *
   * @param onFailure is told, on any thread, of each failure of the group's rows or of the log
   */
  public GroupDisk openGroup(int groupId, Consumer<DiskException> onFailure) throws IOException {
    SharedLog sharedLog = openLog();
    sharedLog.setListener(groupId, onFailure);
    return new GroupDisk(
        this,
        directory.resolve(GROUP_PREFIX + groupId),
        new GroupLog(sharedLog, groupId),
        resources.getRowOptions(),
        onFailure);
  }

  /** Deletes the remains of damaged logs, unless a group is not rebuilt yet. */
  synchronized void deleteDamagedLogs() throws IOException {
    if (Directories.listChildren(directory).stream().noneMatch(Quarantine::isRecordOfDamage)) {
      salvage.deleteDamagedLogs();
    }
  }

  private synchronized SharedLog openLog() throws IOException {
    if (log != null) {
      DiskException failure = log.findFailure();
      if (failure == null) {
        return log;
      }
      log.close();
      log = null;
      logDamage = failure.getKind() == DiskException.Kind.DAMAGED ? failure : null;
    }
    try {
      repairLog();
      log = new SharedLog(resources.getLogOptions(), salvage.directory());
      return log;
    } catch (DiskException e) {
      if (e.getKind() == DiskException.Kind.DAMAGED) {
        logDamage = e;
      }
      throw new DiskException(DiskException.Kind.SHARED_LOG, String.valueOf(e.getMessage()), e);
    }
  }

  private void repairLog() throws DiskException {
    try {
      salvage.finishReplacement();
      if (logDamage != null) {
        salvage.replaceLog(listQuarantines(), logDamage);
        logDamage = null;
      }
      deleteDamagedLogs();
    } catch (IOException e) {
      throw DiskException.wrap(salvage.directory(), e);
    }
  }

  private Map<Integer, Quarantine> listQuarantines() throws IOException {
    Map<Integer, Quarantine> quarantinesByGroupId = new TreeMap<>();
    for (Path child : Directories.listChildren(directory)) {
      Integer groupId = Ints.tryParse(child.getFileName().toString().replace(GROUP_PREFIX, ""));
      if (groupId != null) {
        quarantinesByGroupId.put(groupId, new Quarantine(child));
      }
    }
    return quarantinesByGroupId;
  }

  @Override
  public synchronized void close() {
    if (log != null) {
      log.close();
    }
    resources.close();
  }
}

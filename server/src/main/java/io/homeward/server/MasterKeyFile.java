package io.homeward.server;

import io.homeward.gateway.encryption.MasterKeys;
import io.homeward.protocol.operations.MasterKeyState;
import io.homeward.server.config.ConfigurationException;
import io.homeward.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads a gateway's {@code encryption.master_key_file}, and notices if it loses a key later. */
final class MasterKeyFile {
  private static final Logger LOG = LoggerFactory.getLogger(MasterKeyFile.class);
  private static final String SETTING = "encryption.master_key_file";

  private final Optional<Path> path;
  private final MasterKeys keys;

  MasterKeyFile(NodeConfig config) {
    path = config.encryption().masterKeyFile();
    keys = loadKeys(config);
  }

  MasterKeys getKeys() {
    return keys;
  }

  /** Reads the file again, on another thread. A hanging read counts as a fault. */
  CompletableFuture<MasterKeyState> describeKeys() {
    return path.map(
            file ->
                CompletableFuture.supplyAsync(() -> inspectFile(file), Thread::startVirtualThread)
                    .completeOnTimeout(
                        describeUnusableFile("reading %s takes over 2 s".formatted(file)),
                        2,
                        TimeUnit.SECONDS))
        .orElseGet(() -> CompletableFuture.completedFuture(MasterKeyState.newBuilder()))
        .thenApply(
            state ->
                state
                    .addAllLoadedIds(keys.listIds())
                    .addAllMissingIds(keys.listMissingIds())
                    .build());
  }

  /** Sets no field if {@code file} still has every loaded key. */
  private MasterKeyState.Builder inspectFile(Path file) {
    try {
      List<String> lostIds = new ArrayList<>(keys.listIds());
      lostIds.removeAll(MasterKeys.read(file).listIds());
      return MasterKeyState.newBuilder()
          .addAllLostIds(lostIds)
          .setFileFault(
              lostIds.isEmpty() ? "" : "%s no longer has the keys %s".formatted(file, lostIds));
    } catch (IOException e) {
      return describeUnusableFile("cannot read %s (%s)".formatted(file, e));
    } catch (IllegalArgumentException e) {
      return describeUnusableFile(String.valueOf(e.getMessage()));
    }
  }

  private MasterKeyState.Builder describeUnusableFile(String fault) {
    return MasterKeyState.newBuilder().addAllLostIds(keys.listIds()).setFileFault(fault);
  }

  private static MasterKeys loadKeys(NodeConfig config) {
    if (config.encryption().masterKeyFile().isEmpty()) {
      return new MasterKeys(List.of());
    }
    Path file = config.encryption().masterKeyFile().get();
    try {
      checkOutsideDataDirectories(file.toRealPath(), config);
      MasterKeys keys = MasterKeys.read(file);
      LOG.info("Loaded the master keys with ids={}; the first encrypts", keys.listIds());
      return keys;
    } catch (IOException e) {
      throw new ConfigurationException("%s: cannot read %s (%s)".formatted(SETTING, file, e), e);
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException(SETTING + ": " + e.getMessage(), e);
    }
  }

  private static void checkOutsideDataDirectories(Path file, NodeConfig config) throws IOException {
    List<Path> directories = new ArrayList<>(config.storage().directories());
    directories.add(config.dataDirectory());
    config.storage().journalDirectory().ifPresent(directories::add);
    config.consensus().logDirectory().ifPresent(directories::add);
    for (Path directory : directories) {
      if (Files.isDirectory(directory) && file.startsWith(directory.toRealPath())) {
        throw new IllegalArgumentException(
            "%s must be outside %s, or a stolen disk would hold it".formatted(file, directory));
      }
    }
  }
}

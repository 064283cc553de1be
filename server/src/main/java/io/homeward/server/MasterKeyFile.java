package io.homeward.server;

import io.homeward.gateway.encryption.MasterKeys;
import io.homeward.server.config.ConfigurationException;
import io.homeward.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads a gateway's {@code encryption.master_key_file}. */
final class MasterKeyFile {
  private static final Logger LOG = LoggerFactory.getLogger(MasterKeyFile.class);
  private static final String SETTING = "encryption.master_key_file";

  private MasterKeyFile() {}

  static MasterKeys loadKeys(NodeConfig config) {
    if (config.encryption().masterKeyFile().isEmpty()) {
      return MasterKeys.NONE;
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

package io.homeward.gateway.encryption;

import java.nio.file.Path;
import java.util.Optional;

/**
 * Encryption at rest on one gateway.
 *
 * @param byDefault whether uploads are encrypted even if neither they nor their bucket ask for it
 * @param masterKeyFile one key per line. The first encrypts new objects, and all decrypt.
 */
public record EncryptionSettings(boolean byDefault, Optional<Path> masterKeyFile) {
  public static final EncryptionSettings DEFAULTS =
      new EncryptionSettings(/* byDefault= */ true, Optional.empty());
}

package io.homeward.cli.topology;

import com.google.common.io.BaseEncoding;
import io.homeward.cli.ClusterFile;
import io.homeward.rpc.tls.CertificateAuthority;
import io.homeward.rpc.tls.PemCredentials;
import io.homeward.server.PrivateFiles;
import io.homeward.server.config.CertificateFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;

/** Creates and stores a cluster's keys. */
final class ClusterSecrets {
  private static final SecureRandom RANDOM = new SecureRandom();

  private ClusterSecrets() {}

  static CertificateFiles getAuthorityFiles(Path directory) {
    return new CertificateFiles(
        directory.resolve(ClusterFile.CA_CERTIFICATE_NAME), directory.resolve("ca.key"));
  }

  static void createAuthority(Path directory) throws IOException {
    write(getAuthorityFiles(directory), CertificateAuthority.create().getCredentials());
  }

  /** Writes the certificate last, so that its presence implies that of the key. */
  static void write(CertificateFiles files, PemCredentials credentials) throws IOException {
    PrivateFiles.write(files.privateKeyFile(), credentials.privateKey());
    PrivateFiles.write(files.certificateFile(), credentials.certificate());
  }

  /** Returns {@code length} random uppercase letters and digits, of 5 bits each. */
  static String createToken(int length) {
    byte[] bytes = new byte[length];
    RANDOM.nextBytes(bytes);
    return BaseEncoding.base32().encode(bytes).substring(0, length);
  }
}

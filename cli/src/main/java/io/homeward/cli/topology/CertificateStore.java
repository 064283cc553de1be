package io.homeward.cli.topology;

import io.homeward.cli.ClusterFile;
import io.homeward.common.PrivateFiles;
import io.homeward.rpc.tls.CertificateAuthority;
import io.homeward.rpc.tls.PemCredentials;
import io.homeward.server.config.CertificateFiles;
import java.io.IOException;
import java.nio.file.Path;

/** Stores a cluster's certificates and their keys. */
final class CertificateStore {

  private CertificateStore() {}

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
}

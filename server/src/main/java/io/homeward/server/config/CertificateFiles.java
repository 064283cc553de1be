package io.homeward.server.config;

import io.homeward.rpc.tls.PemCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The PEM files of a certificate chain and its private key. */
public record CertificateFiles(Path certificateFile, Path privateKeyFile) {
  public PemCredentials read() throws IOException {
    return new PemCredentials(Files.readString(certificateFile), Files.readString(privateKeyFile));
  }
}

package io.homeward.s3.http;

import com.google.common.base.Ascii;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The subject alternative names of a server certificate, in lower case. They are a channel
 * attribute, because a resumed TLS session need not have a local certificate.
 */
record CertificateNames(Set<String> names) {
  private static final AttributeKey<CertificateNames> ATTRIBUTE =
      AttributeKey.valueOf(CertificateNames.class.getName());

  static CertificateNames parseCertificate(X509Certificate certificate) {
    Collection<List<?>> entries;
    try {
      entries = certificate.getSubjectAlternativeNames();
    } catch (CertificateParsingException e) {
      throw new IllegalArgumentException("The certificate's subjectAltName is malformed", e);
    }
    return new CertificateNames(
        entries == null
            ? Set.of()
            : entries.stream()
                .map(entry -> Ascii.toLowerCase(entry.get(1).toString()))
                .collect(Collectors.toUnmodifiableSet()));
  }

  /** Returns false for a connection without TLS. Wildcards are not expanded. */
  static boolean containsName(Channel channel, String hostName) {
    CertificateNames attached = channel.attr(ATTRIBUTE).get();
    return attached != null && attached.names.contains(hostName);
  }

  void attachTo(Channel channel) {
    channel.attr(ATTRIBUTE).set(this);
  }
}

package io.homeward.rpc.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.homeward.protocol.cluster.Role;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/** Issues the P-256 certificates with which a cluster's nodes authenticate each other. */
public final class CertificateAuthority {
  private static final Duration VALIDITY = Duration.ofDays(3650);
  private static final Duration TOLERATED_CLOCK_SKEW = Duration.ofDays(1);
  private static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";
  private static final SecureRandom RANDOM = new SecureRandom();

  private final PemCredentials credentials;

  /** Loads an authority from the result of {@link #getCredentials}. */
  public CertificateAuthority(PemCredentials credentials) {
    this.credentials = credentials;
  }

  /** Creates a self-signed authority with a new key. */
  public static CertificateAuthority create() {
    try {
      KeyPair keys = generateKeyPair();
      var name = new X500Name("CN=Homeward CA " + HexFormat.of().toHexDigits(RANDOM.nextInt()));
      X509v3CertificateBuilder certificate =
          startCertificate(name, name, keys, Instant.now())
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      return new CertificateAuthority(sign(certificate, keys, keys.getPrivate()));
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("Cannot create a certificate authority", e);
    }
  }

  public PemCredentials getCredentials() {
    return credentials;
  }

  /** Issues the certificate of one node. It is also valid for HTTPS on {@code hosts}. */
  public PemCredentials issueNodeCertificate(int nodeId, List<String> hosts) {
    return issue(
        NodeTls.getSubject(nodeId), toNames(hosts), Instant.now(), KeyPurposeId.id_kp_clientAuth);
  }

  /** Issues a certificate with which a new node can join only in {@code roles}. */
  public PemCredentials issueNodeCertificate(int nodeId, List<Role> roles, Instant issueTime) {
    List<GeneralName> names =
        roles.stream()
            .map(
                role ->
                    new GeneralName(
                        GeneralName.uniformResourceIdentifier, NodeTls.getRoleUri(role)))
            .toList();
    return issue(NodeTls.getSubject(nodeId), names, issueTime, KeyPurposeId.id_kp_clientAuth);
  }

  /** Issues an HTTPS certificate for names or addresses. It cannot authenticate a node. */
  public PemCredentials issueServerCertificate(List<String> hosts) {
    return issue("CN=Homeward endpoint", toNames(hosts), Instant.now());
  }

  /** Signs {@code statement}, which proves that its author holds the authority's key. */
  public byte[] signStatement(String statement) {
    try {
      Signature signer = Signature.getInstance(SIGNATURE_ALGORITHM);
      signer.initSign(credentials.parsePrivateKey());
      signer.update(statement.getBytes(UTF_8));
      return signer.sign();
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("Cannot sign with the authority's key: " + e, e);
    }
  }

  /** Returns whether the authority with the PEM {@code certificate} made {@code signature}. */
  public static boolean verifyStatement(String certificate, String statement, byte[] signature) {
    try {
      Signature verifier = Signature.getInstance(SIGNATURE_ALGORITHM);
      verifier.initVerify(NodeTls.parseCertificate(certificate).getPublicKey());
      verifier.update(statement.getBytes(UTF_8));
      return verifier.verify(signature);
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  private PemCredentials issue(
      String subject, List<GeneralName> names, Instant issueTime, KeyPurposeId... morePurposes) {
    try {
      var issuer = new X509CertificateHolder(decodePem(credentials.certificate()));
      PrivateKey issuerKey = credentials.parsePrivateKey();
      KeyPair keys = generateKeyPair();
      var purposes = new KeyPurposeId[morePurposes.length + 1];
      purposes[0] = KeyPurposeId.id_kp_serverAuth;
      System.arraycopy(morePurposes, 0, purposes, 1, morePurposes.length);
      X509v3CertificateBuilder certificate =
          startCertificate(issuer.getSubject(), new X500Name(subject), keys, issueTime)
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(issuer.getSubjectPublicKeyInfo()));
      if (!names.isEmpty()) {
        certificate.addExtension(
            Extension.subjectAlternativeName,
            false,
            new GeneralNames(names.toArray(GeneralName[]::new)));
      }
      return sign(certificate, keys, issuerKey);
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalArgumentException("Cannot issue a certificate for " + subject, e);
    }
  }

  private static List<GeneralName> toNames(List<String> hosts) {
    return hosts.stream().map(CertificateAuthority::toName).toList();
  }

  private static GeneralName toName(String host) {
    boolean isAddress = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    return new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static X509v3CertificateBuilder startCertificate(
      X500Name issuer, X500Name subject, KeyPair keys, Instant issueTime)
      throws GeneralSecurityException, IOException {
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, RANDOM),
            Date.from(issueTime.minus(TOLERATED_CLOCK_SKEW)),
            Date.from(issueTime.plus(VALIDITY)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static PemCredentials sign(
      X509v3CertificateBuilder certificate, KeyPair subjectKeys, PrivateKey issuerKey)
      throws IOException, OperatorCreationException {
    X509CertificateHolder signed =
        certificate.build(new JcaContentSignerBuilder(SIGNATURE_ALGORITHM).build(issuerKey));
    return new PemCredentials(
        encodePem("CERTIFICATE", signed.getEncoded()),
        encodePem("PRIVATE KEY", subjectKeys.getPrivate().getEncoded()));
  }

  private static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
    return generator.generateKeyPair();
  }

  private static String encodePem(String type, byte[] content) throws IOException {
    var text = new StringWriter();
    try (var writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    return text.toString();
  }

  private static byte[] decodePem(String text) throws IOException {
    try (var reader = new PemReader(new StringReader(text))) {
      PemObject object = reader.readPemObject();
      if (object == null) {
        throw new IOException("The certificate authority's file holds no PEM block");
      }
      return object.getContent();
    }
  }
}

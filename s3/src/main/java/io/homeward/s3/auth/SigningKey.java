package io.homeward.s3.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.homeward.protocol.cluster.AccessKey;
import java.util.HexFormat;
import javax.crypto.Mac;

/** The SigV4 key that a secret yields for one date and region. It belongs to one event loop. */
final class SigningKey {
  private static final String MAC_ALGORITHM = "HmacSHA256";

  private final AccessKey accessKey;
  private final String scope;
  private final Mac mac;

  SigningKey(AccessKey accessKey, String scope) {
    this.accessKey = accessKey;
    this.scope = scope;
    byte[] key = Signatures.getV4Key(accessKey);
    for (String component : Splitter.on('/').split(scope)) {
      key = Signatures.createMac(MAC_ALGORITHM, key).doFinal(component.getBytes(UTF_8));
    }
    mac = Signatures.createMac(MAC_ALGORITHM, key);
  }

  boolean isDerivedFrom(AccessKey other) {
    return accessKey.equals(other);
  }

  /** Returns the hexadecimal signature of SigV4's four-line string to sign. */
  String sign(String algorithm, String timestamp, String lastLines) {
    return sign(algorithm + '\n' + timestamp + '\n' + scope + '\n' + lastLines);
  }

  String sign(String text) {
    return HexFormat.of().formatHex(mac.doFinal(text.getBytes(ISO_8859_1)));
  }
}

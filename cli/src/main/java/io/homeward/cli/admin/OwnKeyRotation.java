package io.homeward.cli.admin;

import static com.google.common.base.Preconditions.checkState;

import io.homeward.cli.AdminTarget;
import io.homeward.operations.api.AdminClient;
import io.homeward.operations.api.AdminMessages.Empty;
import io.homeward.operations.api.AdminMessages.KeyRotation;
import io.homeward.operations.api.AdminMessages.Name;
import io.homeward.operations.api.AdminMessages.NewKey;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.KeyInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * Rotates the admin key that authenticates the command. The old key is withdrawn only after the
 * operator has the new secret, so an interruption at any step leaves a usable key.
 */
record OwnKeyRotation(AdminTarget caller, Duration gracePeriod) {
  interface KeyDelivery {
    void deliverKey(KeyInfo key) throws IOException;
  }

  void rotateKey(KeyDelivery delivery) throws IOException {
    AdminClient client = caller.createClient();
    String description =
        client.call(AdminMethods.LIST_KEYS, new Empty()).keys().stream()
            .filter(key -> key.accessKey().equals(caller.accessKey()))
            .findAny()
            .map(KeyInfo::description)
            .orElse("");
    KeyInfo newKey =
        client.call(AdminMethods.CREATE_KEY, new NewKey(true, false, List.of(), description));
    delivery.deliverKey(newKey);
    if (gracePeriod.isZero()) {
      client.call(AdminMethods.REVOKE_KEY, new Name(caller.accessKey()));
      return;
    }
    // The API sets an expiry only together with a successor, which is redundant here.
    KeyInfo redundantKey =
        client.call(
            AdminMethods.ROTATE_KEY, new KeyRotation(caller.accessKey(), gracePeriod.toMillis()));
    String secretKey = newKey.secretKey();
    checkState(secretKey != null, "key=%s was created without a secret", newKey.accessKey());
    try {
      new AdminClient(caller.endpoints(), newKey.accessKey(), secretKey, caller.caCertificateFile())
          .call(AdminMethods.REVOKE_KEY, new Name(redundantKey.accessKey()));
    } finally {
      // An unconfirmed expiry matters more than a key whose secret nobody has seen.
      KeyCommands.checkExpiry(caller.accessKey(), redundantKey);
    }
  }
}

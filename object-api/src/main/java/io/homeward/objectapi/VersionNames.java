package io.homeward.objectapi;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.homeward.objectapi.ObjectStoreException.Reason;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.VersionId;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * Converts between the index's version numbers and the version ids that clients see. Each shard
 * counts from 1, so the bucket's id and the key are mixed in: a name from a deleted bucket or from
 * another key must not select a version.
 */
public final class VersionNames {
  /** Selects the current version. */
  public static final String CURRENT = "";

  /** The version that was written while versioning was not enabled. */
  public static final String NULL = "null";

  /** The letter keeps clients' XML parsers from converting a name to a number. */
  private static final Pattern NUMBERED_NAME = Pattern.compile("v[0-7][0-9a-f]{15}");

  private VersionNames() {}

  /** Returns {@code name} if it is {@link #CURRENT}, {@link #NULL} or has the form of an id. */
  public static String checkSyntax(String name) {
    if (isNumbered(name) && !NUMBERED_NAME.matcher(name).matches()) {
      throw createInvalid(name);
    }
    return name;
  }

  /** Like {@link #checkSyntax}, for a request that has a versionId, which S3 requires to be set. */
  public static String checkExplicitName(String name) {
    if (name.equals(CURRENT)) {
      throw new ObjectStoreException(Reason.INVALID_VERSION_ID, "versionId must not be empty");
    }
    return checkSyntax(name);
  }

  public static boolean isNumbered(String name) {
    return !name.equals(CURRENT) && !name.equals(NULL);
  }

  /** {@code name} must not be {@link #CURRENT}. */
  public static VersionId parseName(long bucketId, String key, String name) {
    if (name.equals(NULL)) {
      return VersionId.getDefaultInstance();
    }
    long number =
        HexFormat.fromHexDigitsToLong(checkSyntax(name), 1, name.length())
            ^ computeMask(bucketId, key);
    if (number == 0) {
      throw createInvalid(name);
    }
    return VersionId.newBuilder().setNumber(number).build();
  }

  public static String formatNumber(long bucketId, String key, long number) {
    return 'v' + HexFormat.of().toHexDigits(number ^ computeMask(bucketId, key));
  }

  /** Returns {@code info} with its version_name, which stays empty for the null version. */
  public static ObjectInfo addName(long bucketId, String key, ObjectInfo info) {
    return info.getHasVersionId()
        ? info.toBuilder().setVersionName(formatNumber(bucketId, key, info.getVersion())).build()
        : info;
  }

  /** Returns the name of a version that an {@link ObjectStore} has returned. */
  public static String getName(ObjectInfo info) {
    return info.getHasVersionId() ? info.getVersionName() : NULL;
  }

  /** Clients store the names, so this function must never change. */
  private static long computeMask(long bucketId, String key) {
    long fingerprint = Hashing.farmHashFingerprint64().hashBytes(key.getBytes(UTF_8)).asLong();
    // A bucket and its standbys share the low 32 bits, so a name outlasts a failover.
    long bucketMask = Integer.toUnsignedLong((int) bucketId) * 0x9E3779B97F4A7C15L;
    return (bucketMask ^ fingerprint) & Long.MAX_VALUE;
  }

  private static ObjectStoreException createInvalid(String name) {
    return new ObjectStoreException(
        Reason.INVALID_VERSION_ID,
        "versionId=%s is neither null nor an id from this store".formatted(name));
  }
}

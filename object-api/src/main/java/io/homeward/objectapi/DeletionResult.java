package io.homeward.objectapi;

/**
 * The delete marker that a deletion has created, or the version that it has named.
 *
 * @param versionName empty if there is neither
 */
public record DeletionResult(String versionName, boolean isDeleteMarker) {
  public static final DeletionResult UNVERSIONED = new DeletionResult("", false);
}

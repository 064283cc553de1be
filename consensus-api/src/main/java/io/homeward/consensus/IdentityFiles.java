package io.homeward.consensus;

/** The files that name the cluster, history and format of a data directory and its replicas. */
public final class IdentityFiles {
  public static final String IDENTITY_FILE_NAME = "identity.yaml";
  public static final String HISTORY_FILE_NAME = "history";

  private IdentityFiles() {}
}

package io.homeward.storage.node;

/**
 * The journal segments and reused files that may still hold bytes of deleted replicas.
 *
 * @param byteCount falls while the reused files are being overwritten
 */
public record StaleFiles(int fileCount, long byteCount) {}

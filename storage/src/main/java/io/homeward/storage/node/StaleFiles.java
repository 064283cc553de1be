package io.homeward.storage.node;

/**
 * The journal segments, reused files and unfinished deletions that may still hold bytes of deleted
 * replicas.
 *
 * @param byteCount falls while the reused files are being overwritten
 */
public record StaleFiles(int fileCount, long byteCount) {}

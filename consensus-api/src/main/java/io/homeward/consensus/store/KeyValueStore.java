package io.homeward.consensus.store;

/** An ordered map that one thread uses at a time. */
public interface KeyValueStore extends KeyValueReader {
  default KeyValueBatch createBatch() {
    return new KeyValueBatch(this);
  }

  /** Applies all changes of {@code batch}, or none. */
  void write(KeyValueBatch batch);
}

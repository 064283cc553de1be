package io.homeward.shard.leader.changes;

import io.homeward.protocol.index.ChangeRow;
import io.homeward.protocol.index.Subscription;
import java.util.List;

/**
 * Consecutive rows of a queue.
 *
 * @param subscription its state when the rows were read
 * @param previousSequence no row lies between this sequence and the first of {@code rows}
 */
public record ChangeBatch(Subscription subscription, long previousSequence, List<ChangeRow> rows) {}

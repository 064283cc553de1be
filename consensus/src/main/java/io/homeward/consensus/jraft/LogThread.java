package io.homeward.consensus.jraft;

import io.homeward.common.Scheduler;
import java.util.function.BooleanSupplier;

/**
 * The event loop that writes a host's log, and so blocks on its disk. It must also serve the
 * connections of {@link io.homeward.rpc.TrafficClass#LOG_ENTRIES}.
 *
 * @param isUsedByPeers whether every node accepts such connections
 */
public record LogThread(Scheduler scheduler, BooleanSupplier isUsedByPeers) {}

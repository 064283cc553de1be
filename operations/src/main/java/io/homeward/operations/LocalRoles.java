package io.homeward.operations;

import io.homeward.cluster.view.DiskUsage;
import io.homeward.protocol.operations.MasterKeyState;
import io.homeward.shard.client.witness.LossDetector;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * What this node's roles report. Any thread may call them, except {@code lossDetector}, which
 * belongs to the admin API's scheduler. Readiness is for the named home region, for every one with
 * "*", or for any with "".
 */
public record LocalRoles(
    Supplier<DiskUsage> diskUsage,
    Predicate<String> isReadyForUploads,
    Predicate<String> isReadyForReads,
    LossDetector lossDetector,
    Supplier<CompletableFuture<MasterKeyState>> masterKeys,
    Runnable clearMemoryCaches,
    Supplier<String> clockFault,
    List<Integer> importedNodeIds) {}

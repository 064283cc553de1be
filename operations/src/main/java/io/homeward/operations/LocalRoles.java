package io.homeward.operations;

import io.homeward.cluster.DiskUsage;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** What this node's roles report. Any thread may call the suppliers. */
public record LocalRoles(
    Supplier<DiskUsage> diskUsage,
    BooleanSupplier isReadyForUploads,
    BooleanSupplier isReadyForReads) {}

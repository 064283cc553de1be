package io.homeward.rpc.detour;

import io.homeward.common.Scheduler;
import io.homeward.rpc.PeerDirectory;
import io.homeward.rpc.RpcClient;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * What the {@link PathSelector}s of one node share.
 *
 * @param isEnabled whether the node may take detours
 * @param getClient returns a client on {@code scheduler} whose calls all take the given path
 * @param onRouteChange runs on {@code scheduler}
 */
public record DetourContext(
    int nodeId,
    String region,
    PeerDirectory peers,
    BooleanSupplier isEnabled,
    Scheduler scheduler,
    Function<NetworkPath, RpcClient> getClient,
    Runnable onRouteChange,
    MeterRegistry meters) {}

package io.homeward.cluster;

import io.homeward.rpc.auth.NodeSigner;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * What a {@link ClusterNode} needs from its process.
 *
 * @param homePeerIds the configured peers in the first home. They are trusted with the map while
 *     this node's map predates them, in case none of its index nodes is left.
 * @param raiseFormatVersion durably makes releases below a feature version refuse this node's data
 * @param onFatalError ends the process
 */
public record NodeEnvironment(
    NodeSigner signer,
    Set<Integer> homePeerIds,
    IntConsumer raiseFormatVersion,
    Consumer<Throwable> onFatalError) {}

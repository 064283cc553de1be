package io.homeward.gateway.read;

import io.homeward.common.load.FlowId;
import io.homeward.gateway.common.AsyncLoops;
import io.homeward.gateway.common.Failures;
import io.homeward.gateway.encryption.KeystreamCursor;
import io.homeward.protocol.gateway.SourceBytes;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.storage.ExtentReader;
import io.homeward.storage.ExtentStream;
import io.netty.buffer.ByteBuf;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Reads fragments, and asks the index for the location of an extent that has moved. */
public record SourceReader(ExtentReader reader, ExtentCatalogClient catalog) {
  public ExtentStream openStream(
      List<Fragment> fragments, List<ExtentLocation> knownLocations, FlowId flowId) {
    return reader.openStream(fragments, knownLocations, this::resolveLocation, flowId);
  }

  /** Reads {@code fragments}, which are part of those of {@code lookup}. */
  ExtentStream openStream(List<Fragment> fragments, LookupResult lookup, FlowId flowId) {
    return reader.openStream(
        fragments,
        lookup.getLocationsList(),
        this::resolveLocation,
        flowId,
        lookup.getPushesList());
  }

  /** See {@link ExtentReader#openBackgroundStream}. */
  public ExtentStream openBackgroundStream(
      List<Fragment> fragments, List<ExtentLocation> knownLocations) {
    return reader.openBackgroundStream(fragments, knownLocations, this::resolveLocation);
  }

  /** Passes all bytes of {@code fragments} to {@code consumer}, which does not own them. */
  public CompletableFuture<Void> consumeBytes(
      List<Fragment> fragments, List<ExtentLocation> knownLocations, Consumer<ByteBuf> consumer) {
    return consumeBytes(fragments, knownLocations, consumer, () -> true);
  }

  private CompletableFuture<Void> consumeBytes(
      List<Fragment> fragments,
      List<ExtentLocation> knownLocations,
      Consumer<ByteBuf> consumer,
      BooleanSupplier isAwaited) {
    ExtentStream stream = openStream(fragments, knownLocations, FlowId.INTERNAL);
    return AsyncLoops.repeatWhile(
            stream::hasNext,
            () ->
                stream
                    .readNext()
                    .thenAccept(
                        bytes -> {
                          consumer.accept(bytes);
                          bytes.release();
                          if (!isAwaited.getAsBoolean()) {
                            throw Failures.createUnavailable("The caller has timed out.");
                          }
                        }))
        .whenComplete((_, _) -> stream.close());
  }

  /**
   * Passes the plaintext of {@code source} to {@code consumer}, which does not own it. Fails once
   * {@code isAwaited} no longer holds.
   */
  public CompletableFuture<Void> consumePlaintext(
      SourceBytes source, Consumer<ByteBuf> consumer, BooleanSupplier isAwaited) {
    var keystreams = new KeystreamCursor(source.getSourceKeystreamsList());
    return consumeBytes(
        source.getFragmentsList(),
        source.getLocationsList(),
        bytes -> {
          ByteBuf plaintext = keystreams.decryptBytes(bytes.retain());
          consumer.accept(plaintext);
          plaintext.release();
        },
        isAwaited);
  }

  /** Returns the locations that {@code lookup} lacks for its fragments. */
  CompletableFuture<List<ExtentLocation>> findMissingLocations(LookupResult lookup) {
    Set<Long> extentIds = new LinkedHashSet<>();
    lookup.getFragmentsList().forEach(fragment -> extentIds.add(fragment.getExtentId()));
    lookup.getLocationsList().forEach(location -> extentIds.remove(location.getExtentId()));
    return catalog.locateForRead(extentIds);
  }

  /** An extent vanishes only after its objects were replaced, which is never a 404 for a reader. */
  private CompletableFuture<ExtentLocation> resolveLocation(long extentId) {
    return catalog
        .locateForRead(List.of(extentId))
        .thenApply(
            locations -> {
              if (locations.isEmpty()) {
                throw Failures.createObjectChanged();
              }
              return locations.getFirst();
            });
  }
}

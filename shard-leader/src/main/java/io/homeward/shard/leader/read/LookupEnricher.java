package io.homeward.shard.leader.read;

import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.rpc.Envelope;
import io.homeward.storage.Placements;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Adds extent locations and the first bytes to a lookup's result, which saves a distant reader two
 * round trips, and starts the push of the rest. All are optional, so a slow catalog shard or disk
 * delays the reply only briefly.
 */
final class LookupEnricher {

  private static final int MAX_INLINE_BYTES = 1 << 20;

  /** The last of these requests makes its region cache the bytes. */
  private static final int MAX_INLINED_REQUEST_COUNT = 2;

  private static final Duration TIMEOUT = Duration.ofMillis(200);

  private final ReadLoops.LookupLoop loop;
  private final InlineHistory history;
  private final PushCoordinator pushes;
  private final String homeRegion;
  private final LookupRequest request;
  private final LookupResult.Builder result;
  private final CompletableFuture<Envelope<LookupResult>> reply = new CompletableFuture<>();

  LookupEnricher(
      ReadLoops.LookupLoop loop,
      InlineHistory history,
      PushCoordinator pushes,
      String homeRegion,
      LookupRequest request,
      LookupResult result) {
    this.loop = loop;
    this.history = history;
    this.pushes = pushes;
    this.homeRegion = homeRegion;
    this.request = request;
    this.result = result.toBuilder();
  }

  /** Any thread may call it. Only a reply with bytes needs the loop. */
  CompletableFuture<Envelope<LookupResult>> start(List<ExtentLocation> locations) {
    List<Fragment> fragments = addLocations(locations);
    if (fragments.isEmpty()) {
      replyWithoutBytes();
      return reply;
    }
    return Futures.startOn(
        loop.router().getScheduler(),
        () ->
            limitWait(
                CompletableFuture.completedFuture(fragments)
                    .thenCompose(selected -> addBytes(selected, locations))));
  }

  /** Call it on the loop's scheduler, on which {@code search} must complete too. */
  CompletableFuture<Envelope<LookupResult>> startAfter(
      CompletableFuture<List<ExtentLocation>> search) {
    return limitWait(search.thenCompose(locations -> addBytes(addLocations(locations), locations)));
  }

  private CompletableFuture<Envelope<LookupResult>> limitWait(CompletableFuture<Void> work) {
    Cancellable timer = loop.router().getScheduler().schedule(TIMEOUT, this::replyWithoutBytes);
    work.whenComplete(
        (_, _) -> {
          timer.cancel();
          replyWithoutBytes();
        });
    return reply;
  }

  /** Returns the fragments whose bytes the reply should carry. */
  private List<Fragment> addLocations(List<ExtentLocation> locations) {
    result.addAllLocations(locations);
    List<Fragment> fragments = selectInlineFragments(locations);
    if (reply.isDone()) {
      return List.of();
    }
    startPushes(fragments.stream().mapToLong(Fragment::getLength).sum());
    return fragments.isEmpty() || countRequest(fragments.getFirst()) > MAX_INLINED_REQUEST_COUNT
        ? List.of()
        : fragments;
  }

  private void startPushes(long inlineLength) {
    String region = request.getReaderRegion();
    if (!region.isEmpty()
        && !region.equals(homeRegion)
        && inlineLength < result.getRange().getLength()) {
      result.addAllPushes(pushes.startPushes(request, result, inlineLength));
    }
  }

  private CompletableFuture<Void> addBytes(
      List<Fragment> fragments, List<ExtentLocation> locations) {
    if (fragments.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return loop.firstBytesReader()
        .readFirstBytes(fragments, locations)
        .thenAccept(
            bytes -> {
              if (!reply.complete(new Envelope<>(result.build(), bytes))) {
                bytes.release();
              }
            });
  }

  /** Returns the number of the reader's region's requests, and marks a repeated one's result. */
  private long countRequest(Fragment fragment) {
    String region = request.getReaderRegion();
    long requestCount = region.isEmpty() ? 1 : history.countRequest(region, fragment);
    result.setIsPopular(requestCount >= MAX_INLINED_REQUEST_COUNT);
    return requestCount;
  }

  private List<Fragment> selectInlineFragments(List<ExtentLocation> locations) {
    if (request.getCachedVersion() == result.getInfo().getVersion()) {
      return List.of();
    }
    long remainingBytes = Math.min(request.getMaxInlineBytes(), MAX_INLINE_BYTES);
    if (request.hasMaxPartialInlineBytes() && result.getRange().getLength() > remainingBytes) {
      remainingBytes = Math.min(remainingBytes, request.getMaxPartialInlineBytes());
    }
    List<Fragment> selected = new ArrayList<>();
    for (Fragment fragment : result.getFragmentsList()) {
      if (remainingBytes <= 0 || !isNearestAtHome(fragment, locations)) {
        break;
      }
      selected.add(
          fragment.toBuilder().setLength(Math.min(fragment.getLength(), remainingBytes)).build());
      remainingBytes -= fragment.getLength();
    }
    return selected;
  }

  private boolean isNearestAtHome(Fragment fragment, List<ExtentLocation> locations) {
    return locations.stream()
        .anyMatch(
            location ->
                location.getExtentId() == fragment.getExtentId()
                    && !location.getRegion().equals(request.getReaderRegion())
                    && Placements.preferHomePrefix(location, Placements.getFragmentEnd(fragment))
                        .getRegion()
                        .equals(homeRegion));
  }

  private void replyWithoutBytes() {
    if (!reply.isDone()) {
      reply.complete(Envelope.of(result.build()));
    }
  }
}

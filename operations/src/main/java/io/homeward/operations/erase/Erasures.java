package io.homeward.operations.erase;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.homeward.operations.OperationsContext;
import io.homeward.operations.api.AdminException;
import io.homeward.operations.api.Erasure;
import java.time.Duration;

/**
 * The erasures that this index node coordinates. None is durable: a node that does not know an id
 * starts again, which covers at least as much.
 */
public final class Erasures {
  private static final int MAX_RUNNING_COUNT = 16;
  private static final int MAX_ID_LENGTH = 64;

  private final OperationsContext context;
  private final Cache<String, ErasureRun> runsById =
      CacheBuilder.newBuilder().maximumSize(1000).expireAfterAccess(Duration.ofHours(1)).build();

  public Erasures(OperationsContext context) {
    this.context = context;
  }

  public synchronized Erasure startOrDescribe(Erasure.Request request) {
    String id = request.id();
    if (id == null || id.isEmpty() || id.length() > MAX_ID_LENGTH) {
      throw new AdminException(
          AdminException.BAD_REQUEST, "id must have 1 to %d characters".formatted(MAX_ID_LENGTH));
    }
    ErasureRun run = runsById.getIfPresent(id);
    if (run == null) {
      if (runsById.asMap().values().stream().filter(ErasureRun::isRunning).count()
          >= MAX_RUNNING_COUNT) {
        throw new AdminException(
            AdminException.UNAVAILABLE,
            "%d erasures are already running".formatted(MAX_RUNNING_COUNT));
      }
      run = new ErasureRun(context.rpc(), context.router(), id);
      runsById.put(id, run);
      var _ = run.eraseAll();
    }
    return run.getProgress();
  }
}

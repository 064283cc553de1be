package io.homeward.server.log;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import io.homeward.common.MemoryExhaustion;
import org.jspecify.annotations.Nullable;
import org.slf4j.Marker;

/**
 * Inspects every logged failure, at any level, because libraries catch errors and only log them.
 */
final class MemoryExhaustionFilter extends TurboFilter {
  @Override
  public FilterReply decide(
      Marker marker,
      Logger logger,
      Level level,
      String format,
      Object @Nullable [] parameters,
      @Nullable Throwable failure) {
    MemoryExhaustion.inspectFailure(failure);
    if (parameters != null
        && parameters.length > 0
        && parameters[parameters.length - 1] instanceof Throwable last) {
      MemoryExhaustion.inspectFailure(last);
    }
    return FilterReply.NEUTRAL;
  }
}

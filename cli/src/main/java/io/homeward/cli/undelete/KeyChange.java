package io.homeward.cli.undelete;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A key that was written or deleted after a point in time.
 *
 * @param target the object that was current at that time, or null if there was none or it is
 *     destroyed
 * @param isTargetDestroyed whether the version or marker that was the newest at that time is gone
 * @param markerIds the delete markers whose removal makes {@code target} current, newest first.
 *     Empty if it must be copied.
 */
record KeyChange(
    ListedVersion newest,
    @Nullable ListedVersion target,
    boolean isTargetDestroyed,
    List<String> markerIds) {}

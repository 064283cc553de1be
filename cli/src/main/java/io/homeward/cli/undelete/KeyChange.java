package io.homeward.cli.undelete;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A key that was written or deleted after a point in time.
 *
 * @param target the object that was current at that time, or null if there was none
 * @param markerIds the delete markers whose removal makes {@code target} current, newest first.
 *     Empty if it must be copied.
 */
record KeyChange(ListedVersion newest, @Nullable ListedVersion target, List<String> markerIds) {}

package io.homeward.s3.auth;

import com.google.common.base.CaseFormat;
import io.homeward.protocol.cluster.Action;

/** The names of actions in commands and messages. */
public final class ActionNames {
  private ActionNames() {}

  /** Returns a name such as "delete-version". */
  public static String formatAction(Action action) {
    return CaseFormat.UPPER_UNDERSCORE.to(
        CaseFormat.LOWER_HYPHEN, action.name().substring("ACTION_".length()));
  }
}

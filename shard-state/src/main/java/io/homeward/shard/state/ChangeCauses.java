package io.homeward.shard.state;

import io.homeward.protocol.index.ChangeCause;
import io.homeward.protocol.index.Write;

/** Names the cause of the changes that a client's write makes. */
final class ChangeCauses {
  private ChangeCauses() {}

  static ChangeCause getCause(Write write) {
    if (write.getRequester().hasCause()) {
      return write.getRequester().getCause();
    }
    return switch (write.getMutationCase()) {
      case PUT_OBJECT -> ChangeCause.CHANGE_CAUSE_PUT;
      case PUT_TAGS ->
          write.getPutTags().getTagsCount() == 0
              ? ChangeCause.CHANGE_CAUSE_DELETE_TAGS
              : ChangeCause.CHANGE_CAUSE_PUT_TAGS;
      case COMPLETE_UPLOAD -> ChangeCause.CHANGE_CAUSE_COMPLETE_UPLOAD;
      case DELETE_OBJECTS -> ChangeCause.CHANGE_CAUSE_DELETE;
      case CREATE_UPLOAD, PUT_PART, ABORT_UPLOAD, IS_NOT_DURABLE, MUTATION_NOT_SET ->
          ChangeCause.CHANGE_CAUSE_INTERNAL;
    };
  }
}

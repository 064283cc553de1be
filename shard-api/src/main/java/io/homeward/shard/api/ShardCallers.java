package io.homeward.shard.api;

import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.rpc.auth.Caller;
import io.homeward.rpc.auth.Callers;

/**
 * Who may send each kind of shard request. Every member may read all but secrets, since each
 * answers the admin API's queries. The switches have no default, so a new kind does not compile
 * without a rule.
 */
final class ShardCallers {
  private ShardCallers() {}

  static boolean permitsCall(Caller caller, ShardRequest request) {
    Callers callers =
        switch (request.getKindCase()) {
          case COMMAND -> getCallers(request.getCommand());
          case QUERY -> getCallers(request.getQuery());
          case KIND_NOT_SET -> Callers.INDEX_NODES;
        };
    return callers.includes(caller);
  }

  private static Callers getCallers(Command command) {
    return switch (command.getKindCase()) {
      case WRITE, CLOSE_BUCKET, REOPEN_BUCKET -> Callers.GATEWAYS;
      case START_RESUME, MINIMUM_SESSION_EPOCH, FINISH_RESUME, PURGE_OBJECTS -> Callers.INDEX_NODES;
      case MINIMUM_MAP_VERSION, SET_BUCKET_SETTINGS -> Callers.GATEWAYS;
      case CHANGE_LOG, HASH_COMPLETION_NUMBER -> Callers.INDEX_NODES;
      case STANDBY -> Callers.INDEX_NODES;
      case COUNT_USAGE_ROWS, EXPIRE_OBJECTS, ERASE_COMPLETION_RESULTS -> Callers.INDEX_NODES;
      case CATALOG, FENCE_SESSION_ID, TRIM_RELEASES, EXPIRE_UPLOAD_NUMBER, KIND_NOT_SET ->
          Callers.INDEX_NODES;
    };
  }

  private static Callers getCallers(Query query) {
    return switch (query.getKindCase()) {
      case CATALOG -> getCallers(query.getCatalog());
      case LOOKUP -> query.getLookup().getIncludesSecrets() ? Callers.GATEWAYS : Callers.MEMBERS;
      case OWNED_RANGES, FIND_KEYS, DANGLING_KEYS_CURSOR, USAGE -> Callers.MEMBERS;
      case ERASURE -> Callers.INDEX_NODES;
      case SUBSCRIPTIONS -> Callers.MEMBERS;
      case STANDBY ->
          query.getStandby().hasExportVersions() ? Callers.INDEX_NODES : Callers.MEMBERS;
      case LIST, LIST_PARTS, EMPTY_BUCKET_ID -> Callers.GATEWAYS;
      case SCAN, RESUME_STATE, KIND_NOT_SET -> Callers.INDEX_NODES;
    };
  }

  private static Callers getCallers(CatalogRequest request) {
    return switch (request.getRequestCase()) {
      case ERASE_PLAINTEXT -> Callers.INDEX_NODES;
      case REPORT_OPEN_EXTENTS, RETAIN_RANGES -> Callers.GATEWAYS;
      case ADVANCE_STREAM, OFFER_PLACEMENT, ADOPT_REPLICA, REPORT_TAILS -> Callers.STORAGE_NODES;
      case OPEN_SESSION, RENEW_SESSION_ID, CLOSE_SESSION_ID -> Callers.GATEWAYS;
      case REGISTER_EXTENTS, UPDATE_EXTENTS, RELEASE_RANGES, CHECK_REDUNDANCY -> Callers.GATEWAYS;
      case ACQUIRE_TASK, RENEW_LEASES, COMPLETE_TASK, ABANDON_TASK -> Callers.STORAGE_NODES;
      case LOCATE_EXTENTS, REPORT_DAMAGE, LIST_REFERENCES, LIST_EXTENTS, GET_STATISTICS ->
          Callers.MEMBERS;
      // Releases before feature version 5 answer only index nodes.
      case FIND_DEAD_FRAGMENTS -> Callers.MEMBERS;
      case REBALANCE, REQUEST_NOT_SET -> Callers.INDEX_NODES;
    };
  }
}

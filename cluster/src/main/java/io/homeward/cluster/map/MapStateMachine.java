package io.homeward.cluster.map;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.homeward.consensus.EntryContext;
import io.homeward.consensus.StateMachine;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.LeaderTime;
import io.homeward.protocol.cluster.MapReplacement;
import io.homeward.protocol.cluster.MapResume;
import io.homeward.protocol.consensus.ResumeMark;

/** A register with one row, the map. A command's result is the map after it. */
final class MapStateMachine implements StateMachine<MapReplacement, ClusterMap> {
  private static final byte[] MAP_KEY = {1};

  private final MapCopy copy;
  private ClusterMap map = ClusterMap.getDefaultInstance();

  MapStateMachine(MapCopy copy) {
    this.copy = copy;
  }

  /** Returns version 0 until the first leader has logged the founding map. */
  ClusterMap getMap() {
    return map;
  }

  @Override
  public Parser<MapReplacement> getCommandParser() {
    return MapReplacement.parser();
  }

  @Override
  public ClusterMap applyCommand(
      KeyValueBatch batch, EntryContext context, MapReplacement command) {
    if (command.getMap().getVersion() > map.getVersion()
        && (!command.hasExpectedVersion() || command.getExpectedVersion() == map.getVersion())
        && (!command.hasDeadline() || isInTime(context, command.getDeadline()))) {
      map = command.getMap();
      batch.put(MAP_KEY, map.toByteArray());
    }
    return map;
  }

  private static boolean isInTime(EntryContext context, LeaderTime deadline) {
    return context.term() == deadline.getTerm() && context.stampMillis() <= deadline.getMillis();
  }

  @Override
  public void reloadState(KeyValueReader store) {
    byte[] row = store.get(MAP_KEY);
    try {
      map = row == null ? ClusterMap.getDefaultInstance() : ClusterMap.parseFrom(row);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("The stored cluster map is corrupt", e);
    }
    copy.installMap(map);
  }

  @Override
  public ResumeMark getLastResume() {
    if (map.getResumesCount() == 0) {
      return ResumeMark.getDefaultInstance();
    }
    MapResume last = map.getResumesList().getLast();
    return ResumeMark.newBuilder().setTerm(last.getTerm()).setId(last.getFirstVersion()).build();
  }

  @Override
  public void onApplied(KeyValueReader store) {
    copy.installMap(map);
  }
}

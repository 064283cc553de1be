package io.homeward.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.StringValue;
import io.homeward.consensus.EntryContext;
import io.homeward.consensus.StateMachine;
import io.homeward.consensus.Terms;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueCursor;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.consensus.ResumeMark;
import java.util.ArrayList;
import java.util.List;

/** Appends each command to a list, so that a lost, repeated or reordered command is visible. */
final class ListStateMachine implements StateMachine<StringValue, EntryContext> {
  /** The one command that overwrites a row. */
  static final String REPLACE_LAST_VALUE = "replace";

  /** Commands that start with it are said to change many rows. */
  static final String COSTLY_PREFIX = "costly";

  private static final byte[] LENGTH_KEY = {(byte) 0x80};
  private static final byte[] RESUME_KEY = {(byte) 0x81};

  private ResumeMark lastResume = ResumeMark.getDefaultInstance();

  static List<String> listValues(KeyValueReader rows) {
    List<String> values = new ArrayList<>();
    try (KeyValueCursor cursor = rows.openCursor(new byte[0], LENGTH_KEY)) {
      for (; cursor.isValid(); cursor.next()) {
        values.add(new String(cursor.getValue(), UTF_8));
      }
    }
    return values;
  }

  @Override
  public Parser<StringValue> getCommandParser() {
    return StringValue.parser();
  }

  @Override
  public EntryContext applyCommand(KeyValueBatch batch, EntryContext context, StringValue command) {
    byte[] encodedLength = batch.get(LENGTH_KEY);
    long length = encodedLength == null ? 0 : Longs.fromByteArray(encodedLength);
    if (command.getValue().equals(REPLACE_LAST_VALUE)) {
      length--;
    }
    batch.put(Longs.toByteArray(length), command.getValue().getBytes(UTF_8));
    batch.put(LENGTH_KEY, Longs.toByteArray(length + 1));
    if (Terms.getResumeNumber(context.term()) != Terms.getResumeNumber(lastResume.getTerm())) {
      lastResume =
          ResumeMark.newBuilder()
              .setTerm(context.term())
              .setIndex(context.index())
              .setId(31 * lastResume.getId() + context.epochMillis())
              .build();
      batch.put(RESUME_KEY, lastResume.toByteArray());
    }
    return context;
  }

  @Override
  public long estimateRowCount(KeyValueReader store, StringValue command) {
    return command.getValue().startsWith(COSTLY_PREFIX) ? 12_800 : 0;
  }

  @Override
  public void reloadState(KeyValueReader store) {
    byte[] row = store.get(RESUME_KEY);
    try {
      lastResume = row == null ? ResumeMark.getDefaultInstance() : ResumeMark.parseFrom(row);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public ResumeMark getLastResume() {
    return lastResume;
  }
}

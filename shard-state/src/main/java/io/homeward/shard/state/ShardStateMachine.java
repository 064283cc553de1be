package io.homeward.shard.state;

import com.google.protobuf.Parser;
import io.homeward.cluster.view.Standbys;
import io.homeward.consensus.EntryContext;
import io.homeward.consensus.StateMachine;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.consensus.LogPosition;
import io.homeward.protocol.consensus.ResumeMark;
import io.homeward.protocol.index.ChangeCause;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.ResultRow;
import io.homeward.protocol.index.SetBucketSettings;
import io.homeward.protocol.index.StandbyCommand;
import io.homeward.protocol.index.UploadRow;
import io.homeward.protocol.index.Write;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.state.catalog.ExtentCatalog;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One index shard's rows as a function of its log. */
public final class ShardStateMachine implements StateMachine<Command, CommandResult> {
  private final NumberAllocator numbers = new NumberAllocator();
  private final ModificationDates dates = new ModificationDates();
  private final Fences fences = new Fences();
  private final Resumes resumes = new Resumes();
  private final WriteResults results = new WriteResults();
  private final BucketSettingsTable settings = new BucketSettingsTable();
  private final UsageCounters usage = new UsageCounters();
  private final ExtentCatalog catalog;
  private final ChangeLog changeLog;
  private final ObjectTable objects;
  private final UploadTable uploads;
  private final StandbyVersions standbyVersions;
  private final VersionImports imports;
  private final StandbyStreams standbyStreams;
  private final Expiries expiries;
  private final WriteListener writeListener;
  private @Nullable EntryContext lastEntry;

  public ShardStateMachine(ExtentCatalog catalog, IntConsumer onReleaseQueued) {
    this(catalog, onReleaseQueued, _ -> {}, WriteListener.NONE);
  }

  /**
   * All listeners run before the command's rows can be read.
   *
   * @param onReleaseQueued receives the id of the catalog shard for which a release waits
   * @param onSubscriptionChanged receives each subscription whose queue or state has changed
   */
  public ShardStateMachine(
      ExtentCatalog catalog,
      IntConsumer onReleaseQueued,
      Consumer<SubscriptionId> onSubscriptionChanged,
      WriteListener writeListener) {
    this.writeListener = writeListener;
    this.catalog = catalog;
    var ownership = new RangeOwnership(numbers, onReleaseQueued);
    changeLog =
        new ChangeLog(
            numbers,
            settings,
            new HeldReleases(numbers, ownership),
            () -> findLastCommit().orElseThrow(),
            onSubscriptionChanged);
    objects = new ObjectTable(numbers, ownership, dates, settings, usage, changeLog);
    standbyVersions = new StandbyVersions(numbers, ownership, objects.getChanges());
    imports = new VersionImports(standbyVersions, ownership);
    standbyStreams = new StandbyStreams(standbyVersions, imports);
    uploads = new UploadTable(numbers, ownership, objects);
    expiries = new Expiries(fences, settings, objects, uploads);
  }

  @Override
  public Parser<Command> getCommandParser() {
    return Command.parser();
  }

  @Override
  public long estimateRowCount(KeyValueReader store, Command command) {
    return new CommandCosts(store, changeLog::countSubscribers).estimateRowCount(command);
  }

  @Override
  public void reloadState(KeyValueReader store) {
    fences.reloadState(store);
    numbers.reloadState(store);
    dates.reloadState(store);
    resumes.reloadState(store);
    results.clearCache();
    settings.clearCache();
    usage.reloadState(store);
    changeLog.reloadState(store);
    lastEntry = null;
    writeListener.handleReload();
  }

  /** Returns whether the bucket is open, and its standby may take over without this shard. */
  public boolean needsLease(long bucketId) {
    return fences.needsLease(bucketId);
  }

  /** Returns the entry of the last command since the state was loaded. */
  public Optional<LogPosition> findLastCommit() {
    return Optional.ofNullable(lastEntry)
        .map(
            entry ->
                LogPosition.newBuilder()
                    .setTerm(entry.term())
                    .setIndex(entry.index())
                    .setResumeId(getLastResume().getId())
                    .build());
  }

  @Override
  public ResumeMark getLastResume() {
    return resumes.getLastMark();
  }

  /** Returns whether the log lacks {@code commit}, although no forced resume has followed it. */
  public boolean isLostWithoutConsent(LogPosition commit) {
    return resumes.isLostWithoutConsent(commit);
  }

  /** Like {@link #isLostWithoutConsent}, for a replica that may lag behind the log. */
  public boolean excludesCommit(LogPosition commit) {
    return resumes.excludesCommit(commit);
  }

  @Override
  public CommandResult applyCommand(KeyValueBatch batch, EntryContext context, Command command) {
    fences.createHeaderIfAbsent(batch);
    numbers.observeEntry(context);
    lastEntry = context;
    switch (command.getKindCase()) {
      case WRITE -> {
        writeListener.handleWrite(context.term(), command.getWrite());
        return applyWriteOnce(batch, context, command.getWrite(), command.getIsNewKey());
      }
      case CATALOG -> {
        return CommandResult.newBuilder()
            .setCatalog(catalog.apply(batch, context, command.getCatalog()))
            .build();
      }
      case FENCE_SESSION_ID -> {
        fences.fenceSession(batch, command.getFenceSessionId());
        return CommandResult.newBuilder()
            .setMayHaveLostCommits(
                fences.mayHaveLostCommits(command.getFenceSessionId(), context.term()))
            .build();
      }
      case CLOSE_BUCKET -> {
        fences.setBucketClosed(batch, command.getCloseBucket(), true);
        long bucketId = command.getCloseBucket().getBucketId();
        Expiries.deleteProgress(batch, bucketId);
        return CommandResult.newBuilder()
            .setModifiedMillis(ModificationDates.readBucketMillis(batch, bucketId))
            .build();
      }
      case REOPEN_BUCKET -> fences.setBucketClosed(batch, command.getReopenBucket(), false);
      case MINIMUM_MAP_VERSION ->
          fences.raiseMinimumMapVersion(
              batch, command.getMinimumMapVersion(), command.getRecentRevocations());
      case START_RESUME -> {
        if (fences.startResume(batch, context.term())) {
          numbers.skipNumbers(batch, command.getStartResume());
          catalog.skipIds(batch, context, command.getStartResume());
          if (command.hasResumedAfterIndex()) {
            resumes.recordResume(
                batch, context, command.getStartResume(), command.getResumedAfterIndex());
          }
        }
      }
      case MINIMUM_SESSION_EPOCH -> {
        fences.fenceSessionsBelow(batch, command.getMinimumSessionEpoch());
        catalog.expireSessionsBelow(batch, context, command.getMinimumSessionEpoch());
      }
      case FINISH_RESUME -> {
        numbers.skipTo(batch, command.getMinimumNumber());
        fences.finishResume(batch);
      }
      case TRIM_RELEASES -> RangeOwnership.trimReleases(batch, command.getTrimReleases());
      case EXPIRE_UPLOAD_NUMBER -> uploads.deleteUpload(batch, command.getExpireUploadNumber());
      case HASH_COMPLETION_NUMBER ->
          hashCompletion(batch, context.epochMillis(), command.getHashCompletionNumber());
      case ERASE_COMPLETION_RESULTS -> WriteResults.eraseCompletions(batch);
      case PURGE_OBJECTS -> {
        if (fences.isBucketClosed(command.getPurgeObjects().getBucketId())) {
          objects.purgeObjects(batch, context.epochMillis(), command.getPurgeObjects());
        }
      }
      case SET_BUCKET_SETTINGS -> applySettings(batch, command.getSetBucketSettings());
      case CHANGE_LOG -> {
        return changeLog.applyCommand(batch, context.epochMillis(), command.getChangeLog());
      }
      case STANDBY -> {
        if (command.getStandby().hasObsoleteTombstones()) {
          DeletionTombstones.deleteRows(batch, command.getStandby().getObsoleteTombstones());
          return CommandResult.getDefaultInstance();
        }
        return command.getStandby().hasRecovery()
            ? recoverVersions(batch, context.epochMillis(), command.getStandby())
            : applyToStandby(batch, context.epochMillis(), command.getStandby());
      }
      case COUNT_USAGE_ROWS -> usage.countRows(batch, command.getCountUsageRows());
      case EXPIRE_OBJECTS -> {
        return expiries.expireObjects(batch, context.epochMillis(), command.getExpireObjects());
      }
      case KIND_NOT_SET ->
          throw new IllegalStateException(
              "The command at index=" + context.index() + " needs a newer release");
    }
    return CommandResult.getDefaultInstance();
  }

  private void hashCompletion(KeyValueBatch batch, long nowMillis, long uploadNumber) {
    UploadRow upload = UploadTable.findUpload(batch, uploadNumber);
    if (upload != null
        && UploadTable.lacksCompletionHash(upload)
        && !fences.isBucketFenced(upload.getBucketId())) {
      uploads.addCompletionHash(batch, new WriteTime(nowMillis, /* tracksDates= */ true), upload);
    }
  }

  private void applySettings(KeyValueBatch batch, SetBucketSettings command) {
    long bucketId = command.getBucketId();
    BucketSettings previous = settings.getSettings(batch, bucketId);
    BucketSettings next = MissedFailovers.recordAttempt(batch, previous, command.getSettings());
    if (next.getGeneration() <= previous.getGeneration()) {
      return;
    }
    boolean hadMissedFailover = MissedFailovers.isMarked(batch, bucketId);
    boolean isUnconfirmed =
        MissedFailovers.followSettings(batch, bucketId, previous, next) && !next.getIsStandby();
    // The backfill of an incomplete primary would make the standby destroy its other versions.
    settings.putSettings(
        batch,
        bucketId,
        isUnconfirmed ? Standbys.removeSubscriber(next.toBuilder()).build() : next);
    numbers.skipTo(batch, next.getMinimumNumber());
    fences.followSettings(batch, bucketId, next, isUnconfirmed);
    if ((previous.getIsStandby() || hadMissedFailover) && !next.getIsStandby() && !isUnconfirmed) {
      StandbyStreams.deleteRow(batch, bucketId);
    }
    changeLog.followSettings(batch, bucketId, previous);
  }

  /** A batch may precede the map's news of a failover, or follow the standby's promotion. */
  private CommandResult applyToStandby(
      KeyValueBatch batch, long nowMillis, StandbyCommand command) {
    long bucketId = command.getBucketId();
    applySettings(
        batch,
        SetBucketSettings.newBuilder()
            .setBucketId(bucketId)
            .setSettings(command.getBatch().getSettings())
            .build());
    return fences.isBucketClosed(bucketId) || !settings.getSettings(batch, bucketId).getIsStandby()
        ? createRefusal(
            new IndexException(
                IndexStatus.INDEX_STATUS_BUCKET_CLOSED, "The standby is removed or promoted"))
        : standbyStreams.applyCommand(batch, nowMillis, command);
  }

  private CommandResult recoverVersions(
      KeyValueBatch batch, long nowMillis, StandbyCommand command) {
    long bucketId = command.getBucketId();
    if (fences.isBucketFenced(bucketId)
        || !settings.getSettings(batch, bucketId).getStandby().hasAbandonment()) {
      return createRefusal(
          new IndexException(
              IndexStatus.INDEX_STATUS_BUCKET_CLOSED,
              "The bucket has no former primary to recover from"));
    }
    imports.recoverVersions(
        batch,
        new WriteTime(nowMillis, /* tracksDates= */ true),
        bucketId,
        settings.getSettings(batch, bucketId),
        command.getRecovery());
    return CommandResult.getDefaultInstance();
  }

  /** The first copy of a write or of its abort decides the result, and later copies repeat it. */
  private CommandResult applyWriteOnce(
      KeyValueBatch batch, EntryContext context, Write write, boolean isNewKey) {
    ResultRow last = results.findRowNotBefore(batch, write);
    if (last != null) {
      if (WriteResults.compareWrite(write, last.getSessionEpoch(), last.getSequence()) == 0) {
        return WriteResults.readResult(batch, last);
      }
      // This copy has no effect, but an earlier one may have had: its result is overwritten.
      return createRefusal(
          new IndexException(
              IndexStatus.INDEX_STATUS_UNAVAILABLE, "A later write has superseded this one"));
    }
    CommandResult result;
    try {
      result = applyWrite(batch, context, write, isNewKey);
    } catch (IndexException refusal) {
      result = createRefusal(refusal);
    }
    results.putResult(batch, write, result);
    return result;
  }

  private CommandResult applyWrite(
      KeyValueBatch batch, EntryContext context, Write write, boolean isNewKey) {
    fences.checkSession(write.getSessionId());
    // Entries are logged in the order of (term, stamp). So a write that passes this check precedes
    // every write that began after its gateway stopped waiting.
    if (write.getMutationCase() == Write.MutationCase.MUTATION_NOT_SET
        || context.term() != write.getDeadline().getTerm()
        || context.stampMillis() > write.getDeadline().getMillis()) {
      throw new IndexException(
          IndexStatus.INDEX_STATUS_EXPIRED,
          "The write did not reach the index before its deadline");
    }
    long bucketId = write.getBucketId();
    long nowMillis = context.epochMillis();
    var time = new WriteTime(nowMillis, write);
    fences.checkAccess(batch, bucketId, write.getMapVersion(), write.getPrincipalId());
    BucketSettings bucket = settings.getSettings(batch, bucketId);
    if (write.getPutObject().getAwaitedNumber() == 0 || !bucket.getIsStandby()) {
      Fences.checkPrimary(
          fences.isBucketFenced(bucketId), bucket.getFailoverGeneration(), write.getMapVersion());
    }
    WriteSettings.checkKnown(write, bucket);
    return switch (write.getMutationCase()) {
      case PUT_OBJECT ->
          write.getPutObject().getAwaitedNumber() != 0
              ? standbyVersions.storeAwaitedBytes(
                  batch,
                  time.withCause(ChangeCause.CHANGE_CAUSE_INTERNAL),
                  bucketId,
                  write.getPutObject())
              : objects.putObject(batch, time, bucketId, write.getPutObject(), isNewKey);
      case DELETE_OBJECTS -> {
        CommandResult result =
            objects.deleteObjects(batch, time, bucketId, write.getDeleteObjects());
        DeletionTombstones.recordDeletes(batch, bucketId, bucket, write.getDeleteObjects(), result);
        yield result;
      }
      case PUT_TAGS -> objects.putTags(batch, time, bucketId, write.getPutTags());
      case CREATE_UPLOAD ->
          uploads.createUpload(batch, nowMillis, bucketId, write.getCreateUpload());
      case PUT_PART -> uploads.putPart(batch, nowMillis, bucketId, write.getPutPart());
      case COMPLETE_UPLOAD ->
          uploads.completeUpload(batch, time, bucketId, write.getCompleteUpload());
      case ABORT_UPLOAD -> uploads.abortUpload(batch, bucketId, write.getAbortUpload());
      case IS_NOT_DURABLE, MUTATION_NOT_SET ->
          throw new IndexException(
              IndexStatus.INDEX_STATUS_NOT_DURABLE,
              "Some of the uploaded bytes have too few copies until their repair ends");
    };
  }

  private static CommandResult createRefusal(IndexException refusal) {
    return CommandResult.newBuilder()
        .setStatus(refusal.getStatus())
        .setMessage(refusal.getDescription())
        .build();
  }
}

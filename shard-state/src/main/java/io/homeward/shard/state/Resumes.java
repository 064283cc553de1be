package io.homeward.shard.state;

import com.google.common.hash.Hashing;
import io.homeward.consensus.EntryContext;
import io.homeward.consensus.Terms;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.consensus.LogPosition;
import io.homeward.protocol.consensus.ResumeMark;
import io.homeward.protocol.index.ResumeHistory;

/** A shard's latest resumes, which tell whether its log has a commit that a witness has seen. */
final class Resumes {
  private static final byte[] KEY = RowKeys.createKey(RowKeys.RESUME_HISTORY);
  private static final int MAX_RESUME_COUNT = 256;

  private ResumeHistory history = ResumeHistory.getDefaultInstance();

  void reloadState(KeyValueReader store) {
    ResumeHistory stored = Rows.findRow(store, ResumeHistory.parser(), KEY);
    history = stored == null ? ResumeHistory.getDefaultInstance() : stored;
  }

  /** Returns whether {@code commit} follows the last recorded resume, or has survived them all. */
  static boolean mayContainCommit(KeyValueReader store, LogPosition commit) {
    var resumes = new Resumes();
    resumes.reloadState(store);
    return commit.getResumeId() == resumes.getLastMark().getId()
        || resumes.history.getResumesList().stream()
            .anyMatch(
                resume ->
                    resume.getPreviousId() == commit.getResumeId()
                        && commit.getIndex() <= resume.getPreviousLastIndex());
  }

  ResumeMark getLastMark() {
    return history.getResumesCount() == 0
        ? ResumeMark.getDefaultInstance()
        : history.getResumesList().getLast().getMark();
  }

  void recordResume(KeyValueBatch batch, EntryContext entry, long seed, long previousLastIndex) {
    ResumeHistory.Builder changed = history.toBuilder();
    if (changed.getResumesCount() == MAX_RESUME_COUNT) {
      changed.removeResumes(0);
    }
    long id =
        Hashing.farmHashFingerprint64()
            .newHasher()
            .putLong(getLastMark().getId())
            .putLong(seed)
            .hash()
            .asLong();
    changed
        .addResumesBuilder()
        .setMark(
            ResumeMark.newBuilder().setTerm(entry.term()).setIndex(entry.index()).setId(id | 1))
        .setPreviousId(getLastMark().getId())
        .setPreviousLastIndex(previousLastIndex);
    history = changed.build();
    batch.put(KEY, history.toByteArray());
  }

  /** Like {@link #isLostWithoutConsent}, for rows that may lack the log's latest resumes. */
  boolean excludesCommit(LogPosition commit) {
    return Terms.getResumeNumber(commit.getTerm()) <= Terms.getResumeNumber(getLastMark().getTerm())
        && isLostWithoutConsent(commit);
  }

  /** Returns whether the log lacks {@code commit}, although no forced resume has followed it. */
  boolean isLostWithoutConsent(LogPosition commit) {
    ResumeMark last = getLastMark();
    if (commit.getResumeId() == last.getId()
        || Terms.getForcedResumeCount(last.getTerm())
            > Terms.getForcedResumeCount(commit.getTerm())) {
      return false;
    }
    return history.getResumesList().stream()
        .filter(resume -> resume.getPreviousId() == commit.getResumeId())
        .findFirst()
        .map(resume -> commit.getIndex() > resume.getPreviousLastIndex())
        // The commit's own resume is lost, unless it is older than the history.
        .orElseGet(
            () ->
                history.getResumesCount() < MAX_RESUME_COUNT
                    || commit.getTerm() >= history.getResumes(0).getMark().getTerm());
  }
}

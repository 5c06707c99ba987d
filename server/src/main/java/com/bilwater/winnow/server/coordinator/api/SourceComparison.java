package com.bilwater.winnow.server.coordinator.api;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.protocol.message.FileSetDigest;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.SourceIdentity;
import com.bilwater.winnow.protocol.message.TaskMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The result of comparing a job's {@link SourceIdentity} with fresh listings. A source that has
 * lost only some files has changed, because deleting a wrong part is a correction too.
 *
 * @param detail the evidence for {@code CHANGED} and {@code UNKNOWN}
 */
record SourceComparison(Verdict verdict, String detail) {
  enum Verdict {
    UNCHANGED,
    GONE,
    CHANGED,
    UNKNOWN
  }

  /**
   * A worker's reply to {@link TaskMessage.DigestInput}.
   *
   * @param exempt whether the worker's parts need no comparison, because it is down and the input
   *     is sealed with a version, which a new export would change
   * @param partsLost whether a disk change since the job's start explains the worker's missing
   *     parts
   * @param modified whether one of its files has changed since the job started, if that is known
   */
  record WorkerReply(
      String workerId,
      String machineId,
      boolean exempt,
      boolean partsLost,
      boolean modified,
      Message message) {
    LongStream streamPartKeys(boolean distinct) {
      int scope = distinct ? machineId.hashCode() : 0;
      return message instanceof TaskMessage.InputDigest digest
          ? LongStream.of(digest.partKeys()).map(key -> Hashing.hashLong(scope, key))
          : LongStream.empty();
    }
  }

  /**
   * What the options of a job state about one of its inputs.
   *
   * @param distinct whether files are copies of one part only on the workers of one machine
   * @param sealed whether an input version and a shard name one content
   * @param counted whether its record count lets a new job skip a silent worker
   */
  record Declarations(boolean distinct, boolean sealed, boolean counted) {}

  static final SourceComparison UNCHANGED = new SourceComparison(Verdict.UNCHANGED, "");
  static final SourceComparison GONE = new SourceComparison(Verdict.GONE, "");

  /** These depend on the files, which the job's own listing did not refuse. */
  private static final Set<ErrorCode> CONTENT_ERROR_CODES =
      Set.of(
          ErrorCode.INPUT_INCOMPLETE,
          ErrorCode.INPUT_AMBIGUOUS,
          ErrorCode.INPUT_MALFORMED,
          ErrorCode.INPUT_CHANGED,
          ErrorCode.INVALID_PARAMETER);

  static SourceComparison ofChange(String detail) {
    return new SourceComparison(Verdict.CHANGED, detail);
  }

  /** Compares one listing. {@code recorded} is null if an earlier release has accepted the job. */
  static SourceComparison compareFiles(@Nullable FileSetDigest recorded, FileSetDigest current) {
    if (recorded == null) {
      return ofChange("a release before 4.0.0 accepted that job, and recorded no listing");
    }
    if (recorded.matchesFiles(current)) {
      return UNCHANGED;
    }
    if (recorded.fileCount() != current.fileCount()) {
      return ofChange(
          "the file count was %d and is %d".formatted(recorded.fileCount(), current.fileCount()));
    }
    return ofChange(
        recorded.hashSum() == current.hashSum()
            ? "a file has another inode change time, so either its permissions or links were"
                + " changed, or it was rewritten with the same size and modification time"
            : "a file has another name, size, modification time or entity tag");
  }

  static SourceComparison classifyFailure(Reason reason) {
    if (reason.code() == ErrorCode.INPUT_NOT_FOUND) {
      return GONE;
    }
    return new SourceComparison(
        CONTENT_ERROR_CODES.contains(reason.code()) ? Verdict.CHANGED : Verdict.UNKNOWN,
        reason.message());
  }

  /** Compares a worker's reply to {@link TaskMessage.DigestInput}. */
  static SourceComparison compareReply(@Nullable FileSetDigest recorded, Message reply) {
    return switch (reply) {
      case TaskMessage.InputDigest current ->
          current.digest().fileCount() == 0 ? GONE : compareFiles(recorded, current.digest());
      case Message.Failure(Reason reason) -> classifyFailure(reason);
      default -> new SourceComparison(Verdict.UNKNOWN, "it does not answer");
    };
  }

  /** A commit can give the columns of the same data files other names. */
  static SourceComparison compareSharedListing(
      @Nullable SourceIdentity recorded, TaskMessage.InputDigest current) {
    if (recorded == null) {
      return compareReply(null, current);
    }
    FileSetDigest selected = current.selectedDigest();
    if (recorded.selectedDigest() != null && selected != null) {
      return selected.fileCount() == 0 ? GONE : compareFiles(recorded.selectedDigest(), selected);
    }
    SourceComparison files = compareReply(recorded.listings().getFirst().digest(), current);
    if (files.verdict != Verdict.UNCHANGED || recorded.schemaDigest() == current.schemaDigest()) {
      return files;
    }
    return ofChange(
        recorded.schemaDigest() == 0
            ? "a release before 5.0.0 accepted that job, and recorded no schema of the table"
            : "the table has another schema");
  }

  /**
   * Combines the replies of workers none of which could list a shared input. A worker that lacks
   * the mount finds no files either, so the failure of another one outranks its reply.
   *
   * @param localPath whether the files may have been the client's, outside the workers' input roots
   */
  static SourceComparison combineFailures(Collection<Message> replies, boolean localPath) {
    SourceComparison combined = new SourceComparison(Verdict.UNKNOWN, "no worker can list it");
    for (Message reply : replies) {
      if (reply instanceof Message.Failure(Reason reason)) {
        boolean denied = reason.code() == ErrorCode.INPUT_NOT_ALLOWED;
        if (reason.code() == ErrorCode.INPUT_NOT_FOUND || (denied && localPath)) {
          combined = GONE;
        } else if (!denied) {
          return classifyFailure(reason);
        }
      }
    }
    return combined;
  }

  /**
   * Compares the parts on the workers' disks. Those on a lost disk or a removed worker are gone,
   * and any other deleted part is a change. A worker need not answer if a new job could skip it,
   * and the others still have every part. Nor need one that is {@link WorkerReply#exempt}, unless
   * all are.
   *
   * @param replies has every worker that is not removed
   */
  static SourceComparison compareWorkerParts(
      @Nullable SourceIdentity recorded, Declarations declarations, List<WorkerReply> replies) {
    Map<String, FileSetDigest> digestsByHolderId = new HashMap<>();
    if (recorded != null) {
      recorded.listings().forEach(entry -> digestsByHolderId.put(entry.workerId(), entry.digest()));
    }
    Set<String> skippedIds = recorded == null ? Set.of() : recorded.skippedWorkerIds();
    Map<String, List<WorkerReply>> repliesByMachineId =
        replies.stream().collect(Collectors.groupingBy(WorkerReply::machineId));
    List<WorkerReply> unchangedHolders = new ArrayList<>();
    List<WorkerReply> skippedWorkers = new ArrayList<>();
    List<SourceComparison> unknownHolders = new ArrayList<>();
    SourceComparison requiredWorker = null;
    int exemptCount = 0;
    int deletedCount = 0;
    int lostCount = 0;
    for (WorkerReply ownReply : replies) {
      String workerId = ownReply.workerId();
      FileSetDigest digest = digestsByHolderId.getOrDefault(workerId, FileSetDigest.EMPTY);
      WorkerReply reply =
          ownReply.message() instanceof Message.Unreachable
              ? repliesByMachineId.getOrDefault(ownReply.machineId(), List.of()).stream()
                  .filter(sibling -> !(sibling.message() instanceof Message.Unreachable))
                  .filter(
                      sibling ->
                          skippedIds.contains(workerId)
                              || digest.equals(
                                  digestsByHolderId.getOrDefault(
                                      sibling.workerId(), FileSetDigest.EMPTY)))
                  .findFirst()
                  .orElse(ownReply)
              : ownReply;
      SourceComparison worker =
          compareReply(recorded == null ? null : digest, reply.message()).addWorkerId(workerId);
      if (worker.verdict == Verdict.UNKNOWN && !declarations.sealed() && !declarations.counted()) {
        requiredWorker = worker;
      }
      if (skippedIds.contains(workerId) || skippedIds.contains(reply.workerId())) {
        skippedWorkers.add(reply);
        continue;
      }
      if (worker.verdict == Verdict.CHANGED && !hasOnlyLostParts(reply, digest)) {
        return worker;
      } else if (recorded != null && !digestsByHolderId.containsKey(workerId)) {
        continue;
      }
      if (worker.verdict == Verdict.UNCHANGED || worker.verdict == Verdict.CHANGED) {
        unchangedHolders.add(reply);
      } else if (worker.verdict == Verdict.GONE && reply.partsLost()) {
        lostCount++;
      } else if (worker.verdict == Verdict.GONE) {
        deletedCount++;
      } else if (reply.exempt()) {
        exemptCount++;
        unknownHolders.addLast(worker);
      } else {
        unknownHolders.addFirst(worker);
      }
    }
    int minCopyCount = recorded == null ? 1 : recorded.minCopyCount();
    int emptyCount = digestsByHolderId.size() - unchangedHolders.size() - unknownHolders.size();
    if (!unchangedHolders.isEmpty() && deletedCount > 0 && emptyCount >= minCopyCount) {
      return ofChange(
          "%d of its %d workers have no parts now".formatted(emptyCount, digestsByHolderId.size()));
    }
    Optional<SourceComparison> skippedChange =
        findChangeOnSkippedWorker(skippedWorkers, unchangedHolders, declarations);
    if (skippedChange.isPresent()) {
      return unknownHolders.isEmpty() ? skippedChange.get() : unknownHolders.getFirst();
    } else if (requiredWorker != null) {
      return requiredWorker;
    }
    int answerCount = unchangedHolders.size() + deletedCount + lostCount;
    int unprovenCount = unknownHolders.size() - (answerCount > 0 ? exemptCount : 0);
    if (unchangedHolders.isEmpty()) {
      return unprovenCount < minCopyCount ? GONE : unknownHolders.getFirst();
    }
    return unprovenCount == 0 || emptyCount + unprovenCount < minCopyCount
        ? UNCHANGED
        : unknownHolders.getFirst();
  }

  /** Returns whether a holder of {@code recorded} has lost one of several disks. */
  private static boolean hasOnlyLostParts(WorkerReply reply, FileSetDigest recorded) {
    return reply.partsLost()
        && !reply.modified()
        && reply.message() instanceof TaskMessage.InputDigest current
        && current.digest().fileCount() < recorded.fileCount();
  }

  /** A job skips a worker only if its parts are copies, so any other part was added later. */
  private static Optional<SourceComparison> findChangeOnSkippedWorker(
      List<WorkerReply> skippedWorkers,
      List<WorkerReply> unchangedHolders,
      Declarations declarations) {
    boolean distinct = declarations.distinct();
    long[] partKeys =
        unchangedHolders.stream()
            .flatMapToLong(holder -> holder.streamPartKeys(distinct))
            .sorted()
            .toArray();
    for (WorkerReply worker : skippedWorkers) {
      if (worker.streamPartKeys(distinct).anyMatch(key -> Arrays.binarySearch(partKeys, key) < 0)) {
        return Optional.of(
            ofChange("which the job skipped, is a part that no other worker has")
                .addWorkerId(worker.workerId()));
      } else if (worker.modified() && !declarations.sealed()) {
        return Optional.of(
            ofChange("which the job skipped, a part has changed since the job started")
                .addWorkerId(worker.workerId()));
      }
    }
    return Optional.empty();
  }

  private SourceComparison addWorkerId(String workerId) {
    return new SourceComparison(verdict, "on worker %s, %s".formatted(workerId, detail));
  }
}

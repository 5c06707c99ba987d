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
   * @param partScope files are copies of one part only on workers with an equal scope
   * @param exempt whether the worker's parts need no comparison, because it is down and the job has
   *     an input version, which a new export would change
   */
  record WorkerReply(String workerId, String partScope, boolean exempt, Message message) {
    LongStream streamPartKeys() {
      return message instanceof TaskMessage.InputDigest digest
          ? LongStream.of(digest.partKeys()).map(key -> Hashing.hashLong(partScope.hashCode(), key))
          : LongStream.empty();
    }
  }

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
      case TaskMessage.InputDigest(FileSetDigest current, _) ->
          current.fileCount() == 0 ? GONE : compareFiles(recorded, current);
      case Message.Failure(Reason reason) -> classifyFailure(reason);
      default -> new SourceComparison(Verdict.UNKNOWN, "it does not answer");
    };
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
   * Compares the parts on the workers' disks. A holder need not answer if the others still have
   * every part. Nor need one that is {@link WorkerReply#exempt}, unless all are.
   *
   * @param replies has every worker that is not removed
   */
  static SourceComparison compareWorkerParts(
      @Nullable SourceIdentity recorded, List<WorkerReply> replies) {
    Map<String, FileSetDigest> digestsByHolderId = new HashMap<>();
    if (recorded != null) {
      recorded.listings().forEach(entry -> digestsByHolderId.put(entry.workerId(), entry.digest()));
    }
    List<WorkerReply> unchangedHolders = new ArrayList<>();
    List<WorkerReply> skippedWorkers = new ArrayList<>();
    List<SourceComparison> unknownHolders = new ArrayList<>();
    int exemptCount = 0;
    int goneCount = 0;
    for (WorkerReply reply : replies) {
      String workerId = reply.workerId();
      if (recorded != null && recorded.skippedWorkerIds().contains(workerId)) {
        skippedWorkers.add(reply);
        continue;
      }
      SourceComparison worker =
          compareReply(
              recorded == null
                  ? null
                  : digestsByHolderId.getOrDefault(workerId, FileSetDigest.EMPTY),
              reply.message());
      if (worker.verdict == Verdict.CHANGED) {
        return worker.addWorkerId(workerId);
      } else if (recorded != null && !digestsByHolderId.containsKey(workerId)) {
        continue;
      }
      if (worker.verdict == Verdict.UNCHANGED) {
        unchangedHolders.add(reply);
      } else if (worker.verdict == Verdict.GONE) {
        goneCount++;
      } else if (reply.exempt()) {
        exemptCount++;
        unknownHolders.addLast(worker.addWorkerId(workerId));
      } else {
        unknownHolders.addFirst(worker.addWorkerId(workerId));
      }
    }
    int minCopyCount = recorded == null ? 1 : recorded.minCopyCount();
    int emptyCount = digestsByHolderId.size() - unchangedHolders.size() - unknownHolders.size();
    if (!unchangedHolders.isEmpty() && emptyCount >= minCopyCount) {
      return ofChange(
          "%d of its %d workers have no parts now".formatted(emptyCount, digestsByHolderId.size()));
    }
    Optional<String> addingWorkerId = findWorkerWithOtherPart(skippedWorkers, unchangedHolders);
    if (addingWorkerId.isPresent()) {
      return unknownHolders.isEmpty()
          ? ofChange("which the job skipped, is a part that no other worker has")
              .addWorkerId(addingWorkerId.get())
          : unknownHolders.getFirst();
    }
    int unprovenCount =
        unknownHolders.size() - (unchangedHolders.size() + goneCount > 0 ? exemptCount : 0);
    if (unchangedHolders.isEmpty()) {
      return unprovenCount < minCopyCount ? GONE : unknownHolders.getFirst();
    }
    return emptyCount + unprovenCount < minCopyCount ? UNCHANGED : unknownHolders.getFirst();
  }

  /** A job skips a worker only if its parts are copies, so any other part was added later. */
  private static Optional<String> findWorkerWithOtherPart(
      List<WorkerReply> skippedWorkers, List<WorkerReply> unchangedHolders) {
    long[] partKeys =
        unchangedHolders.stream().flatMapToLong(WorkerReply::streamPartKeys).sorted().toArray();
    return skippedWorkers.stream()
        .filter(
            worker ->
                worker.streamPartKeys().anyMatch(key -> Arrays.binarySearch(partKeys, key) < 0))
        .map(WorkerReply::workerId)
        .findFirst();
  }

  private SourceComparison addWorkerId(String workerId) {
    return new SourceComparison(verdict, "on worker %s, %s".formatted(workerId, detail));
  }
}

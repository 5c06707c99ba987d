package com.bilwater.winnow.server.coordinator.api;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.message.FileSetDigest;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.SourceIdentity;
import com.bilwater.winnow.protocol.message.TaskMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    return ofChange(
        recorded.fileCount() == current.fileCount()
            ? "a file has another name, size, version or change time"
            : "the file count was %d and is %d"
                .formatted(recorded.fileCount(), current.fileCount()));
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
      case TaskMessage.InputDigest(FileSetDigest current) ->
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
   * Compares the parts on the workers' disks. A worker need not answer if the others still have
   * every part, which is also what lets a successor driver load without it.
   *
   * @param repliesByWorkerId has every worker that is not removed
   */
  static SourceComparison compareWorkerParts(
      @Nullable SourceIdentity recorded, Map<String, Message> repliesByWorkerId) {
    Map<String, FileSetDigest> digestsByHolderId = new HashMap<>();
    if (recorded != null) {
      recorded.listings().forEach(entry -> digestsByHolderId.put(entry.workerId(), entry.digest()));
    }
    int matchCount = 0;
    List<SourceComparison> unknownHolders = new ArrayList<>();
    for (Map.Entry<String, Message> entry : repliesByWorkerId.entrySet()) {
      String workerId = entry.getKey();
      if (recorded != null && recorded.skippedWorkerIds().contains(workerId)) {
        continue;
      }
      SourceComparison worker =
          compareReply(
              recorded == null
                  ? null
                  : digestsByHolderId.getOrDefault(workerId, FileSetDigest.EMPTY),
              entry.getValue());
      if (worker.verdict == Verdict.CHANGED) {
        return worker.addWorkerId(workerId);
      } else if (worker.verdict == Verdict.UNCHANGED) {
        matchCount++;
      } else if (worker.verdict == Verdict.UNKNOWN
          && (recorded == null || digestsByHolderId.containsKey(workerId))) {
        unknownHolders.add(worker.addWorkerId(workerId));
      }
    }
    int minCopyCount = recorded == null ? 1 : recorded.minCopyCount();
    int missingCount = digestsByHolderId.size() - matchCount;
    if (matchCount > 0 && missingCount < minCopyCount) {
      return UNCHANGED;
    }
    int emptyCount = missingCount - unknownHolders.size();
    if (matchCount > 0 && emptyCount >= minCopyCount) {
      return ofChange(
          "%d of its %d workers have no parts now".formatted(emptyCount, digestsByHolderId.size()));
    }
    return matchCount == 0 && unknownHolders.size() < minCopyCount
        ? GONE
        : unknownHolders.getFirst();
  }

  private SourceComparison addWorkerId(String workerId) {
    return new SourceComparison(verdict, "on worker %s, %s".formatted(workerId, detail));
  }
}

package com.bilwater.winnow.server.driver.schedule;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.protocol.message.AdoptionMessage;
import com.bilwater.winnow.protocol.message.OutputRecord;
import com.bilwater.winnow.protocol.message.TaskIdentity;
import com.bilwater.winnow.protocol.message.TaskKey;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.output.EarlierOutputs;
import com.bilwater.winnow.server.driver.output.JobStorage;
import com.bilwater.winnow.server.driver.output.Placement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The attempts that were running when this driver took over. Each is in the {@link AttemptTable}
 * from its worker's inventory on, and is an <em>orphan</em> until a task with its key claims it.
 */
final class InheritedAttempts {
  /** A blocked orphan may hold the memory or the buffers that the tasks before it need. */
  private static final long MAX_BLOCKED_MILLIS = 3000;

  private final DriverContext context;
  private final EarlierOutputs earlierOutputs;
  private final Placement placement;
  private final AttemptTable attempts;
  private final Map<TaskKey, List<TaskAttempt>> orphansByKey = new LinkedHashMap<>();
  private int unfinishedCount;

  InheritedAttempts(DriverContext context, JobStorage storage, AttemptTable attempts) {
    this.context = context;
    this.attempts = attempts;
    earlierOutputs = storage.earlierOutputs;
    placement = storage.placement;
  }

  /** Charges the attempts of new inventories. It must precede each launch on their workers. */
  void addOrphans() {
    for (EarlierOutputs.RunningOffer offer : earlierOutputs.takeRunningOffers()) {
      AdoptionMessage.RunningAttempt running = offer.attempt();
      TaskAttempt attempt = attempts.inheritAttempt(running, offer.worker());
      orphansByKey.computeIfAbsent(running.identity().key(), _ -> new ArrayList<>(1)).add(attempt);
      unfinishedCount++;
      placement.raiseInheritedBufferLimit(offer.worker(), running.maxBufferedRecords());
    }
  }

  /** Cancels the orphans that no task can claim, or that have waited too long for one. */
  void cancelUselessOrphans() {
    for (List<TaskAttempt> orphans : orphansByKey.values()) {
      for (TaskAttempt attempt : orphans) {
        OrphanTask task = (OrphanTask) attempt.task;
        boolean blocked =
            task.blockedSinceMillis >= 0
                && context.getTimeMillis() - task.blockedSinceMillis > MAX_BLOCKED_MILLIS;
        if (!attempt.cancelled
            && (blocked
                || attempt.worker.isLost()
                || !earlierOutputs.isAdoptable(requireNonNull(task.identity)))) {
          attempts.cancelAttempt(attempt);
        }
      }
    }
  }

  /**
   * Makes the orphans with the key of {@code task} its attempts, and returns whether it had any.
   */
  boolean claimOrphans(Task task) {
    List<TaskAttempt> orphans =
        task.identity == null ? null : orphansByKey.remove(task.identity.key());
    boolean claimed = false;
    for (TaskAttempt attempt : orphans == null ? List.<TaskAttempt>of() : orphans) {
      if (!attempt.cancelled) {
        attempt.task = task;
        task.attempts.add(attempt);
        claimed = true;
      }
    }
    return claimed;
  }

  /** Cancels the orphans that duplicate a finished task. */
  void cancelOrphans(TaskKey key) {
    orphansByKey.getOrDefault(key, List.of()).forEach(attempts::cancelAttempt);
  }

  /** Records the end of an inherited attempt, whose blocks are registered if it has succeeded. */
  void recordEnd(TaskAttempt attempt) {
    earlierOutputs.releaseRanges(attempt.id);
    orphansByKey.computeIfPresent(
        requireNonNull(attempt.task.identity).key(),
        (_, orphans) -> orphans.remove(attempt) && orphans.isEmpty() ? null : orphans);
    if (--unfinishedCount == 0) {
      placement.clearInheritedBufferLimit();
    }
  }

  /** Keeps the output of an orphan that has succeeded, like one that its worker had offered. */
  void offerOutput(TaskAttempt attempt, long runMillis, TaskOutput output) {
    TaskIdentity identity = requireNonNull(attempt.task.identity);
    earlierOutputs.addFinishedOutput(
        attempt.worker, new OutputRecord(identity, attempt.id, runMillis, output));
  }
}

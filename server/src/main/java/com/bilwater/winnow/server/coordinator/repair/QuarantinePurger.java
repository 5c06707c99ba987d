package com.bilwater.winnow.server.coordinator.repair;

import com.bilwater.winnow.protocol.api.QuarantinePurge;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.term.LeaderEnvironment;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** One request to every worker to delete its quarantined files. */
final class QuarantinePurger {
  /** Below the time for which an API request waits for the leader. */
  private static final long TIMEOUT_MILLIS = 15_000;

  private final Set<String> skippedWorkerIds = new TreeSet<>();
  private final Consumer<QuarantinePurge> onFinished;
  private int pendingCount = 1;
  private long fileCount;
  private long byteCount;

  QuarantinePurger(Consumer<QuarantinePurge> onFinished) {
    this.onFinished = onFinished;
  }

  void startPurge(Collection<WorkerEntry> workers, LeaderEnvironment environment) {
    for (WorkerEntry worker : workers) {
      if (worker.mode() != WorkerEntry.Mode.REMOVED
          && skippedWorkerIds.add(worker.getId())
          && !worker.down()) {
        pendingCount++;
        environment.callWorker(
            worker.getInfo(),
            new BlockMessage.PurgeQuarantine(),
            TIMEOUT_MILLIS,
            reply -> applyReply(worker.getId(), reply));
      }
    }
    finishCall();
  }

  private void applyReply(String workerId, Message reply) {
    if (reply instanceof BlockMessage.QuarantinePurged purged) {
      skippedWorkerIds.remove(workerId);
      fileCount += purged.fileCount();
      byteCount += purged.byteCount();
    }
    finishCall();
  }

  private void finishCall() {
    if (--pendingCount == 0) {
      onFinished.accept(new QuarantinePurge(fileCount, byteCount, List.copyOf(skippedWorkerIds)));
    }
  }
}

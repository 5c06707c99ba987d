package com.bilwater.winnow.server.coordinator.jobs;

import com.bilwater.winnow.core.input.ChangeTimes;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.term.LeaderEnvironment;
import com.bilwater.winnow.server.coordinator.term.RecordAppender;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether every worker sees the side files that a waiting job's client has offered. The
 * job then needs no client to read a later version. That cannot be shown once the files have
 * changed.
 */
final class SideInputProbe {
  private static final long TIMEOUT_MILLIS = 10_000;
  private static final int MAX_CONCURRENT_CALLS = 32;

  private final LeaderEnvironment environment;
  private final RecordAppender appender;
  private final Set<String> confirmedWorkerIds = new HashSet<>();
  private @Nullable Long changeTimeSum;
  private int pendingCount;
  private boolean refuted;

  SideInputProbe(LeaderEnvironment environment, RecordAppender appender) {
    this.environment = environment;
    this.appender = appender;
  }

  void sendProbes(JobEntry job, List<WorkerInfo> workers) {
    UploadOffer offer = job.execution().upload();
    String location = job.submission().spec().sideInput();
    if (pendingCount > 0
        || location == null
        || offer == null
        || offer.forced()
        || offer.sideFiles().isEmpty()
        || offer.sideChangeTimeSum() == null) {
      return;
    }
    long offeredSum = offer.sideChangeTimeSum();
    if (!Objects.equals(changeTimeSum, offeredSum)) {
      changeTimeSum = offeredSum;
      confirmedWorkerIds.clear();
      refuted = false;
    }
    List<WorkerInfo> unconfirmedWorkers =
        workers.stream()
            .filter(worker -> !confirmedWorkerIds.contains(worker.id()))
            .limit(MAX_CONCURRENT_CALLS)
            .toList();
    if (refuted || workers.isEmpty()) {
      return;
    }
    if (unconfirmedWorkers.isEmpty()) {
      appender.proposeRecord(new CatalogRecord.ShareSideInput(job.id(), offeredSum));
    }
    pendingCount = unconfirmedWorkers.size();
    int expectedCount = confirmedWorkerIds.size() + pendingCount;
    for (WorkerInfo worker : unconfirmedWorkers) {
      environment.callWorker(
          worker,
          new TaskMessage.ListParts(location, null, worker.incarnation()),
          TIMEOUT_MILLIS,
          reply -> {
            pendingCount--;
            if (reply instanceof TaskMessage.PartList(List<InputFile> files, var _)
                && offer.sideFiles().equals(ChangeTimes.removeFromVersions(files))
                && Objects.equals(ChangeTimes.computeSum(files), offeredSum)) {
              confirmedWorkerIds.add(worker.id());
            } else if (!(reply instanceof Message.Unreachable)) {
              refuted = true;
            }
            if (confirmedWorkerIds.size() == expectedCount) {
              sendProbes(job, workers);
            }
          });
    }
  }
}

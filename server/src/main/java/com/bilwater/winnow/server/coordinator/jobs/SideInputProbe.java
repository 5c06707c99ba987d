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
import java.util.Map;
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

  private record Probe(String workerId, String sideInputName) {}

  private final LeaderEnvironment environment;
  private final RecordAppender appender;
  private final Set<Probe> confirmedProbes = new HashSet<>();
  private @Nullable Long changeTimeSum;
  private int pendingCount;
  private boolean refuted;

  SideInputProbe(LeaderEnvironment environment, RecordAppender appender) {
    this.environment = environment;
    this.appender = appender;
  }

  void sendProbes(JobEntry job, List<WorkerInfo> workers) {
    UploadOffer offer = job.execution().upload();

    if (pendingCount > 0
        || offer == null
        || offer.forced()
        || offer.sideFiles().isEmpty()
        || offer.sideChangeTimeSum() == null) {
      return;
    }
    long offeredSum = offer.sideChangeTimeSum();
    if (!Objects.equals(changeTimeSum, offeredSum)) {
      changeTimeSum = offeredSum;
      confirmedProbes.clear();
      refuted = false;
    }
    if (refuted || workers.isEmpty()) {
      return;
    }
    for (Map.Entry<String, String> side : job.submission().spec().getSideInputs().entrySet()) {
      UploadOffer.SideOffer sideOffer = offer.getSideOffer(side.getKey());
      List<WorkerInfo> unconfirmedWorkers =
          workers.stream()
              .filter(worker -> !confirmedProbes.contains(new Probe(worker.id(), side.getKey())))
              .limit(MAX_CONCURRENT_CALLS)
              .toList();
      if (!sideOffer.files().isEmpty() && !unconfirmedWorkers.isEmpty()) {
        probeWorkers(unconfirmedWorkers, side, sideOffer, () -> sendProbes(job, workers));
        return;
      }
    }
    appender.proposeRecord(new CatalogRecord.ShareSideInput(job.id(), offeredSum));
  }

  private void probeWorkers(
      List<WorkerInfo> workers,
      Map.Entry<String, String> side,
      UploadOffer.SideOffer offer,
      Runnable onConfirmed) {
    pendingCount = workers.size();
    int expectedCount = confirmedProbes.size() + pendingCount;
    for (WorkerInfo worker : workers) {
      environment.callWorker(
          worker,
          new TaskMessage.ListParts(side.getValue(), null, worker.incarnation()),
          TIMEOUT_MILLIS,
          reply -> {
            pendingCount--;
            if (reply instanceof TaskMessage.PartList(List<InputFile> files, var _)
                && offer.files().equals(ChangeTimes.removeFromVersions(files))
                && Objects.equals(ChangeTimes.computeSum(files), offer.changeTimeSum())) {
              confirmedProbes.add(new Probe(worker.id(), side.getKey()));
            } else if (!(reply instanceof Message.Unreachable)) {
              refuted = true;
            }
            if (confirmedProbes.size() == expectedCount) {
              onConfirmed.run();
            }
          });
    }
  }
}

package com.bilwater.winnow.server.coordinator.api;

import static com.bilwater.winnow.core.error.ParameterChecks.requireValid;

import com.bilwater.winnow.protocol.api.RecoveryOutcome;
import com.bilwater.winnow.protocol.api.ResumeOutcome;
import com.bilwater.winnow.protocol.api.ResumeRequest;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.raft.ReplicatedLog;
import com.bilwater.winnow.server.coordinator.service.CoordinatorService;
import com.bilwater.winnow.server.http.HttpCall;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** The requests that back up the catalog, and that continue after a restart or a loss of it. */
final class RecoveryRoutes {
  private final CoordinatorService service;
  private final ReplicatedLog log;
  private final String clusterId;

  RecoveryRoutes(CoordinatorService service, ReplicatedLog log, String clusterId) {
    this.service = service;
    this.log = log;
    this.clusterId = clusterId;
  }

  /** Sends a backup with every change that was acknowledged before the request. */
  void sendBackup(HttpCall call) throws IOException {
    service.readLinearizable(_ -> true);
    log.readBackup(
        clusterId,
        file ->
            Files.copy(
                file, call.startResponse(200, "application/octet-stream", Files.size(file))));
  }

  /** Answers, and returns true, if a majority of the coordinators has lost its logs. */
  boolean acceptLostLogs(HttpCall call) throws IOException {
    boolean accepted = log.acceptLoss();
    if (accepted) {
      JsonBodies.sendValue(call, new RecoveryOutcome(true));
    }
    return accepted;
  }

  /** Any coordinator that takes part answers, because there is no leader. */
  void resumeCluster(HttpCall call) throws IOException {
    List<Integer> indexes = JsonBodies.readStrictBody(call, ResumeRequest.class).without();
    requireValid(
        indexes != null && indexes.stream().allMatch(Objects::nonNull),
        "without",
        indexes,
        "a list of coordinator indexes");
    try {
      JsonBodies.sendValue(call, new ResumeOutcome(log.resumeWithout(Set.copyOf(indexes))));
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new IOException("The coordinator is stopping", exception);
    }
  }

  void confirmWorkers(HttpCall call) throws IOException {
    service.commitRecord(
        new CatalogRecord.ConfirmWorkers(!call.getBooleanQueryParameter("changed_disks")));
    call.sendText(204, "");
  }

  void acceptLostJobs(HttpCall call) throws IOException {
    JsonBodies.sendValue(call, new RecoveryOutcome(service.acceptLoss()));
  }
}

package com.bilwater.winnow.server.coordinator.api;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.ClusterStatus;
import com.bilwater.winnow.protocol.api.QuarantinePurge;
import com.bilwater.winnow.protocol.api.ReplicatedSettings;
import com.bilwater.winnow.protocol.api.SettingsOverrides;
import com.bilwater.winnow.protocol.api.SettingsVersion;
import com.bilwater.winnow.protocol.api.WorkerSelector;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.service.CoordinatorService;
import com.bilwater.winnow.server.coordinator.service.PeerDirectory;
import com.bilwater.winnow.server.http.HttpCall;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The requests that inspect the cluster and drain or remove workers. */
final class ClusterRoutes {
  private final CoordinatorService service;
  private final PeerDirectory peers;

  ClusterRoutes(CoordinatorService service, PeerDirectory peers) {
    this.service = service;
    this.peers = peers;
  }

  void getStatus(HttpCall call) throws IOException {
    List<ClusterStatus.Node> coordinators =
        peers.listCoordinators().stream()
            .map(
                node ->
                    node.leader() && node.reason() == null
                        ? service.describeRegistrationWait().map(node::withReason).orElse(node)
                        : node)
            .toList();
    JsonBodies.sendListing(
        call, () -> readStatus(coordinators, _ -> true), status -> status.nodes().size());
  }

  void startCheck(HttpCall call) throws IOException {
    JsonBodies.sendValue(call, service.readLinearizable(leader -> leader.getAudit().startCheck()));
  }

  void getCheck(HttpCall call) throws IOException {
    JsonBodies.sendValue(call, service.readLinearizable(leader -> leader.getAudit().getProgress()));
  }

  void purgeQuarantine(HttpCall call) throws IOException {
    // A deposed leader may have missed a loss.
    var _ = service.readLinearizable(leader -> leader.getAudit().getProgress());
    JsonBodies.sendValue(
        call,
        service.<QuarantinePurge>runOperation(
            (leader, onResult) -> leader.getAudit().purgeQuarantines(onResult)));
  }

  private ClusterStatus readStatus(
      List<ClusterStatus.Node> coordinators, Predicate<ClusterStatus.Node> workerFilter) {
    return service.readLinearizable(
        leader ->
            new ClusterStatus(
                Stream.concat(
                        coordinators.stream(),
                        leader.getFleet().listWorkers().stream().filter(workerFilter))
                    .toList(),
                leader.getCatalog().getMaxInputFraction(),
                leader.getFleet().countUnderReplicatedBlocks()));
  }

  void getSettingsVersion(HttpCall call) throws IOException {
    JsonBodies.sendValue(call, new SettingsVersion(readSettingsVersion()));
  }

  private long readSettingsVersion() {
    return service.readLinearizable(leader -> leader.getCatalog().getSettingsVersion());
  }

  void updateSettings(HttpCall call) throws IOException {
    SettingsOverrides overrides = JsonBodies.readStrictBody(call, SettingsOverrides.class);
    if (!overrides.equals(SettingsOverrides.NONE)) {
      overrides.applyTo(ReplicatedSettings.DEFAULT);
      long expectedVersion = call.getLongQueryParameter("expected_version", readSettingsVersion());
      service.commitRecord(new CatalogRecord.ConfigureCluster(overrides, expectedVersion));
    }
    JsonBodies.sendValue(
        call, service.readLinearizable(leader -> leader.getCatalog().getSettings()));
  }

  void setWorkerMode(HttpCall call, WorkerEntry.Mode mode) throws IOException {
    WorkerSelector selector = JsonBodies.readBody(call, WorkerSelector.class);
    if (!selector.isValid()) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          "Exactly one of worker_id, rack and zone must be set, and not be empty");
    }
    Predicate<ClusterStatus.Node> selected = selector::matchesWorker;
    ClusterStatus previousStatus = readStatus(List.of(), selected);
    if (previousStatus.nodes().isEmpty()) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          "No worker has %s; the cluster status lists the workers"
              .formatted(selector.describeSelection()));
    }
    boolean removing = mode == WorkerEntry.Mode.REMOVED;
    for (ClusterStatus.Node worker : previousStatus.nodes()) {
      if (removing && !Set.of("DRAINED", "DOWN").contains(worker.state())) {
        throw new WinnowException(
            ErrorCode.INVALID_PARAMETER,
            "Worker %s is %s but must be DRAINED or DOWN to be removed; drain it and wait"
                .formatted(worker.id(), worker.state()));
      }
    }
    service.commitRecord(
        new CatalogRecord.SetWorkerMode(
            previousStatus.nodes().stream().map(ClusterStatus.Node::id).toList(), mode));
    JsonBodies.sendValue(call, removing ? previousStatus : readStatus(List.of(), selected));
  }
}

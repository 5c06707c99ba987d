package com.bilwater.winnow.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.RoundBound;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.core.round.ResultMetrics;
import com.bilwater.winnow.protocol.api.InputReport;
import com.bilwater.winnow.protocol.api.RoundReport;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.DriverProgress;
import com.bilwater.winnow.protocol.message.HealthReport;
import com.bilwater.winnow.protocol.message.JobCounters;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.ManifestPointer;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.node.ProcessInfo;
import java.lang.reflect.Proxy;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** Messages and a job type for tests of the coordinator, which never runs an algorithm. */
public final class CoordinatorFixtures {
  public static final AlgorithmRegistry ALGORITHMS =
      new AlgorithmRegistry(
          List.of(
              (Algorithm)
                  Proxy.newProxyInstance(
                      Algorithm.class.getClassLoader(),
                      new Class<?>[] {Algorithm.class},
                      (_, method, _) ->
                          switch (method.getName()) {
                            case "getType" -> "test";
                            case "getVersion" -> 7;
                            case "validateSpec" -> null;
                            default -> throw new UnsupportedOperationException(method.getName());
                          })));

  public static final int CHECKSUM = 77;

  private static final ManifestPointer MANIFEST = new ManifestPointer.Stored(List.of(1L));

  private CoordinatorFixtures() {}

  /** Returns the JSON of a submission; {@code members} are further members of its job. */
  public static String createSubmissionJson(String requestId, String members) {
    return "{'request_id': '%s', 'job': {%s 'name': 'job', 'type': 'test', 'input': '/input'}}"
        .formatted(requestId, members)
        .replace('\'', '"');
  }

  public static MembershipMessage.RegisterWorker createRegistration(
      String workerId, long incarnation, String address) {
    return createRegistration(workerId, incarnation, address, workerId);
  }

  public static MembershipMessage.RegisterWorker createRegistration(
      String workerId, long incarnation, String address, String machineId) {
    var info =
        new WorkerInfo(
            workerId,
            incarnation,
            address,
            "http://" + address,
            machineId,
            "rack-" + machineId,
            1,
            1 << 20,
            1 << 30,
            WorkerInfo.State.UP);
    return new MembershipMessage.RegisterWorker(
        info, ProcessInfo.getVersion(), 1 << 28, 1, "/data/" + address, 0, 0, 0);
  }

  public static MembershipMessage.Heartbeat createHeartbeat(
      WorkerInfo worker, Long membershipVersion, Collection<JobLease> leases) {
    return createHeartbeat(worker, membershipVersion, leases, List.of());
  }

  public static MembershipMessage.Heartbeat createHeartbeat(
      WorkerInfo worker,
      Long membershipVersion,
      Collection<JobLease> leases,
      List<MembershipMessage.HeldJob> heldJobs) {
    List<DriverProgress> drivers =
        leases.stream()
            .map(
                lease ->
                    new DriverProgress(
                        lease,
                        "working",
                        1,
                        2,
                        null,
                        false,
                        0,
                        JobCounters.ZERO,
                        0,
                        null,
                        null,
                        0,
                        0))
            .toList();
    return new MembershipMessage.Heartbeat(
        worker.id(),
        worker.incarnation(),
        membershipVersion,
        true,
        false,
        new MembershipMessage.WorkerUsage(0, 0, 1, 1, worker.diskBytes() - 1, 0, "", 0),
        drivers,
        List.of(),
        heldJobs,
        HealthReport.EMPTY);
  }

  public static CatalogMessage.AcceptJob createAcceptance(JobLease lease) {
    return createAcceptance(lease, List.of("x"));
  }

  public static CatalogMessage.AcceptJob createAcceptance(JobLease lease, List<String> columns) {
    return new CatalogMessage.AcceptJob(
        lease,
        MANIFEST,
        new InputReport(columns, 1, 100, 10, "euclidean"),
        new JobPlan(Collections.nCopies(2, new RoundBound("round", 1, 1, 1, 1)), 1, 1, 1),
        1,
        JobCounters.ZERO);
  }

  public static CatalogMessage.CommitRound createCommit(JobLease lease, int roundIndex) {
    return new CatalogMessage.CommitRound(
        lease,
        roundIndex,
        MANIFEST,
        new RoundReport("round", 10, 5, 5, 1, 1, 0.5, 1, 1, 0.5, List.of()),
        JobCounters.ZERO);
  }

  /** Returns the publication of one block, with id 9, that {@code holderIds} store. */
  public static CatalogMessage.PublishResult createPublication(
      JobLease lease, String... holderIds) {
    var table =
        new ResultManifest.Table(
            "result",
            List.of(new Column("x", ColumnType.INT64)),
            List.of(),
            5,
            "abc",
            10,
            List.of());
    var replicas =
        new ResultManifest.Replicas(new BlockInfo(9, 5, 10, true, CHECKSUM), List.of(holderIds));
    var metrics =
        new ResultMetrics(
            Map.of("vertex_count", 6L), Map.of("total_weight", 2.0), Map.of("unit", "km"));
    return new CatalogMessage.PublishResult(
        lease,
        new ResultManifest(List.of(table), List.of(replicas), metrics, 100),
        JobCounters.ZERO);
  }

  /** Asserts that {@code reply} is the one with which the leader accepts {@code request}. */
  public static void assertAcknowledged(Message request, Message reply) {
    assertThat(reply)
        .isInstanceOf(
            request instanceof MembershipMessage.RegisterWorker
                ? MembershipMessage.Registered.class
                : Message.Ack.class);
  }
}

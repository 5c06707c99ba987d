package com.bilwater.winnow.server.coordinator.leader;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.api.ClusterStatus;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.ReplicatedSettings;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.JobAssignment;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.MigrationMessage;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogFormat;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.LogTime;
import com.bilwater.winnow.server.coordinator.term.LeaderEnvironment;
import com.bilwater.winnow.server.node.ProcessInfo;
import com.bilwater.winnow.stores.listing.SuccessMarker;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * A real {@link Leader} and {@link Catalog} with a manual clock, an immediate log and scripted
 * workers.
 */
public final class LeaderHarness implements LeaderEnvironment {
  public static final LeaderSettings SETTINGS =
      new LeaderSettings(
          ProcessInfo.getVersion(),
          new ReplicatedSettings(0.5, 600_000, 3, 10_000),
          LeaderSettings.getMaxCatalogBytes(94 << 20));

  /** How a fake worker process responds to the leader. */
  public enum ProcessState {
    RUNNING,
    PAUSED,
    KILLED
  }

  /** A worker that starts and reports drivers, which do nothing. */
  public static final class FakeWorker {
    public final WorkerInfo info;
    public final FakeBlockStore store;
    public final Set<JobLease> leases = new LinkedHashSet<>();
    public ProcessState state = ProcessState.RUNNING;
    boolean rejectingDrivers;
    public boolean unreachable;
    public long markerDelayMillis;

    /** The failure of a marker check, or null if the worker sees the marker. */
    public Reason markerFailure = SuccessMarker.createNotReady("/input/_SUCCESS").getReason();

    public MarkerIdentity marker = new MarkerIdentity("0:1", null, false);
    public List<InputFile> listedFiles = List.of();

    FakeWorker(WorkerInfo info, FakeBlockStore store) {
      this.store = store;
      this.info = info;
    }
  }

  public final Map<String, FakeWorker> workers = new TreeMap<>();
  public final List<JobAssignment> assignments = new ArrayList<>();
  final List<TaskMessage.CleanUpExport> cleanupRequests = new ArrayList<>();

  /** Whether a call to a paused worker waits for it, instead of timing out at once. */
  boolean callsWait;

  /** Each returns whether its call has ended. */
  private final List<BooleanSupplier> waitingCalls = new ArrayList<>();

  Message cleanupReply = new Message.Ack();
  final List<CatalogRecord> records = new ArrayList<>();

  /** If set, answers the block requests to each worker id in place of its store. */
  BiFunction<String, BlockMessage, Message> blockHandler;

  public Catalog catalog = new Catalog();
  public Leader leader = new Leader(catalog, SETTINGS, CoordinatorFixtures.ALGORITHMS, this);
  long timeMillis;
  long wallClockOffsetMillis;
  boolean logUnavailable;

  /** Receives each record before it is applied. */
  public Consumer<CatalogRecord> appendListener = _ -> {};

  private final Deque<Runnable> events = new ArrayDeque<>();
  private final PriorityQueue<Map.Entry<Long, Runnable>> delayedReplies =
      new PriorityQueue<>(Map.Entry.comparingByKey());
  private long lastIncarnation;

  public LeaderHarness(String... workerIds) {
    Arrays.stream(workerIds).forEach(this::startWorker);
    advanceTime(100);
  }

  public void startWorker(String workerId) {
    startWorker(workerId, workerId + ":1");
  }

  void startWorker(String workerId, String address) {
    var registration = CoordinatorFixtures.createRegistration(workerId, ++lastIncarnation, address);
    FakeWorker previous = workers.get(workerId);
    workers.put(
        workerId,
        new FakeWorker(
            registration.worker(), previous == null ? new FakeBlockStore() : previous.store));
    sendAcknowledged(registration);
  }

  /** Replaces the leader with one whose catalog is restored from a snapshot. */
  public void failOver() throws IOException {
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    CatalogFormat.writeSnapshot(catalog, snapshot);
    catalog = new Catalog();
    CatalogFormat.readSnapshot(catalog, new ByteArrayInputStream(snapshot.toByteArray()));
    leader = new Leader(catalog, SETTINGS, CoordinatorFixtures.ALGORITHMS, this);
  }

  public void advanceTime(long millis) {
    for (long endMillis = timeMillis + millis; timeMillis < endMillis; ) {
      timeMillis += Leader.CHECK_INTERVAL_MILLIS;
      waitingCalls.removeIf(BooleanSupplier::getAsBoolean);
      leader.runChecks();
      runEvents();
      for (FakeWorker worker : workers.values()) {
        if (worker.state == ProcessState.RUNNING
            && sendRequest(
                    CoordinatorFixtures.createHeartbeat(
                        worker.info, null, worker.leases, listHeldJobs(worker)))
                instanceof MembershipMessage.HeartbeatReply reply) {
          reply.revokedLeases().forEach(worker.leases::remove);
        }
      }
    }
  }

  private List<MembershipMessage.HeldJob> listHeldJobs(FakeWorker worker) {
    return worker.store.blocksByJobId.keySet().stream()
        .map(catalog::findJob)
        .filter(Objects::nonNull)
        // No worker collects a job while it has a lease.
        .map(
            job ->
                new MembershipMessage.HeldJob(
                    job.id(), job.driver().host() == null ? job.driver().epoch() : -1, 1))
        .toList();
  }

  public Message sendRequest(Message request) {
    if (request instanceof CatalogMessage.PublishResult publish) {
      ResultManifest.Replicas replicas = publish.manifest().blocks().getFirst();
      replicas
          .workerIds()
          .forEach(
              workerId ->
                  workers
                      .get(workerId)
                      .store
                      .blocksByJobId
                      .put(publish.lease().jobId(), replicas.block()));
    }
    List<Message> replies = new ArrayList<>();
    leader.handleRequest(request, replies::add);
    runEvents();
    return replies.getFirst();
  }

  public void sendAcknowledged(Message request) {
    CoordinatorFixtures.assertAcknowledged(request, sendRequest(request));
  }

  public ErrorCode sendRejected(Message request) {
    return assertInstanceOf(Message.Failure.class, sendRequest(request)).reason().code();
  }

  public long submitJob(String members) {
    String requestId = "request-" + catalog.getLastJobId();
    leader.submitJob(
        ApiJson.GSON.fromJson(
            CoordinatorFixtures.createSubmissionJson(requestId, members), SubmitRequest.class),
        reason -> assertNull(reason));
    runEvents();
    return catalog.findJobByRequestId(requestId).id();
  }

  public long runJob(String... holderIds) {
    JobLease lease = getLease(submitJob(""));
    sendAcknowledged(CoordinatorFixtures.createAcceptance(lease));
    sendAcknowledged(CoordinatorFixtures.createPublication(lease, holderIds));
    return lease.jobId();
  }

  public void commitRecord(CatalogRecord record) {
    leader.appendRecord(record, reason -> assertNull(reason));
    runEvents();
  }

  public JobLease getLease(long jobId) {
    return catalog.getJob(jobId).getLease();
  }

  public MembershipMessage.RetiredJob findRetirement(long jobId) {
    return catalog.findRetirement(new MembershipMessage.HeldJob(jobId, -1, 0));
  }

  public JobStatus getStatus(long jobId) {
    return leader.getJobStatus(catalog.getJob(jobId));
  }

  public FakeWorker getDriverHost(long jobId) {
    return workers.get(catalog.getJob(jobId).driver().host().workerId());
  }

  public List<String> getWorkerStates() {
    return leader.getFleet().listWorkers().stream().map(ClusterStatus.Node::state).toList();
  }

  private void runEvents() {
    while (!events.isEmpty()) {
      events.remove().run();
    }
  }

  @Override
  public long getTimeMillis() {
    return timeMillis;
  }

  @Override
  public long getWallClockMillis() {
    return timeMillis + wallClockOffsetMillis;
  }

  @Override
  public void appendRecord(CatalogRecord record, LogTime time, Consumer<Reason> onApplied) {
    if (logUnavailable) {
      events.add(
          () -> onApplied.accept(new Reason(ErrorCode.CLUSTER_UNAVAILABLE, "injected failure")));
      return;
    }
    records.add(record);
    appendListener.accept(record);
    CatalogRecord decoded =
        CatalogFormat.decodeValue(
            CatalogRecord.class, CatalogFormat.encodeValue(CatalogRecord.class, record));
    events.add(() -> onApplied.accept(catalog.applyRecord(decoded, time)));
  }

  @Override
  public void callWorker(
      WorkerInfo info, Message request, long timeoutMillis, Consumer<Message> onReply) {
    FakeWorker worker = workers.get(info.id());
    if (timeoutMillis == 0) {
      events.add(() -> onReply.accept(new Message.Unreachable(true)));
      return;
    }
    if (callsWait && worker.state == ProcessState.PAUSED) {
      long deadlineMillis = timeMillis + timeoutMillis;
      waitingCalls.add(
          () ->
              (worker.state != ProcessState.PAUSED || timeMillis >= deadlineMillis)
                  && events.add(() -> onReply.accept(handleCall(worker, request))));
      return;
    }
    if (request instanceof TaskMessage.CheckMarker && worker.markerDelayMillis > 0) {
      Message reply =
          worker.markerDelayMillis > timeoutMillis
              ? new Message.Unreachable(true)
              : handleCall(worker, request);
      delayedReplies.add(
          Map.entry(
              getTimeMillis() + Math.min(worker.markerDelayMillis, timeoutMillis),
              () -> onReply.accept(reply)));
      return;
    }
    events.add(() -> onReply.accept(handleCall(workers.get(info.id()), request)));
  }

  /** As {@link #advanceTime}, and delivers the replies that {@code markerDelayMillis} delays. */
  public void advanceTimeWithReplies(long millis) {
    for (long elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 200) {
      while (!delayedReplies.isEmpty() && delayedReplies.element().getKey() <= getTimeMillis()) {
        events.add(delayedReplies.remove().getValue());
      }
      advanceTime(200);
    }
  }

  private Message handleCall(FakeWorker worker, Message request) {
    if (worker.state != ProcessState.RUNNING || worker.unreachable) {
      return new Message.Unreachable(worker.state != ProcessState.KILLED);
    }
    if (request instanceof BlockMessage message) {
      return blockHandler != null
          ? blockHandler.apply(worker.info.id(), message)
          : worker.store.handleRequest(
              message, address -> workers.get(address.split(":", 2)[0]).store);
    }
    if (request instanceof MigrationMessage.FindChecksums search) {
      boolean found =
          workers.values().stream()
              .filter(
                  holder ->
                      holder.state == ProcessState.RUNNING
                          && search.addresses().contains(holder.info.address()))
              .anyMatch(holder -> holder.store.hasIntactReplica(search.lease().jobId()));
      return new MigrationMessage.ChecksumsFound(
          search
              .blocks()
              .streamBlocks()
              .filter(_ -> found)
              .collect(Collectors.toMap(BlockInfo::blockId, _ -> CoordinatorFixtures.CHECKSUM)));
    }
    if (request instanceof TaskMessage.ListParts) {
      return new TaskMessage.PartList(worker.listedFiles, null);
    }
    if (request instanceof TaskMessage.CleanUpExport cleanup) {
      cleanupRequests.add(cleanup);
      return cleanupReply;
    }
    if (request instanceof TaskMessage.CheckMarker) {
      return worker.markerFailure == null
          ? new TaskMessage.MarkerReport(worker.marker)
          : new Message.Failure(worker.markerFailure);
    }
    if (worker.rejectingDrivers) {
      return new Message.Failure(new Reason(ErrorCode.INTERNAL_ERROR, "injected failure"));
    }
    if (request instanceof DriverMessage.StartDriver start
        && worker.leases.add(start.assignment().lease())) {
      assignments.add(start.assignment());
    }
    return new Message.Ack();
  }
}

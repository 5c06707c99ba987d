package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.protocol.message.AdoptionMessage;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.DiskIdentity;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.JobActivity;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.ListingMessage;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.RelayMessage;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.driver.cluster.DriverHeap;
import com.bilwater.winnow.server.driver.cluster.ListingBudget;
import com.bilwater.winnow.server.storage.replication.OutputReplicator;
import com.bilwater.winnow.server.storage.replication.ReplicationEnvironment;
import com.bilwater.winnow.server.worker.driverhost.EpochFences;
import com.bilwater.winnow.server.worker.membership.HeldJobSelector;
import com.bilwater.winnow.server.worker.membership.VersionedView;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The model of a worker process: membership, garbage collection, and the real epoch fences. */
final class SimulatedWorker extends SimulatedProcess implements ReplicationEnvironment {
  private static final long COORDINATOR_TIMEOUT_MILLIS = 1000;
  private static final long RETRY_MILLIS = 50;

  final WorkerInfo info;
  final SimulatedDisk disk;
  final EpochFences fences = new EpochFences();
  final SimulatedStorage storage;
  final SimulatedExecutor executor;
  final SimulatedControl control;
  final SimulatedHealth health = new SimulatedHealth(this, this::requestHeartbeat);
  final OutputReplicator replicator = new OutputReplicator(this);
  final Map<JobLease, HostedDriver> drivers = new LinkedHashMap<>();
  DriverHeap driverHeap = new DriverHeap(new HeapAccount(36 << 20));
  final ListingBudget listingBudget = new ListingBudget(1 << 20);
  VersionedView view = VersionedView.EMPTY;
  int slowdownFactor = 1;
  boolean leaderReachable;
  private final Map<Long, Integer> acceptedEpochs = new HashMap<>();
  private final HeldJobSelector heldJobs;
  private long heartbeatSequence;
  private List<String> suspectAddresses = List.of();
  private boolean awaitingHeartbeat;
  private boolean registered;

  SimulatedWorker(SimulatedCluster cluster, WorkerInfo info, SimulatedDisk disk) {
    super(cluster, info.address());
    this.info = info;
    this.disk = disk;
    heldJobs =
        new HeldJobSelector(
            fences::getActiveJobIds,
            () ->
                disk.listBlocks(_ -> true).stream().map(block -> block.job.id).distinct().toList(),
            jobId ->
                (int)
                    disk.listBlocks(replica -> replica.complete).stream()
                        .filter(block -> block.job.id == jobId)
                        .count());
    storage = new SimulatedStorage(this);
    executor = new SimulatedExecutor(this);
    control = new SimulatedControl(this);
    fences.addListener(this::stopStaleDrivers);
    fences.addListener(control.router.getStages()::discardSubscriptions);
    fences.addListener(
        (jobId, minEpoch) ->
            executor.discardAttempts(lease -> lease.jobId() == jobId && lease.epoch() < minEpoch));
    cluster.network.bindProcess(this);
    scheduleAction(loop.random.nextInt(100), this::registerWorker);
  }

  @Override
  void killProcess() {
    super.killProcess();
    executor.discardAttempts(_ -> true);
    List.copyOf(drivers.values()).forEach(HostedDriver::stopDriver);
    disk.listBlocks(replica -> !replica.complete).forEach(disk::removeReplica);
  }

  /** Runs {@code action} after work that takes {@code durationMillis} on a healthy worker. */
  void scheduleWork(long durationMillis, Runnable action) {
    health.runAfterDelays(() -> scheduleAction(durationMillis * slowdownFactor, action));
  }

  /** Throws {@code STALE_EPOCH} if the real fences reject {@code lease}. */
  void checkLease(JobLease lease) {
    fences.checkLease(lease);
    int maxEpoch = acceptedEpochs.merge(lease.jobId(), lease.epoch(), Math::max);
    InvariantChecker.checkInvariant(
        lease.epoch() == maxEpoch,
        "Fencing: %s accepts %s after epoch %d",
        address,
        lease,
        maxEpoch);
  }

  @Override
  public long getTimeMillis() {
    return loop.getTimeMillis();
  }

  @Override
  public boolean isSuspect(String peerAddress) {
    return suspectAddresses.contains(peerAddress) || health.isAvoided(peerAddress);
  }

  @Override
  public JobActivity getActivity(JobLease lease) {
    HostedDriver hosted = drivers.get(lease);
    return hosted != null && hosted.driver != null && hosted.driver.defersHostCopies()
        ? JobActivity.READING_INPUT
        : executor.getActivity(lease);
  }

  @Override
  public void callNode(
      String targetAddress, Message request, long timeoutMillis, Consumer<Message> onReply) {
    if (request instanceof DriverMessage.Request) {
      control.awaitReply(
          control.router.getTree().callOrigin(targetAddress, request, timeoutMillis), onReply);
    } else {
      super.callNode(targetAddress, request, timeoutMillis, onReply);
    }
  }

  void callCoordinator(Message request, Consumer<Message> onReply) {
    callNode(SimulatedLeader.ADDRESS, request, COORDINATOR_TIMEOUT_MILLIS, onReply);
  }

  @Override
  void handleRequest(Message request, Consumer<Message> onReply) {
    switch (request) {
      case BlockMessage.DeleteBlocks _ when !registered ->
          onReply.accept(new Message.Unreachable(false));
      case BlockMessage message -> storage.handleRequest(message, onReply);
      case TaskMessage.StoreOutput store -> {
        info.requireIncarnation(store.workerIncarnation());
        if (replicator.declinesCopy(store)) {
          onReply.accept(new TaskMessage.CopyDeclined());
        } else {
          storage.handleRequest(store.request(), onReply);
        }
      }
      case AdoptionMessage.TakeOver takeOver -> handleTakeOver(takeOver, onReply);
      case AdoptionMessage.GetOutputRecords query ->
          onReply.accept(executor.outputRecords.getOutputRecords(query));

      case TaskMessage.CheckMarker _ ->
          onReply.accept(new TaskMessage.MarkerReport(SimulatedInput.MARKER));
      case TaskMessage.RunStage stage -> {
        var _ = control.router.getStages().startCall(stage).thenAccept(onReply);
      }
      case Message.Forward forward ->
          super.callNode(
              forward.address(),
              Message.decodeMessage(forward.request()),
              forward.timeoutMillis(),
              onReply);
      case RelayMessage message -> control.router.getTree().handleMessage(message);
      case ListingMessage call -> {
        var _ = control.router.startCall(call).thenAccept(onReply);
      }
      case DriverMessage.StartDriver start -> onReply.accept(startDriver(start));
      case DriverMessage.Request message -> {
        HostedDriver driver = drivers.get(message.lease());
        if (driver == null || !driver.isStarted()) {
          throw new WinnowException(ErrorCode.STALE_EPOCH, "No driver has " + message.lease());
        }
        driver.handleRequest(message, onReply);
      }
      default -> onReply.accept(new Message.Ack());
    }
  }

  private void handleTakeOver(AdoptionMessage.TakeOver request, Consumer<Message> onReply) {
    JobLease lease = request.lease();
    List<AdoptionMessage.RunningAttempt> attempts = executor.transferAttempts(request);
    storage.transferWriters(lease, attempts);
    handleRequest(
        new BlockMessage.ListBlocks(lease),
        listing ->
            onReply.accept(
                listing instanceof BlockMessage.BlockList blocks
                    ? executor.outputRecords.createInventory(lease.jobId(), blocks, attempts)
                    : listing));
  }

  private Message startDriver(DriverMessage.StartDriver request) {
    JobLease lease = request.assignment().lease();
    if (request.workerIncarnation() != info.incarnation()) {
      throw new WinnowException(ErrorCode.STALE_EPOCH, lease + " is for another incarnation");
    }
    var _ = executor.transferAttempts(new AdoptionMessage.TakeOver(lease, address));
    checkLease(lease);
    if (fences.claimDriverEpoch(lease)) {
      drivers.put(lease, new HostedDriver(this, request.assignment()));
      requestHeartbeat();
    }
    return new Message.Ack();
  }

  private void stopStaleDrivers(long jobId, int minEpoch) {
    for (JobLease lease : List.copyOf(drivers.keySet())) {
      if (lease.jobId() == jobId && lease.epoch() < minEpoch) {
        drivers.get(lease).stopDriver();
      }
    }
  }

  private void registerWorker() {
    callCoordinator(
        new MembershipMessage.RegisterWorker(
            info,
            SimulatedLeader.SETTINGS.version(),
            1 << 28,
            1,
            "/data",
            0,
            0,
            0,
            disk.directoryId,
            null,
            0,
            new DiskIdentity(0, Map.of())),
        reply -> {
          if (reply instanceof MembershipMessage.Registered(List<JobLease> leases)) {
            fences.raiseFences(leases);
            registered = true;
            sendHeartbeat();
          } else {
            scheduleAction(RETRY_MILLIS, this::registerWorker);
          }
        });
  }

  void requestHeartbeat() {
    if (awaitingHeartbeat) {
      scheduleHeartbeat(0);
    }
  }

  private void scheduleHeartbeat(long delayMillis) {
    long sequence = ++heartbeatSequence;
    awaitingHeartbeat = true;
    scheduleAction(
        delayMillis,
        () -> {
          if (sequence == heartbeatSequence) {
            awaitingHeartbeat = false;
            sendHeartbeat();
          }
        });
  }

  private void sendHeartbeat() {
    List<HostedDriver> reportedDrivers = List.copyOf(drivers.values());
    int viewActionCount = control.viewActions.size();
    List<Long> damagedJobIds = List.copyOf(storage.damagedJobIds);
    callCoordinator(
        new MembershipMessage.Heartbeat(
            info.id(),
            info.incarnation(),
            reportedDrivers.isEmpty() && viewActionCount == 0 ? null : view.membershipVersion(),
            executor.hasFreeSlot(),
            slowdownFactor >= 10,
            new MembershipMessage.WorkerUsage(
                0, 0, 0, disk.getStoredBytes(), disk.getFreeBytes(), 0, "", storage.damageCount),
            reportedDrivers.stream().map(HostedDriver::getProgress).toList(),
            damagedJobIds,
            heldJobs.selectJobs(),
            health.createReport()),
        message -> {
          leaderReachable = message instanceof MembershipMessage.HeartbeatReply;
          if (message instanceof MembershipMessage.HeartbeatReply reply) {
            if (reply.view() != null) {
              view = view.applyUpdate(reply.view());
              if (!reply.view().degradedWorkerIds().isEmpty()) {
                cluster.checker.recordDegradedWorkers(reply.view().degradedWorkerIds());
              }
            }
            suspectAddresses = reply.suspectAddresses();
            health.applyReply(reply);
            damagedJobIds.forEach(storage.damagedJobIds::remove);
            reply
                .revokedLeases()
                .forEach(lease -> stopStaleDrivers(lease.jobId(), lease.epoch() + 1));
            reply.retiredJobs().forEach(this::retireJob);
            reportedDrivers.forEach(HostedDriver::startDriver);
            for (int index = 0; index < viewActionCount; index++) {
              control.viewActions.removeFirst().accept(view.cluster());
            }
            scheduleHeartbeat(
                reportedDrivers.containsAll(drivers.values()) && control.viewActions.isEmpty()
                    ? reply.intervalMillis()
                    : 0);
          } else if (message instanceof Message.Failure) {
            scheduleAction(RETRY_MILLIS, this::registerWorker);
          } else {
            scheduleHeartbeat(RETRY_MILLIS);
          }
        });
  }

  private void retireJob(MembershipMessage.RetiredJob job) {
    fences.retireJob(job.jobId(), job.lastEpoch());
    executor.outputRecords.retireJob(job.jobId());
    List<Long> retainedIds = job.retainedBlockIds().decodeIds();
    for (SimulatedBlock block : disk.listBlocks(_ -> true)) {
      if (block.job.id == job.jobId() && !retainedIds.contains(block.info.blockId())) {
        disk.deleteReplica(block);
      }
    }
    heldJobs.recordCollection(job);
  }
}

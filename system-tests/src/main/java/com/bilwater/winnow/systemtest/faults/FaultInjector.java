package com.bilwater.winnow.systemtest.faults;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Injects each fault of a schedule when its phase is logged, and undoes it after its duration. */
final class FaultInjector {
  private static final long MAX_CLOCK_JUMP_SECONDS = Duration.ofDays(30).toSeconds();
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_SNAPSHOT_AGE_MILLIS = 2000;

  private static final int CHURN_INTERVAL_MILLIS = 2000;
  private static final int CHURN_DURATION_FACTOR = 5;

  /** Limits the faults that no job can finish under. */
  private static final int MAX_OUTAGE_MILLIS = 2000 * FaultSchedule.WORKER_TIMEOUT_SECONDS;

  /** Exceeds a client's first timeout, before which TCP would retransmit the reply. */
  private static final int MIN_REPLY_LOSS_MILLIS = 3000;

  private final Object replyLossLock = new Object();
  private final FaultCluster cluster;
  private final CountDownLatch nightFinished = new CountDownLatch(1);
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
  private final Map<Fault, CompletableFuture<ClusterLog.Line>> triggers = new LinkedHashMap<>();
  private final Map<Fault, Future<?>> injections = new HashMap<>();

  /** A node has one fault at a time; the next one waits. */
  private final Set<NodeProcess> faultyNodes = new HashSet<>();

  /** Each fault starts up to {@code maxDelay} after its trigger. */
  FaultInjector(FaultCluster cluster, List<Fault> faults, Duration maxDelay) {
    this.cluster = cluster;
    for (Fault fault : faults) {
      CompletableFuture<ClusterLog.Line> trigger =
          cluster.getLog().expectLine(fault.phase().triggerRegex, fault.occurrence());
      triggers.put(fault, trigger);
      injections.put(
          fault,
          executor.submit(
              () -> {
                ClusterLog.Line line = trigger.get();
                Thread.sleep(Math.floorMod(fault.seed(), maxDelay.toMillis() + 1));
                injectFault(fault, line);
                return fault;
              }));
    }
  }

  /** Waits until the faults are undone, and returns those whose phase was reached. */
  List<Fault> finishFaults() throws InterruptedException, ExecutionException {
    List<Fault> injectedFaults = new ArrayList<>();
    nightFinished.countDown();
    try (executor) {
      for (Map.Entry<Fault, CompletableFuture<ClusterLog.Line>> trigger : triggers.entrySet()) {
        if (trigger.getKey().phase() == Fault.Phase.REPAIR && !injectedFaults.isEmpty()) {
          awaitRepair(trigger.getValue());
        }
        if (!trigger.getValue().cancel(false)) {
          injectedFaults.add(trigger.getKey());
        }
      }
    }
    for (Fault fault : injectedFaults) {
      requireNonNull(injections.get(fault)).get();
    }
    return injectedFaults;
  }

  /** A repair starts only when a worker is declared down, which may be after the night. */
  private void awaitRepair(Future<?> trigger) throws InterruptedException, ExecutionException {
    try {
      trigger.get(2L * FaultSchedule.WORKER_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (TimeoutException e) {
      cluster.getLog().appendNote("no repair has started");
    }
  }

  private void injectFault(Fault fault, ClusterLog.Line trigger) throws Exception {
    Random random = new Random(fault.seed());
    List<NodeProcess> targets =
        fault.kind() == Fault.Kind.CHURN
            ? List.of()
            : fault.kind().affectsAllWorkers()
                ? cluster.getWorkers()
                : selectTargets(fault.target(), trigger, random);
    acquireNodes(targets);
    try {
      cluster.getLog().appendNote("injecting " + fault + ": " + targets);
      applyFault(fault.kind(), targets, Duration.ofMillis(fault.durationMillis()), random);
      cluster.getLog().appendNote("undone " + fault + ": " + targets);
    } finally {
      releaseNodes(targets);
    }
    if (fault.kind() == Fault.Kind.EMPTY_DISK && fault.target().isCoordinator()) {
      completeReplacement(targets.getFirst());
    }
  }

  /**
   * Follows the runbook if another coordinator restarts before an emptied one has caught up. No
   * other state gets the command, so a restart that needs it without cause is a violation.
   */
  private void completeReplacement(NodeProcess node) throws Exception {
    // The checks after the night report a node that is still not up.
    var _ =
        Polling.waitUntilEmpty(
            () -> {
              if (cluster.isWaitingForResumeWithout(node)) {
                resumeWithout(node);
              }
              return cluster.listNodes(status -> status.state().equals("UP")).contains(node)
                  ? List.of()
                  : List.of(node.getId());
            });
  }

  private void resumeWithout(NodeProcess node) throws Exception {
    List<NodeProcess> targets = List.of(node);
    acquireNodes(targets);
    try {
      cluster.getLog().appendNote("resuming without " + node);
      restartNodes(
          targets,
          Duration.ZERO,
          _ -> {
            cluster
                .getAccess()
                .createClient(Polling.TIMEOUT)
                .resumeCluster(List.of(node.getIndex()));
            node.getDisk().eraseData();
          });
    } finally {
      releaseNodes(targets);
    }
  }

  private synchronized void acquireNodes(List<NodeProcess> targets) throws InterruptedException {
    while (!Collections.disjoint(faultyNodes, targets)) {
      wait();
    }
    faultyNodes.addAll(targets);
  }

  private synchronized void releaseNodes(List<NodeProcess> targets) {
    targets.forEach(faultyNodes::remove);
    notifyAll();
  }

  private List<NodeProcess> selectTargets(
      Fault.Target target, ClusterLog.Line trigger, Random random) throws InterruptedException {
    List<NodeProcess> workers = cluster.getWorkers();
    NodeProcess worker = FaultSchedule.drawElement(random, workers);

    return switch (target) {
      case WORKER -> List.of(worker);
      case DRIVER -> List.of(cluster.findWorker(trigger.source()).orElse(worker));
      case RACK -> listRack(worker.getIndex());
      case LEADER, FOLLOWER -> {
        List<NodeProcess> followers = new ArrayList<>(cluster.getCoordinators());
        NodeProcess leader =
            cluster.findLeader().orElse(FaultSchedule.drawElement(random, followers));
        followers.remove(leader);
        yield List.of(
            target == Fault.Target.LEADER ? leader : FaultSchedule.drawElement(random, followers));
      }
      case CLUSTER -> cluster.getNodes();
      case PAIR -> {
        NodeProcess driver = cluster.findWorker(trigger.source()).orElse(worker);
        yield List.of(
            driver,
            FaultSchedule.drawElement(
                random, workers.stream().filter(other -> other != driver).toList()));
      }
      case ZONE ->
          listZone(cluster.findWorker(trigger.source()).orElse(worker).getLocation().zone());
    };
  }

  private List<NodeProcess> listZone(String zone) {
    return (cluster.getSettings().zoneCount() > 2 ? cluster.getNodes() : cluster.getWorkers())
        .stream().filter(node -> node.getLocation().zone().equals(zone)).toList();
  }

  private List<NodeProcess> listRack(int nodeIndex) {
    return cluster.getWorkers().stream()
        .filter(other -> (other.getIndex() - nodeIndex) % cluster.getSettings().rackCount() == 0)
        .toList();
  }

  private void applyFault(
      Fault.Kind kind, List<NodeProcess> targets, Duration duration, Random random)
      throws Exception {
    switch (kind) {
      case KILL -> restartNodes(targets, duration, _ -> {});
      case EMPTY_DISK -> restartNodes(targets, duration, cluster::eraseDisk);
      case OLD_DISK -> {
        applyToNodes(targets, NodeProcess::saveDiskSnapshot);
        Thread.sleep(random.nextInt(MAX_SNAPSHOT_AGE_MILLIS));
        restartNodes(targets, duration, node -> node.getDisk().restoreSnapshot());
      }
      case PAUSE -> {
        applyToNodes(targets, node -> node.setPaused(true));
        holdFault(duration);
        applyToNodes(targets, node -> node.setPaused(false));
      }
      case SLOW -> {
        List<AutoCloseable> throttles = new ArrayList<>();
        applyToNodes(targets, node -> throttles.add(node.throttleProcess()));
        holdFault(duration);
        for (AutoCloseable throttle : throttles) {
          throttle.close();
        }
      }
      case PARTITION, ONE_WAY_PARTITION, REQUEST_PARTITION, PARTIAL_PARTITION ->
          partitionNodes(kind, targets, duration, random);
      case CORRUPT_BLOCKS -> applyToNodes(targets, node -> node.getDisk().corruptBlocks(random));
      case TRUNCATE_BLOCKS -> applyToNodes(targets, node -> node.getDisk().truncateBlocks(random));
      case RACK_PARTITION -> {
        int nodeIndex = targets.getFirst().getIndex();
        dropPackets(kind, listRack(nodeIndex), listRack(nodeIndex + 1), duration, random);
      }
      case SLOW_LINK -> {
        applyToNodes(targets, node -> cluster.getNetwork().setRateLimited(node, true));
        holdFault(duration);
        applyToNodes(targets, node -> cluster.getNetwork().setRateLimited(node, false));
      }
      case LOSSY_LINK -> {
        applyToNodes(targets, node -> cluster.getNetwork().setLossy(node, true));
        holdFault(duration);
        applyToNodes(targets, node -> cluster.getNetwork().setLossy(node, false));
      }
      case UNREADABLE_DISK -> degradeDisks(targets, DiskFaultLibrary.Mode.UNREADABLE, duration);
      case DEAD_DISK -> failDisks(targets, DiskFaultLibrary.Mode.DEAD, duration);
      case TRANSIENT_IO_ERRORS ->
          failDisks(targets, DiskFaultLibrary.Mode.INTERMITTENT, limitOutage(duration, 0));
      case LOST_REPLIES -> dropReplies(limitOutage(duration, MIN_REPLY_LOSS_MILLIS));
      case HUNG_DISK -> degradeDisks(targets, DiskFaultLibrary.Mode.HUNG, duration);
      case SLOW_DISK -> degradeDisks(targets, DiskFaultLibrary.Mode.SLOW, duration);
      case ROLLING_REINSTALL -> new MaintenanceProcedures(cluster).reinstallInTurn(targets);
      case DRAIN -> new MaintenanceProcedures(cluster).drainAndReinstall(targets);
      case ROTATED_ADDRESSES -> {
        restartNodes(targets, Duration.ZERO, node -> cluster.shiftAddress(node, 1));
        holdFault(duration);
        restartNodes(targets, Duration.ZERO, node -> cluster.shiftAddress(node, 0));
      }
      case CHURN -> churnWorkers(duration.multipliedBy(CHURN_DURATION_FACTOR), random);
      case FULL_DISK -> fillDisks(targets, duration);
      case CLOCK_JUMP -> {
        long offsetSeconds = random.nextLong(-MAX_CLOCK_JUMP_SECONDS, MAX_CLOCK_JUMP_SECONDS);
        applyToNodes(targets, node -> node.setClockOffset(offsetSeconds));
        holdFault(duration.plusSeconds(2));
        applyToNodes(targets, node -> node.setClockOffset(0));
      }
    }
  }

  private void restartNodes(List<NodeProcess> targets, Duration downtime, NodeAction diskAction)
      throws Exception {
    FaultCluster.killNodes(targets);
    applyToNodes(targets, diskAction);
    holdFault(downtime);
    applyToNodes(targets, NodeProcess::startProcess);
  }

  private void churnWorkers(Duration duration, Random random) throws Exception {
    for (long count = duration.toMillis() / CHURN_INTERVAL_MILLIS; count >= 0; count--) {
      NodeProcess worker = FaultSchedule.drawElement(random, cluster.getWorkers());
      List<NodeProcess> targets = List.of(worker);
      int action = random.nextInt(4);
      acquireNodes(targets);
      try {
        cluster.getLog().appendNote("churning " + worker);
        if (action == 0) {
          applyFault(Fault.Kind.PAUSE, targets, Duration.ofMillis(CHURN_INTERVAL_MILLIS), random);
        } else {
          if (action == 1) {
            worker.terminateProcess();
            var _ = worker.exitsWithin(EXIT_TIMEOUT);
          }
          applyFault(Fault.Kind.KILL, targets, Duration.ZERO, random);
        }
      } finally {
        releaseNodes(targets);
      }
      if (nightFinished.await(random.nextInt(2 * CHURN_INTERVAL_MILLIS), TimeUnit.MILLISECONDS)) {
        return;
      }
    }
  }

  private void degradeDisks(
      List<NodeProcess> targets, DiskFaultLibrary.Mode mode, Duration duration) throws Exception {
    applyToNodes(targets, node -> node.setDiskMode(mode));
    holdFault(duration);
    applyToNodes(targets, node -> node.setDiskMode(DiskFaultLibrary.Mode.HEALTHY));
    for (NodeProcess node : targets) {
      node.repeatFailedStart();
    }
  }

  private static Duration limitOutage(Duration duration, int minMillis) {
    return Duration.ofMillis(Math.clamp(duration.toMillis(), minMillis, MAX_OUTAGE_MILLIS));
  }

  /** Starts {@code duration} once a call has failed on every target, as its disk probes will. */
  private void failDisks(List<NodeProcess> targets, DiskFaultLibrary.Mode mode, Duration duration)
      throws Exception {
    Map<NodeProcess, Long> previousCounts = new LinkedHashMap<>();
    applyToNodes(targets, node -> previousCounts.put(node, node.countDiskCalls().failedCount()));
    applyToNodes(targets, node -> node.setDiskMode(mode));
    for (Map.Entry<NodeProcess, Long> previous : previousCounts.entrySet()) {
      Polling.waitUntil(
          "a disk call of " + previous.getKey() + " fails",
          () -> previous.getKey().countDiskCalls().failedCount() > previous.getValue());
    }
    degradeDisks(targets, mode, duration);
  }

  /** Starts {@code duration} once a reply is lost. The night's readers always send requests. */
  private void dropReplies(Duration duration) throws Exception {
    NodeNetwork network = cluster.getNetwork();
    synchronized (replyLossLock) {
      network.setRepliesDropped(true);
      network.waitForDroppedReply();
      holdFault(duration);
      network.setRepliesDropped(false);
    }
  }

  private void fillDisks(List<NodeProcess> targets, Duration duration) throws Exception {
    applyToNodes(targets, node -> node.setDiskFull(true));
    holdFault(duration);
    applyToNodes(targets, node -> node.setDiskFull(false));
    // A coordinator exits when it cannot write its log, and its service manager restarts it.
    for (NodeProcess node : targets) {
      if (!node.isWorker() && node.exitsWithin(EXIT_TIMEOUT)) {
        node.awaitExit();
        node.startProcess();
      }
    }
  }

  private void partitionNodes(
      Fault.Kind kind, List<NodeProcess> targets, Duration duration, Random random)
      throws IOException, InterruptedException {
    List<NodeProcess> others =
        cluster.getNodes().stream()
            .filter(node -> !targets.contains(node))
            .filter(_ -> kind != Fault.Kind.PARTIAL_PARTITION || random.nextBoolean())
            .toList();
    dropPackets(kind, targets, others, duration, random);
  }

  private void dropPackets(
      Fault.Kind kind,
      List<NodeProcess> targets,
      List<NodeProcess> others,
      Duration duration,
      Random random)
      throws IOException, InterruptedException {
    boolean requestsOnly = kind == Fault.Kind.REQUEST_PARTITION;
    boolean twoWay = !requestsOnly && kind != Fault.Kind.ONE_WAY_PARTITION;
    boolean outbound = random.nextBoolean();
    cluster
        .getLog()
        .appendNote(
            "dropping " + targets + (twoWay ? " <-> " : outbound ? " -> " : " <- ") + others);
    for (boolean dropped : List.of(true, false)) {
      if (twoWay || outbound) {
        cluster.getNetwork().setDropped(targets, others, requestsOnly, dropped);
      }
      if (twoWay || !outbound) {
        cluster.getNetwork().setDropped(others, targets, requestsOnly, dropped);
      }
      holdFault(dropped ? duration : Duration.ZERO);
    }
  }

  private void holdFault(Duration duration) throws InterruptedException {
    if (duration.toMillis() >= Fault.PERSISTENT) {
      nightFinished.await();
    } else {
      Thread.sleep(duration);
    }
  }

  private interface NodeAction {
    void applyTo(NodeProcess node) throws IOException, InterruptedException;
  }

  private static void applyToNodes(List<NodeProcess> targets, NodeAction action)
      throws IOException, InterruptedException {
    for (NodeProcess node : targets) {
      action.applyTo(node);
    }
  }
}

package com.bilwater.winnow.server.driver.schedule;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.message.AdoptionMessage;
import com.bilwater.winnow.protocol.message.AttemptStatus;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.protocol.message.WriteGrant;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerMap;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.output.Grant;
import com.bilwater.winnow.server.driver.output.GrantTable;
import com.bilwater.winnow.server.driver.output.JobStorage;
import com.bilwater.winnow.server.driver.output.Placement;
import com.bilwater.winnow.server.policy.Timeouts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The attempts that may still run, and the cores, buffers and grants that they hold. */
final class AttemptTable {
  private static final long EXPIRY_CHECK_MILLIS = 1000;

  final InheritedAttempts inherited;
  private final DriverContext context;
  private final WorkerTable workers;
  private final Placement placement;
  private final GrantTable grants;
  private final GrantAllocator allocator;
  private final WorkerMap<WorkerLoad> loads;
  private final WorkerSelector selector;
  private final Map<Long, TaskAttempt> attempts = new HashMap<>();
  private long nextExpiryCheckMillis;

  AttemptTable(
      DriverContext context,
      WorkerTable workers,
      JobStorage storage,
      GrantAllocator allocator,
      WorkerMap<WorkerLoad> loads,
      WorkerSelector selector) {
    this.context = context;
    this.workers = workers;
    this.allocator = allocator;
    this.loads = loads;
    this.selector = selector;
    placement = storage.placement;
    grants = storage.grants;
    inherited = new InheritedAttempts(context, storage, this);
  }

  @Nullable TaskAttempt findAttempt(long attemptId) {
    return attempts.get(attemptId);
  }

  /**
   * Releases what {@code attempt} holds. Its output is registered if it counts, and otherwise left
   * to {@link #discardOutput}.
   */
  void endAttempt(TaskAttempt attempt, AttemptStatus status) {
    attempts.remove(attempt.id);
    attempt.task.attempts.remove(attempt);
    WorkerLoad load = loads.getValue(attempt.worker);
    load.attempts.remove(attempt);
    load.usedSlotCount -= attempt.slotCount;
    attempt.worker.addLoadAttempts(attempt.task.stage.durable ? -1 : 0);
    if (status.runMillis() > 0) {
      attempt.worker.markWarm();
    }
    if (status.state() == AttemptStatus.State.SUCCEEDED && !attempt.cancelled) {
      // The peak of held records includes these blocks beside the attempt's buffers.
      registerStreams(attempt, requireNonNull(status.output()));
    } else if (status.runMillis() < 0 && status.failure() != null) {
      grants.closeGrants(attempt.output);
    }
    attempt.worker.addBufferedRecords(-attempt.getBufferedRecords());
    attempt.worker.addReservedRecords(-attempt.prefetchRecords);
    if (attempt.inherited) {
      inherited.recordEnd(attempt);
    }
  }

  void discardOutput(TaskAttempt attempt, long lastBlockId) {
    grants.discardOutput(attempt.output, lastBlockId);
  }

  /**
   * Ends the cancelled attempts of workers that stay down. Their buffers would otherwise remain
   * charged, and block the other workers of their machines.
   */
  void expireAttempts(long now) {
    if (now < nextExpiryCheckMillis) {
      return;
    }
    nextExpiryCheckMillis = now + EXPIRY_CHECK_MILLIS;
    for (TaskAttempt attempt : List.copyOf(attempts.values())) {
      if (attempt.cancelled
          && attempt.worker.isDown()
          && now - loads.getValue(attempt.worker).lastPollMillis > Timeouts.LOST_ATTEMPT_MILLIS) {
        endAttempt(
            attempt,
            new AttemptStatus(
                attempt.id, AttemptStatus.State.FAILED, -1, 0, null, null, List.of()));
        discardOutput(attempt, AttemptStatus.UNKNOWN_BLOCK_ID);
      }
    }
  }

  /**
   * Starts {@code task} on the best of {@code candidates}, unless there is none or an input is
   * unavailable.
   */
  boolean launchAttempt(Task task, List<WorkerState> candidates) {
    long now = context.getTimeMillis();
    if (candidates.isEmpty()) {
      return false;
    }
    if (!task.prepareInputs()) {
      task.nextLaunchMillis = now + DriverContext.TICK_MILLIS;
      return false;
    }
    WorkerState worker = selector.chooseWorker(task, candidates);
    TaskAttempt attempt =
        new TaskAttempt(
            context.createId(), task, worker, task.getResources(placement.getCap()), now);
    addAttempt(attempt);
    attempt.remoteLoadWindow = selector.findRemoteLoadWindow(task, worker);
    if (attempt.remoteLoadWindow != null) {
      attempt.remoteLoadWindow.recordStart();
    }
    attempt.readsLocally = selector.holdsInput(task, worker);
    attempt.readsFromDegradedWorker =
        workers.countDegradedWorkers() > 0 && !task.hasReliableInputs();

    attempt.prefetchRecords = placement.choosePrefetchRecords(worker, task.cappedInputRecords);
    worker.addReservedRecords(attempt.prefetchRecords);
    attempt.initialGrant = allocator.createInitialGrant(attempt);
    context.recordHeldRecords(worker.getMachine());
    return true;
  }

  private void addAttempt(TaskAttempt attempt) {
    attempts.put(attempt.id, attempt);
    attempt.task.attempts.add(attempt);
    if (attempt.task.firstWorker == null) {
      attempt.task.firstWorker = attempt.worker;
    }
    WorkerLoad load = loads.getValue(attempt.worker);
    load.attempts.add(attempt);
    load.usedSlotCount += attempt.slotCount;
    attempt.worker.addLoadAttempts(attempt.task.stage.durable ? 1 : 0);
    load.lastLaunchMillis = attempt.launchMillis;
    load.updateRequired = true;
    attempt.worker.addBufferedRecords(attempt.getBufferedRecords());
  }

  /** Adds an orphan that {@code worker} has transferred to this driver. */
  TaskAttempt inheritAttempt(AdoptionMessage.RunningAttempt running, WorkerState worker) {
    Task task = new OrphanTask(running);
    TaskAttempt attempt =
        new TaskAttempt(
            running.attemptId(),
            task,
            worker,
            task.getResources(placement.getCap()),
            context.getTimeMillis());
    attempt.inherited = true;
    attempt.state = AttemptStatus.State.RUNNING;
    attempt.statusMillis = attempt.launchMillis;
    attempt.writeBufferRecords = running.writeBufferRecords();
    attempt.prefetchRecords = running.prefetchRecords();
    attempt.grantCount = running.requestedGrantCount();
    addAttempt(attempt);
    worker.addReservedRecords(attempt.prefetchRecords);
    Grant grant = grants.openGrant(attempt.output);
    for (WriteGrant.Range range : running.ranges()) {
      findTarget(range, worker)
          .ifPresentOrElse(
              target -> grants.inheritRange(grant, target, range), () -> cancelAttempt(attempt));
    }
    return attempt;
  }

  private Optional<WorkerState> findTarget(WriteGrant.Range range, WorkerState writer) {
    return Stream.concat(Stream.of(writer), workers.getRing().stream())
        .filter(worker -> worker.getInfo().address().equals(range.target().getAddress()))
        .findFirst();
  }

  void cancelAttempt(TaskAttempt attempt) {
    attempt.cancelled = true;
    attempt.task.attempts.remove(attempt);
    loads.getValue(attempt.worker).updateRequired = true;
    // The targets of an open grant are cleaned once its writer has stopped or is lost.
    if (attempt.worker.isResponsive()) {
      grants.discardBlocks(attempt.output);
    } else {
      discardOutput(attempt, AttemptStatus.UNKNOWN_BLOCK_ID);
    }
  }

  /** Returns the task's newest attempt on a responsive worker, and abandons those on lost ones. */
  @Nullable TaskAttempt findResponsiveAttempt(Task task) {
    TaskAttempt responsive = null;
    for (int index = task.attempts.size() - 1; index >= 0; index--) {
      TaskAttempt attempt = task.attempts.get(index);
      if (attempt.worker.isLost()) {
        context.recordRerunCause(task.stage.name, attempt.worker, "its worker was lost");
        cancelAttempt(attempt);
      } else if (responsive == null && attempt.worker.isResponsive() && !attempt.optional) {
        responsive = attempt;
      }
    }
    return responsive;
  }

  /** Returns the reply to {@code request}. */
  Message requestGrant(DriverMessage.RequestGrant request) {
    TaskAttempt attempt = attempts.get(request.attemptId());
    if (attempt == null && context.lease.isIssuedByPredecessor(request.attemptId())) {
      // The request has overtaken its worker's inventory.
      return new DriverMessage.GrantDeferred();
    }
    if (attempt != null && !attempt.cancelled && attempt.task instanceof OrphanTask orphan) {
      // The cap, which sizes its pages, may still be the floor.
      orphan.recordBlockage(context.getTimeMillis());
      return new DriverMessage.GrantDeferred();
    }
    if (attempt != null && !attempt.cancelled) {
      Message reply = allocator.requestGrant(attempt, request);
      if (reply != null) {
        return reply;
      }
      cancelAttempt(attempt);
    }
    return new Message.Failure(
        new Reason(ErrorCode.CANCELLED, "Attempt " + request.attemptId() + " was cancelled"));
  }

  private void registerStreams(TaskAttempt attempt, TaskOutput output) {
    for (TaskOutput.Stream stream : output.streams()) {
      for (BlockInfo info : stream.blocks()) {
        grants.registerBlock(attempt.output, new DriverMessage.WrittenBlock(stream.kind(), info));
      }
    }
    grants.closeGrants(attempt.output);
  }

  /**
   * Marks the workers of the remote blocks that {@code attempt} failed to write, or else its own.
   */
  void recordWriteFailures(TaskAttempt attempt, ErrorCode code, List<ReplicaFailure> failures) {
    List<WorkerState> targets =
        failures.stream()
            .map(failure -> attempt.output.findTarget(failure.blockId()))
            .filter(Objects::nonNull)
            .toList();
    if (code == ErrorCode.INSUFFICIENT_DISK) {
      (targets.isEmpty() ? List.of(attempt.worker) : targets).forEach(context::recordDiskFailure);
    } else {
      targets.forEach(target -> target.disk.recordWriteFailure(context.getTimeMillis()));
    }
  }
}

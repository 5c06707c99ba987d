package com.bilwater.winnow.server.worker;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.AttemptStatus;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.server.node.MonotonicClock;
import com.bilwater.winnow.server.storage.StorageService;
import com.bilwater.winnow.server.worker.membership.MembershipAgent;
import com.bilwater.winnow.server.worker.task.StageReporter;
import com.bilwater.winnow.server.worker.task.TaskService;
import java.io.IOException;
import java.util.Collection;
import java.util.List;

/**
 * Runs a worker process's {@link StageReporter}. It has its own thread, because a slow disk must
 * not delay the messages that the worker relays for others.
 */
final class StageEnvironment implements StageReporter.Environment, AutoCloseable {
  private final ActionLoop loop = new ActionLoop("stages");
  private final TaskService tasks;
  private final StorageService storage;
  private final MembershipAgent membership;
  private final int coreCount;

  StageEnvironment(
      TaskService tasks, StorageService storage, MembershipAgent membership, int coreCount) {
    this.membership = membership;
    this.tasks = tasks;
    this.storage = storage;
    this.coreCount = coreCount;
  }

  @Override
  public long getTimeMillis() {
    return MonotonicClock.getTimeMillis();
  }

  @Override
  public void scheduleAction(long delayMillis, Runnable action) {
    loop.scheduleAction(delayMillis, action);
  }

  /** A restarted worker cannot tell a stale lease until its registration has raised the fences. */
  @Override
  public void updateAttempts(TaskMessage.RunStage request) {
    try {
      membership.awaitRegistration();
    } catch (IOException e) {
      throw new WinnowException(ErrorCode.CLUSTER_UNAVAILABLE, String.valueOf(e.getMessage()), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new WinnowException(ErrorCode.CANCELLED, "The worker is shutting down", e);
    }
    tasks.updateAttempts(request);
  }

  @Override
  public List<AttemptStatus> getStatuses(JobLease lease, Collection<Long> attemptIds) {
    return tasks.getStatuses(lease, attemptIds);
  }

  @Override
  public void releaseOutputs(JobLease lease, Collection<Long> attemptIds) {
    tasks.releaseOutputs(lease, attemptIds);
  }

  @Override
  public boolean isIdle() {
    return tasks.getLoad().isIdle(coreCount);
  }

  @Override
  public long getFreeDiskBytes() {
    return storage.getSignedFreeBytes();
  }

  @Override
  public void close() {
    loop.close();
  }
}

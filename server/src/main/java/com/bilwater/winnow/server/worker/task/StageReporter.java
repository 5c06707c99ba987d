package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.AttemptStatus;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.Holder;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.RelayMessage.Route;
import com.bilwater.winnow.protocol.message.ReportRequest;
import com.bilwater.winnow.protocol.message.TaskMessage.RunStage;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.worker.relay.RelayTree;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Applies the drivers' {@link RunStage} messages, and decides when to report. The end of an attempt
 * is reported at once and also confirms its start, so a short attempt costs one message each way.
 *
 * <p>It never repeats a report on a timer of its own: a driver that misses one calls. Its state is
 * used only by the actions of its {@link Environment}, so its methods are thread-safe and never
 * block. See journal/stage-messages.md.
 */
public final class StageReporter {
  /** The driver may want to move a queued attempt. */
  private static final int QUEUED_DELAY_MILLIS = 100;

  private static final int MIN_RELAY_DELAY_MILLIS = 2;

  /** A relay may hold the end of an attempt for this fraction of its run time. */
  private static final int RUN_TIME_PER_RELAY_DELAY = 20;

  /** A report with this many bytes of outputs omits further ones, for which its driver calls. */
  private static final long MAX_OUTPUT_BYTES = 1 << 20;

  /** The worker's attempts, and a single thread that may wait for their locks. */
  public interface Environment {
    long getTimeMillis();

    void scheduleAction(long delayMillis, Runnable action);

    /** Applies {@code request}, or throws a {@link WinnowException} if its lease is stale. */
    void updateAttempts(RunStage request);

    List<AttemptStatus> getStatuses(JobLease lease, Collection<Long> attemptIds);

    /** Drops the outputs of attempts whose end the driver has seen. */
    void releaseOutputs(JobLease lease, Collection<Long> attemptIds);

    /** Returns whether the worker has a core without work of any job. */
    boolean isIdle();

    /** Returns the free space or, if negative, the deficit below the headroom or the limit. */
    long getFreeDiskBytes();
  }

  /** What one driver expects, by its latest message. */
  private static final class Subscription {
    final JobLease lease;
    final Set<Long> reportedEndIds = new HashSet<>();
    ReportRequest request;
    Route route;
    long receivedMillis;
    Set<Long> attemptIds = Set.of();
    long dueMillis = Long.MAX_VALUE;

    Subscription(JobLease lease, ReportRequest request, Route route) {
      this.lease = lease;
      this.request = request;
      this.route = route;
    }
  }

  private final WorkerInfo worker;
  private final RelayTree tree;
  private final Environment environment;
  private final Map<JobLease, Subscription> subscriptions = new HashMap<>();
  private long lastSequence;

  public StageReporter(WorkerInfo worker, RelayTree tree, Environment environment) {
    this.worker = worker;
    this.tree = tree;
    this.environment = environment;
  }

  /** Applies a one-way message. If it is rejected, its driver's next call learns the reason. */
  public void handleMessage(RunStage request, Route route) {
    environment.scheduleAction(
        0,
        () -> {
          try {
            Subscription subscription = applyRequest(request, route);
            scheduleReport(subscription, chooseDelayMillis(subscription, request));
          } catch (WinnowException _) {
            subscriptions.remove(request.lease());
          }
        });
  }

  /** Applies a direct call. The reply repeats every output that the driver still expects. */
  public CompletableFuture<Message> startCall(RunStage request) {
    Holder driver = new Holder(request.driverAddress(), request.report().driverIncarnation());
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            Subscription subscription = applyRequest(request, Route.createDirect(driver));
            subscription.reportedEndIds.clear();
            return createReport(subscription);
          } catch (WinnowException rejection) {
            return new Message.Failure(rejection.getReason());
          }
        },
        action -> environment.scheduleAction(0, action));
  }

  /** Reports at once that an attempt has ended, or needs its driver. */
  public void reportChange(JobLease lease, long attemptId) {
    environment.scheduleAction(
        0,
        () -> {
          Subscription subscription = subscriptions.get(lease);
          if (subscription != null
              && subscription.attemptIds.contains(attemptId)
              && !subscription.reportedEndIds.contains(attemptId)) {
            sendReport(subscription);
          }
        });
  }

  /** Stops reporting to the job's drivers with an epoch below {@code minEpoch}. */
  public void discardSubscriptions(long jobId, int minEpoch) {
    environment.scheduleAction(
        0,
        () ->
            subscriptions.keySet().removeIf(key -> key.jobId() == jobId && key.epoch() < minEpoch));
  }

  private Subscription applyRequest(RunStage request, Route route) {
    worker.requireIncarnation(request.workerIncarnation());
    environment.updateAttempts(request);
    Subscription subscription =
        subscriptions.computeIfAbsent(
            request.lease(), lease -> new Subscription(lease, request.report(), route));
    if (request.report().sequence() >= subscription.request.sequence()) {
      // Each message names every attempt whose end its driver has not seen.
      Set<Long> attemptIds = request.listAttemptIds();
      environment.releaseOutputs(
          request.lease(),
          subscription.attemptIds.stream().filter(id -> !attemptIds.contains(id)).toList());
      subscription.reportedEndIds.retainAll(attemptIds);
      subscription.attemptIds = attemptIds;
      subscription.request = request.report();
      subscription.route = route;
      subscription.receivedMillis = environment.getTimeMillis();
    }
    return subscription;
  }

  private int chooseDelayMillis(Subscription subscription, RunStage request) {
    int delayMillis = request.dequeuedIds().isEmpty() ? request.report().delayMillis() : 0;
    for (AttemptStatus status :
        environment.getStatuses(subscription.lease, subscription.attemptIds)) {
      if (status.state() == AttemptStatus.State.QUEUED) {
        delayMillis = Math.min(delayMillis, QUEUED_DELAY_MILLIS);
      } else if (status.hasEnded() && !subscription.reportedEndIds.contains(status.attemptId())) {
        delayMillis = 0;
      }
    }
    return delayMillis;
  }

  private void scheduleReport(Subscription subscription, int delayMillis) {
    long dueMillis = environment.getTimeMillis() + delayMillis;
    if (delayMillis == 0) {
      sendReport(subscription);
    } else if (dueMillis < subscription.dueMillis) {
      subscription.dueMillis = dueMillis;
      environment.scheduleAction(
          delayMillis,
          () -> {
            if (subscription.dueMillis == dueMillis
                && subscription.equals(subscriptions.get(subscription.lease))) {
              sendReport(subscription);
            }
          });
    }
  }

  private void sendReport(Subscription subscription) {
    Set<Long> earlierEndIds = Set.copyOf(subscription.reportedEndIds);
    DriverMessage.StageReport report = createReport(subscription);
    long relayDelayMillis =
        subscription.request.delayMillis() == 0 ? 0 : ReportRequest.MAX_RELAY_DELAY_MILLIS;
    for (AttemptStatus status : report.statuses()) {
      if (status.hasEnded() && !earlierEndIds.contains(status.attemptId())) {
        relayDelayMillis =
            Math.min(relayDelayMillis, status.runMillis() / RUN_TIME_PER_RELAY_DELAY);
      }
    }
    tree.sendReport(
        subscription.route, report, (int) Math.max(MIN_RELAY_DELAY_MILLIS, relayDelayMillis));
  }

  private static long estimateEncodedBytes(@Nullable TaskOutput output) {
    return output == null
        ? 0
        : output.summary().length
            + output.streams().stream()
                .mapToLong(
                    stream -> 8L * stream.runPartitions().length + 32L * stream.blocks().size())
                .sum();
  }

  /** Sends each output once. An end without it shows the driver that it has missed a report. */
  private DriverMessage.StageReport createReport(Subscription subscription) {
    List<AttemptStatus> statuses = new ArrayList<>();
    boolean unfinished = false;
    long outputBytes = 0;
    for (AttemptStatus status :
        environment.getStatuses(subscription.lease, subscription.attemptIds)) {
      boolean repeated = status.hasEnded() && !subscription.reportedEndIds.add(status.attemptId());
      statuses.add(repeated || outputBytes >= MAX_OUTPUT_BYTES ? status.withoutOutput() : status);
      outputBytes += estimateEncodedBytes(statuses.getLast().output());
      unfinished |= !status.hasEnded() && status.state() != AttemptStatus.State.UNKNOWN;
    }
    subscription.dueMillis = Long.MAX_VALUE;
    if (unfinished) {
      scheduleReport(subscription, subscription.request.intervalMillis());
    }
    return new DriverMessage.StageReport(
        subscription.lease,
        worker.id(),
        worker.incarnation(),
        ++lastSequence,
        subscription.request.sequence(),
        environment.getTimeMillis() - subscription.receivedMillis,
        subscription.route.relayAddresses(),
        statuses,
        environment.getFreeDiskBytes(),
        environment.isIdle());
  }
}

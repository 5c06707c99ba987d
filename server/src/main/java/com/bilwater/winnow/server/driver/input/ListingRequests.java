package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.protocol.message.DiskParts;
import com.bilwater.winnow.protocol.message.FileListing;
import com.bilwater.winnow.protocol.message.Holder;
import com.bilwater.winnow.protocol.message.ListingMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.RelayMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.schedule.RetryPolicy;
import com.bilwater.winnow.server.policy.ClusterView;
import com.bilwater.winnow.server.policy.WorkerEligibility;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Obtains every worker's answer to one listing query: through the cluster's lister, which joins the
 * queries of all jobs, or else through the driver's own relays. A worker whose answer is missing or
 * large is called directly. Silence is never an empty list.
 */
final class ListingRequests {
  private static final long LISTER_TIMEOUT_MILLIS = 3000;

  /** The lister's timeout grows by this multiple of the time that its acknowledgement took. */
  private static final int LISTER_LATENCY_FACTOR = 4;

  private static final int MIN_QUIET_MILLIS = 10;
  private static final int MAX_QUIET_MILLIS = 125;
  private static final int WORKERS_PER_QUIET_MILLI = 4;

  private static final long MIN_SILENCE_MILLIS = 500;

  /** A healthy worker whose relay has failed gets this long to answer before it can be skipped. */
  private static final long FIRST_CALL_MILLIS = 250;

  private static final long CALL_TIMEOUT_MILLIS = 8000;
  private static final long CALL_RETRY_MILLIS = 200;
  private static final int MIN_FETCHED_BYTES = 8 << 10;

  /** Bounds the heap of the replies in flight. A larger listing is fetched alone. */
  private static final int MAX_FETCHED_BYTES = 512 << 10;

  /** Receives each worker's parts once. */
  interface PartConsumer {
    void addParts(
        WorkerState worker,
        List<InputFile> files,
        @Nullable MarkerIdentity marker,
        List<String> linkTargets,
        Map<String, DiskParts> partsByDisk);
  }

  /** A worker that has not listed its parts. */
  private static final class Request {
    /** When the worker was given up for the relays, or -1. */
    long directSinceMillis = -1;

    long nextCallMillis;
    int maxByteCount = MIN_FETCHED_BYTES;
    boolean callPending;
    int failureCount;
    long firstFailureMillis;

    /** The last failure, if the input did not respond. */
    @Nullable Reason inputTimeout;

    /** Set once the worker is no longer asked. */
    @Nullable Reason failure;
  }

  private final DriverContext context;
  private final WorkerTable workers;
  private final PartConsumer consumer;
  private final ListingMessage.Query query;
  private final Map<WorkerState, Request> requests = new LinkedHashMap<>();
  private final int workerCount;

  /** Set until an answer to the lister's pass has arrived, or is given up. */
  private @Nullable WorkerState lister;

  private long listerTimeoutMillis = LISTER_TIMEOUT_MILLIS;
  private long startMillis;
  private long lastAnswerMillis;

  /** Sends the query for {@code work}. */
  ListingRequests(
      DriverContext context, WorkerTable workers, TaskWork.ListInput work, PartConsumer consumer) {
    this.context = context;
    this.workers = workers;
    this.consumer = consumer;
    query =
        new ListingMessage.Query(
            Holder.create(context.environment.getHost()), context.lease, context.createId(), work);
    workers.getRing().forEach(worker -> requests.put(worker, new Request()));
    workerCount = requests.size();
    context.listingConsumers.put(query.queryId(), this::applyAnswer);
    startMillis = context.getTimeMillis();
    lister = chooseLister();
    if (lister == null) {
      sendQuery();
    } else {
      context.callWorker(
          lister,
          new ListingMessage.RequestListing(query, chooseQuietMillis()),
          CALL_TIMEOUT_MILLIS,
          reply -> {
            if (reply instanceof Message.Ack) {
              listerTimeoutMillis +=
                  LISTER_LATENCY_FACTOR * (context.getTimeMillis() - startMillis);
            } else if (lister != null) {
              sendQuery();
            }
          });
    }
  }

  /** A further pass for the rest of a batch costs the more, the larger the cluster is. */
  private int chooseQuietMillis() {
    return context.environment.getClusterView().activeJobCount() > 1
        ? Math.clamp(workerCount / WORKERS_PER_QUIET_MILLI, MIN_QUIET_MILLIS, MAX_QUIET_MILLIS)
        : 0;
  }

  /** All drivers with the same view choose the same worker. */
  private @Nullable WorkerState chooseLister() {
    ClusterView view = context.environment.getClusterView();
    return view.workers().values().stream()
        .filter(worker -> WorkerEligibility.canRelay(worker, view))
        .findFirst()
        .map(worker -> workers.findById(worker.id()))
        .orElse(null);
  }

  private void sendQuery() {
    lister = null;
    startMillis = context.getTimeMillis();
    lastAnswerMillis = startMillis;
    List<WorkerInfo> recipients =
        requests.keySet().stream()
            .filter(worker -> !worker.isDown())
            .map(WorkerState::getInfo)
            .toList();
    context.environment.sendToWorkers(
        List.of(
            RelayMessage.Envelope.create(
                recipients, new ListingMessage.ListLocations(List.of(query)))));
  }

  /**
   * Makes the calls that are due. Returns the workers that have no list yet, or null while a
   * healthy one has had no fair chance to answer.
   */
  @Nullable List<PendingWorker> findPendingWorkers() {
    long now = context.getTimeMillis();
    if (lister != null && (hasFailed(lister, now) || now - startMillis > listerTimeoutMillis)) {
      sendQuery();
    }
    // The slower the answers arrive, the longer the rest may take. Calls would add to an overload.
    boolean silent =
        lister == null
            && now - lastAnswerMillis
                > Math.max(MIN_SILENCE_MILLIS, lastAnswerMillis - startMillis)
                    * (2 * requests.size() > workerCount ? 2 : 1);
    boolean allAsked = true;
    for (Map.Entry<WorkerState, Request> entry : requests.entrySet()) {
      WorkerState worker = entry.getKey();
      Request request = entry.getValue();
      if (request.directSinceMillis < 0 && silent) {
        request.directSinceMillis = now;
      }
      allAsked &=
          request.failureCount > 0
              || !worker.isHealthy()
              || (request.directSinceMillis >= 0
                  && now - request.directSinceMillis >= FIRST_CALL_MILLIS);
      if (request.inputTimeout != null && request.failure == null) {
        context.reportWait(
            ErrorCode.INPUT_UNRESPONSIVE,
            "its input on %s: %s".formatted(worker.getInfo().id(), request.inputTimeout.message()));
      }
    }
    callWorkers(now);
    return allAsked
        ? requests.entrySet().stream()
            .map(
                entry ->
                    new PendingWorker(
                        entry.getKey(),
                        entry.getValue().failure,
                        entry.getValue().inputTimeout != null))
            .toList()
        : null;
  }

  /** A brief lateness is common under overload, when every driver's own listing would add to it. */
  private static boolean hasFailed(WorkerState worker, long now) {
    return worker.isLost()
        || (!worker.isHealthy() && now - worker.getLastHealthyMillis() > 2 * MIN_SILENCE_MILLIS);
  }

  private void callWorkers(long now) {
    long pendingBytes = 0;
    for (Map.Entry<WorkerState, Request> entry : requests.entrySet()) {
      Request request = entry.getValue();
      pendingBytes += request.callPending && entry.getKey().isHealthy() ? request.maxByteCount : 0;
    }
    List<Map.Entry<WorkerState, Request>> dueEntries =
        requests.entrySet().stream()
            .filter(entry -> !entry.getKey().isDown() && isCallDue(entry.getValue(), now))
            .sorted(Comparator.comparingLong(entry -> entry.getValue().nextCallMillis))
            .toList();
    for (Map.Entry<WorkerState, Request> entry : dueEntries) {
      if (pendingBytes >= MAX_FETCHED_BYTES) {
        return;
      }
      pendingBytes += entry.getValue().maxByteCount;
      callWorker(entry.getKey(), entry.getValue());
    }
  }

  private static boolean isCallDue(Request request, long now) {
    return request.directSinceMillis >= 0
        && !request.callPending
        && request.failure == null
        && now >= request.nextCallMillis;
  }

  private void callWorker(WorkerState worker, Request request) {
    request.callPending = true;
    context.callWorker(
        worker,
        new ListingMessage.FetchListing(query, request.maxByteCount),
        CALL_TIMEOUT_MILLIS,
        reply -> {
          request.callPending = false;
          request.nextCallMillis = context.getTimeMillis();
          switch (reply) {
            case ListingMessage.WorkerListing answer -> applyAnswer(answer);
            case Message.Failure(Reason reason) -> recordFailure(worker, request, reason);
            default -> request.nextCallMillis += CALL_RETRY_MILLIS;
          }
        });
  }

  private void applyAnswer(ListingMessage.WorkerListing answer) {
    WorkerState worker = workers.findById(answer.workerId());
    Request request = requests.get(worker);
    // The disk changes of the view describe only the process that the view names.
    if (worker == null
        || request == null
        || request.failure != null
        || answer.incarnation() != worker.getInfo().incarnation()) {
      return;
    }
    if (request.directSinceMillis < 0) {
      lister = null;
      lastAnswerMillis = context.getTimeMillis();
      request.directSinceMillis = lastAnswerMillis;
    }
    Reason failure = answer.failure();
    if (answer.listing() != null) {
      FileListing listing = RecordCodec.decode(FileListing.class, answer.listing());
      if (listing.mountVersion() == worker.getInfo().mountVersion()) {
        finishRequest(
            worker,
            listing.decompressFiles(),
            listing.marker(),
            listing.linkTargets(),
            listing.partsByDisk());
      } else {
        // The view lacks the disk changes that may have preceded this listing.
        request.nextCallMillis = context.getTimeMillis() + CALL_RETRY_MILLIS;
        context.reportWait(
            ErrorCode.INPUT_INCOMPLETE,
            "worker %s to register its changed mounts".formatted(answer.workerId()));
      }
    } else if (failure == null) {
      request.maxByteCount = Math.max(request.maxByteCount, answer.byteCount());
    } else if (failure.code() == ErrorCode.INPUT_NOT_FOUND) {
      finishRequest(worker, List.of(), null, List.of(), Map.of());
    } else {
      recordFailure(worker, request, failure);
    }
  }

  /** Passes on the list of {@code worker}, which is then no longer asked. */
  void finishRequest(
      WorkerState worker,
      List<InputFile> files,
      @Nullable MarkerIdentity marker,
      List<String> linkTargets,
      Map<String, DiskParts> partsByDisk) {
    requests.remove(worker);
    if (!query.work().reload()) {
      context.recordProgress();
    }
    consumer.addParts(worker, files, marker, linkTargets, partsByDisk);
  }

  /** Retries as often and for as long as a task would. */
  private void recordFailure(WorkerState worker, Request request, Reason reason) {
    long now = context.getTimeMillis();
    String workerId = worker.getInfo().id();
    context.logEvent("listing failed on %s with %s".formatted(workerId, reason.code()));
    if (request.failureCount++ == 0) {
      request.firstFailureMillis = context.getWaitClockMillis();
    }
    request.inputTimeout = reason.code() == ErrorCode.INPUT_UNRESPONSIVE ? reason : null;
    request.nextCallMillis = now + RetryPolicy.getBackoffMillis(request.failureCount);
    int maxFailureCount = RetryPolicy.getMaxFailureCount(reason.code());
    if (maxFailureCount == 1) {
      request.failure = SourceAccess.addWorkerIds(reason, List.of(worker));
    } else if (request.failureCount >= maxFailureCount
        || context.getWaitClockMillis() - request.firstFailureMillis
            >= context.settings.waitTimeoutMillis()) {
      request.failure =
          new Reason(
              reason.code(),
              "Listing the input failed %d times on %s: %s"
                  .formatted(request.failureCount, workerId, reason.message()));
    }
  }

  /** Ignores all later answers. */
  void cancelRequests() {
    context.listingConsumers.remove(query.queryId());
    requests.clear();
    lister = null;
  }
}

package com.bilwater.winnow.server.worker.input;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.ListingMessage;
import com.bilwater.winnow.protocol.message.ListingMessage.Query;
import com.bilwater.winnow.protocol.message.ListingMessage.WorkerListing;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.RelayMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.worker.relay.RelayEnvironment;
import com.bilwater.winnow.server.worker.relay.RelayTree;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers listing queries for the parts on this worker's disk. Each location is listed on its own,
 * so a hung mount delays no other answer. Thread-safe, and never blocks.
 */
public final class ListingService {
  /** What one report may carry. Drivers fetch the rest directly, within their own heap limits. */
  private static final int MAX_REPORTED_BYTES = 16 << 10;

  private static final int MAX_REPORTED_LISTING_BYTES = 2 << 10;

  /** How long finished answers wait for the other locations of their request. */
  private static final long REPORT_DELAY_MILLIS = 200;

  private static final int MIN_RELAY_DELAY_MILLIS = 5;
  private static final int MAX_RELAY_DELAY_MILLIS = 100;

  /** After this time a direct call learns that its listing is still running. */
  private static final long FETCH_WAIT_MILLIS = 1000;

  /** How long a listing waits to be fetched. A later call lists the location again. */
  private static final long RETENTION_MILLIS = 10_000;

  /** The unanswered queries of one {@link ListingMessage.ListLocations}. */
  private final class Report {
    private final RelayMessage.Route route;
    private final List<RelayMessage.Envelope> envelopes = new ArrayList<>();
    private final long startMillis = environment.getTimeMillis();
    private int pendingCount;
    private int byteCount;

    Report(RelayMessage.Route route, int pendingCount) {
      this.route = route;
      this.pendingCount = pendingCount;
    }

    synchronized void addAnswer(Query query, CompletableFuture<byte[]> listing) {
      int maxByteCount = Math.min(MAX_REPORTED_LISTING_BYTES, MAX_REPORTED_BYTES - byteCount);
      byte[] payload = Message.encodeMessage(takeAnswer(query, listing, maxByteCount));
      envelopes.add(new RelayMessage.Envelope(List.of(query.driver()), payload));
      byteCount += payload.length;
      if (--pendingCount == 0) {
        sendAnswers();
      } else if (envelopes.size() == 1) {
        environment.scheduleAction(REPORT_DELAY_MILLIS, this::sendAnswers);
      }
    }

    private synchronized void sendAnswers() {
      if (!envelopes.isEmpty()) {
        // The longer the listings have taken, the further apart the workers' answers arrive.
        long elapsedMillis = environment.getTimeMillis() - startMillis;
        tree.distributeReports(
            route,
            List.copyOf(envelopes),
            Math.clamp(elapsedMillis / 2, MIN_RELAY_DELAY_MILLIS, MAX_RELAY_DELAY_MILLIS));
        envelopes.clear();
      }
    }
  }

  private final WorkerInfo worker;
  private final RelayTree tree;
  private final RelayEnvironment environment;
  private final Function<Query, CompletableFuture<byte[]>> lister;
  private final Map<Query, CompletableFuture<byte[]>> listingsByQuery = new ConcurrentHashMap<>();

  /** Creates the service; {@code lister} starts to build an encoded {@link FileListing}. */
  public ListingService(
      WorkerInfo worker,
      RelayTree tree,
      RelayEnvironment environment,
      Function<Query, CompletableFuture<byte[]>> lister) {
    this.worker = worker;
    this.tree = tree;
    this.environment = environment;
    this.lister = lister;
  }

  /** Lists the locations of {@code request}, and reports on {@code route}. */
  public void listLocations(ListingMessage.ListLocations request, RelayMessage.Route route) {
    Report report = new Report(route, request.queries().size());
    for (Query query : request.queries()) {
      CompletableFuture<byte[]> listing = listingsByQuery.computeIfAbsent(query, lister);
      var _ = listing.whenComplete((_, _) -> report.addAnswer(query, listing));
    }
  }

  /** Returns the reply to {@code request}. */
  public CompletableFuture<Message> fetchListing(ListingMessage.FetchListing request) {
    CompletableFuture<byte[]> listing = listingsByQuery.computeIfAbsent(request.query(), lister);
    CompletableFuture<Message> reply = new CompletableFuture<>();
    var _ =
        listing.whenComplete(
            (_, _) ->
                reply.complete(
                    takeAnswer(
                        request.query(), listing, reply.isDone() ? 0 : request.maxByteCount())));
    if (!reply.isDone()) {
      environment.scheduleAction(
          FETCH_WAIT_MILLIS, () -> reply.complete(createAnswer(request.query(), 0, null, null)));
    }
    return reply;
  }

  /** Describes a finished {@code listing}, and keeps it if it exceeds {@code maxByteCount}. */
  private WorkerListing takeAnswer(
      Query query, CompletableFuture<byte[]> listing, int maxByteCount) {
    byte[] bytes = listing.isCompletedExceptionally() ? null : listing.resultNow();
    if (maxByteCount == 0 || (bytes != null && bytes.length > maxByteCount)) {
      environment.scheduleAction(RETENTION_MILLIS, () -> listingsByQuery.remove(query));
    } else {
      listingsByQuery.remove(query, listing);
    }
    return bytes == null
        ? createAnswer(query, 0, null, describeFailure(query, listing.exceptionNow()))
        : createAnswer(query, bytes.length, bytes.length > maxByteCount ? null : bytes, null);
  }

  private static Reason describeFailure(Query query, Throwable failure) {
    return failure instanceof WinnowException exception
        ? exception.getReason()
        : new Reason(
            ErrorCode.TASK_FAILED,
            "Listing %s failed: %s".formatted(query.work().location(), failure));
  }

  private WorkerListing createAnswer(
      Query query, int byteCount, byte @Nullable [] listing, @Nullable Reason failure) {
    return new WorkerListing(
        query.lease(),
        query.queryId(),
        worker.id(),
        worker.incarnation(),
        byteCount,
        listing,
        failure);
  }
}

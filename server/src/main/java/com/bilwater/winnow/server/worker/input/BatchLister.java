package com.bilwater.winnow.server.worker.input;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.message.ListingMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.RelayMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.policy.ClusterView;
import com.bilwater.winnow.server.worker.relay.RelayEnvironment;
import com.bilwater.winnow.server.worker.relay.RelayTree;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Joins the listing queries of many drivers into one message per worker, and forwards the answers.
 * It keeps no listing, so every answer is newer than its query. Thread-safe, and never blocks.
 */
public final class BatchLister {
  /** A pass starts once no query has arrived for this long. */
  private static final long MIN_QUIET_MILLIS = 10;

  /** The drivers of a batch start one after another, the more slowly the busier their hosts are. */
  private static final long MAX_COLLECTION_MILLIS = 250;

  /** Queries that arrive during a pass wait until most workers have answered, or for this long. */
  private static final long MAX_PASS_MILLIS = 500;

  private static final int MAX_QUERY_COUNT = 256;
  private static final int MIN_FORWARDING_DELAY_MILLIS = 5;
  private static final int MAX_FORWARDING_DELAY_MILLIS = 100;

  private final RelayTree tree;
  private final RelayEnvironment environment;
  private final Consumer<Consumer<ClusterView>> viewSource;
  private final List<ListingMessage.Query> queries = new ArrayList<>();
  private boolean passScheduled;
  private long firstQueryMillis;
  private long lastQueryMillis;
  private long passStartMillis;
  private int passCount;

  /** The answers that the next pass waits for. */
  private int awaitedCount;

  /** Creates a lister; {@code viewSource} passes on a view that is no older than its call. */
  public BatchLister(
      RelayTree tree, RelayEnvironment environment, Consumer<Consumer<ClusterView>> viewSource) {
    this.tree = tree;
    this.environment = environment;
    this.viewSource = viewSource;
  }

  /** Returns the reply to a {@link ListingMessage.RequestListing}. */
  public synchronized Message addQuery(ListingMessage.Query query) {
    if (queries.size() >= MAX_QUERY_COUNT) {
      return new Message.Failure(
          new Reason(
              ErrorCode.CLUSTER_UNAVAILABLE,
              "The lister already has %d queries".formatted(MAX_QUERY_COUNT)));
    }
    lastQueryMillis = environment.getTimeMillis();
    firstQueryMillis = queries.isEmpty() ? lastQueryMillis : firstQueryMillis;
    queries.add(query);
    schedulePass();
    return new Message.Ack();
  }

  /** Sends each answer on to its driver. The longer a pass has taken, the more share a message. */
  public synchronized void forwardListings(ListingMessage.Listings listings) {
    int delayMillis =
        Math.clamp(
            (environment.getTimeMillis() - passStartMillis) / 4,
            MIN_FORWARDING_DELAY_MILLIS,
            MAX_FORWARDING_DELAY_MILLIS);
    for (RelayMessage.Envelope envelope : listings.envelopes()) {
      tree.forwardReports(
          RelayMessage.Route.createDirect(envelope.recipients().getFirst()),
          List.of(envelope.payload()),
          delayMillis);
    }
    awaitedCount = Math.max(0, awaitedCount - listings.envelopes().size());
    schedulePass();
  }

  private void schedulePass() {
    if (!passScheduled && awaitedCount == 0 && !queries.isEmpty()) {
      passScheduled = true;
      environment.scheduleAction(0, this::awaitQuiet);
    }
  }

  /** The longer queries have kept arriving, the longer a pause must be to end the collection. */
  private synchronized void awaitQuiet() {
    long quietMillis = Math.max(MIN_QUIET_MILLIS, lastQueryMillis - firstQueryMillis);
    long delayMillis =
        Math.min(lastQueryMillis + quietMillis, firstQueryMillis + MAX_COLLECTION_MILLIS)
            - environment.getTimeMillis();
    if (delayMillis > 0) {
      environment.scheduleAction(delayMillis, this::awaitQuiet);
    } else {
      viewSource.accept(this::startPass);
    }
  }

  private synchronized void startPass(ClusterView view) {
    List<WorkerInfo> workers =
        view.workers().values().stream()
            .filter(worker -> worker.state() != WorkerInfo.State.DOWN)
            .toList();
    tree.scatterMessages(
        view,
        List.of(
            RelayMessage.Envelope.create(
                workers, new ListingMessage.ListLocations(List.copyOf(queries)))));
    awaitedCount = queries.size() * workers.size() * 3 / 4;
    queries.clear();
    passScheduled = false;
    passStartMillis = environment.getTimeMillis();
    int passIndex = ++passCount;
    environment.scheduleAction(MAX_PASS_MILLIS, () -> endPass(passIndex));
  }

  private synchronized void endPass(int passIndex) {
    if (passIndex == passCount) {
      awaitedCount = 0;
      schedulePass();
    }
  }
}

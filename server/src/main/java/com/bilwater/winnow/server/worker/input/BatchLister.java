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
 * Joins the listing queries of many drivers into one message per worker. The answers return through
 * the last relay of each worker. It keeps no listing, so every answer is newer than its query.
 * Thread-safe, and never blocks.
 */
public final class BatchLister {
  /** The drivers of a batch start one after another, the more slowly the busier their hosts are. */
  private static final long MAX_COLLECTION_MILLIS = 250;

  private static final int MAX_QUERY_COUNT = 256;

  private final RelayTree tree;
  private final RelayEnvironment environment;
  private final Consumer<Consumer<ClusterView>> viewSource;
  private final List<ListingMessage.Query> queries = new ArrayList<>();
  private boolean passScheduled;
  private long firstQueryMillis;
  private long lastQueryMillis;

  /** A pass starts once no query has arrived for this long. */
  private long minQuietMillis;

  /** Creates a lister; {@code viewSource} passes on a view that is no older than its call. */
  public BatchLister(
      RelayTree tree, RelayEnvironment environment, Consumer<Consumer<ClusterView>> viewSource) {
    this.tree = tree;
    this.environment = environment;
    this.viewSource = viewSource;
  }

  /** Returns the reply to a {@link ListingMessage.RequestListing}. */
  public synchronized Message addQuery(ListingMessage.Query query, int quietMillis) {
    if (queries.size() >= MAX_QUERY_COUNT) {
      return new Message.Failure(
          new Reason(
              ErrorCode.CLUSTER_UNAVAILABLE,
              "The lister already has %d queries".formatted(MAX_QUERY_COUNT)));
    }
    lastQueryMillis = environment.getTimeMillis();
    firstQueryMillis = queries.isEmpty() ? lastQueryMillis : firstQueryMillis;
    queries.add(query);
    minQuietMillis = Math.max(minQuietMillis, quietMillis);
    if (!passScheduled) {
      passScheduled = true;
      environment.scheduleAction(0, this::awaitQuiet);
    }
    return new Message.Ack();
  }

  /** The longer queries have kept arriving, the longer a pause must be to end the collection. */
  private synchronized void awaitQuiet() {
    long quietMillis = Math.max(minQuietMillis, lastQueryMillis - firstQueryMillis);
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
    queries.clear();
    passScheduled = false;
    minQuietMillis = 0;
  }
}

package com.bilwater.winnow.server.worker;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.Holder;
import com.bilwater.winnow.protocol.message.ListingMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.RelayMessage;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.policy.ClusterView;
import com.bilwater.winnow.server.worker.input.BatchLister;
import com.bilwater.winnow.server.worker.input.ListingService;
import com.bilwater.winnow.server.worker.relay.RelayEnvironment;
import com.bilwater.winnow.server.worker.relay.RelayLimits;
import com.bilwater.winnow.server.worker.relay.RelayTree;
import com.bilwater.winnow.server.worker.task.StageReporter;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Connects a worker's relay tree to the services whose messages it carries. Never blocks. */
public final class ControlRouter {
  /** The rest of the worker. No method blocks. */
  public interface Node extends RelayEnvironment {
    /** Passes to {@code action} a view that is no older than this call. */
    void runWithFreshView(Consumer<ClusterView> action);

    /** Starts to build the encoded {@link FileListing} of {@code query}. */
    CompletableFuture<byte[]> startListing(ListingMessage.Query query);

    /** Passes {@code report} to its driver, if this worker hosts it. */
    void postReport(DriverMessage.Report report, int encodedBytes);
  }

  private final Node node;
  private final RelayTree tree;
  private final BatchLister lister;
  private final ListingService listings;
  private final StageReporter stages;

  public ControlRouter(
      WorkerInfo worker, RelayLimits limits, Node node, StageReporter.Environment attempts) {
    this.node = node;
    tree = new RelayTree(Holder.create(worker), limits, node, this::handlePayload);
    lister = new BatchLister(tree, node, node::runWithFreshView);
    listings = new ListingService(worker, tree, node, node::startListing);
    stages = new StageReporter(worker, tree, attempts);
  }

  public RelayTree getTree() {
    return tree;
  }

  public StageReporter getStages() {
    return stages;
  }

  /** Returns the reply to a call. */
  public CompletableFuture<Message> startCall(ListingMessage request) {
    return switch (request) {
      case ListingMessage.RequestListing(ListingMessage.Query query, int quietMillis) ->
          CompletableFuture.completedFuture(lister.addQuery(query, quietMillis));
      case ListingMessage.FetchListing fetch -> listings.fetchListing(fetch);
      default ->
          CompletableFuture.completedFuture(
              new Message.Failure(createUnexpected(request).getReason()));
    };
  }

  private void handlePayload(Message message, int encodedBytes, RelayMessage.Route route) {
    switch (message) {
      case DriverMessage.Report report -> node.postReport(report, encodedBytes);
      case TaskMessage.RunStage request -> stages.handleMessage(request, route);
      case ListingMessage.ListLocations request -> listings.listLocations(request, route);
      default -> throw createUnexpected(message);
    }
  }

  private static WinnowException createUnexpected(Message message) {
    return new WinnowException(
        ErrorCode.INVALID_PARAMETER,
        "A worker does not serve %s on this path".formatted(message.getClass().getSimpleName()));
  }
}

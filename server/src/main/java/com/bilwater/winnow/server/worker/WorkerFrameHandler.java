package com.bilwater.winnow.server.worker;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.ListingMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.RelayMessage;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.protocol.transport.FrameHandler;
import com.bilwater.winnow.protocol.transport.MessageStream;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.StreamHandler;
import com.bilwater.winnow.server.storage.StorageService;
import com.bilwater.winnow.server.worker.driverhost.DriverHost;
import com.bilwater.winnow.server.worker.health.FrameForwarder;
import com.bilwater.winnow.server.worker.health.TransferProbe;
import com.bilwater.winnow.server.worker.membership.MembershipAgent;
import com.bilwater.winnow.server.worker.task.PartStreamHandler;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Routes the requests that a worker serves on its event loops, where nothing may block. */
final class WorkerFrameHandler implements FrameHandler<Message> {
  private final WorkerInfo workerInfo;
  private final LongSupplier catalogId;
  private final FrameForwarder forwarder;
  private final ControlRouter control;
  private final DriverHost drivers;
  private final MembershipAgent membership;
  private final StorageService storage;
  private final PartStreamHandler parts;

  /** Creates a handler that forwards over {@code directClient}. */
  WorkerFrameHandler(
      WorkerInfo workerInfo,
      LongSupplier catalogId,
      RpcClient<Message> directClient,
      ControlRouter control,
      DriverHost drivers,
      MembershipAgent membership,
      StorageService storage,
      PartStreamHandler parts) {
    this.parts = parts;
    this.membership = membership;
    this.storage = storage;
    this.control = control;
    this.drivers = drivers;
    this.workerInfo = workerInfo;
    this.catalogId = catalogId;
    forwarder = new FrameForwarder(directClient);
  }

  /** An envelope for another catalog or process stays, and is refused. */
  @Override
  public Message unwrapRequest(Message request) {
    return switch (request) {
      case Message.ForCatalog bound when bound.catalogId() == catalogId.getAsLong() ->
          unwrapRequest(Message.decodeMessage(bound.request()));
      case Message.ForProcess bound when bound.incarnation() == workerInfo.incarnation() ->
          unwrapRequest(Message.decodeMessage(bound.request()));
      default -> request;
    };
  }

  @Override
  public boolean handleMessage(Message message, int encodedBytes) {
    return switch (message) {
      case Message.Forward _ -> forwarder.handleMessage(message, encodedBytes);
      case RelayMessage relayed -> {
        control.getTree().handleMessage(relayed);
        yield true;
      }
      default -> false;
    };
  }

  @Override
  public @Nullable CompletableFuture<Message> startCall(Message request) {
    return switch (request) {
      case Message.Forward _ -> forwarder.startCall(request);
      case Message.Probe _ -> CompletableFuture.completedFuture(new Message.Ack());
      case TaskMessage.RunStage stage -> control.getStages().startCall(stage);
      case ListingMessage call -> control.startCall(call);
      case DriverMessage.Request call -> drivers.submitRequest(call);
      default -> null;
    };
  }

  @Override
  public StreamHandler<Message> acceptStream(Message request, MessageStream<Message> stream) {
    return switch (request) {
      case Message.Forward _ -> forwarder.acceptStream(request, stream);
      case Message.Probe probe -> TransferProbe.acceptStream(probe, stream);
      case BlockMessage.OpenWrite open when open.workerIncarnation() != workerInfo.incarnation() ->
          throw new WinnowException(
              ErrorCode.INPUT_FRACTION_EXCEEDED,
              "The share is for another process of worker " + workerInfo.id());
      case BlockMessage.OpenWrite _ when !membership.hasRegistered() ->
          throw new WinnowException(
              ErrorCode.CLUSTER_UNAVAILABLE,
              "Worker %s does not know the current epochs yet".formatted(workerInfo.id()));
      case TaskMessage.ReadPart read -> parts.acceptStream(read, stream);
      case BlockMessage _ -> {
        // The ids of a rejected worker's blocks may name other contents in the caller's catalog.
        if (membership.findRejection().isPresent()) {
          throw new WinnowException(
              ErrorCode.CLUSTER_UNAVAILABLE, "The leader has rejected worker " + workerInfo.id());
        }
        yield storage.acceptStream(request, stream);
      }
      case Message.ForCatalog _, Message.ForProcess _ ->
          throw new WinnowException(
              ErrorCode.CLUSTER_UNAVAILABLE,
              "Worker %s is not the process, or lacks the catalog, that the request names"
                  .formatted(workerInfo.id()));
      default -> FrameHandler.super.acceptStream(request, stream);
    };
  }
}

package com.bilwater.winnow.protocol.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.core.memory.HeapUse;
import com.bilwater.winnow.protocol.message.RequestTypes;
import com.bilwater.winnow.runtime.NodeCounter;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decodes requests on the event loop, and passes each to the {@link FrameHandler} or, if that
 * declines it, to the {@link RequestHandler} on a thread.
 */
final class RequestProcessor<M> {
  private static final Logger LOGGER = LoggerFactory.getLogger(RequestProcessor.class);
  private static final int MAX_ERROR_LENGTH = 2000;

  private static final int MAX_PLATFORM_THREADS = 32;
  private static final int MIN_HANDLER_LIMIT = 2048;

  private final ElasticExecutor executor = new ElasticExecutor("rpc-server");
  private final Class<M> messageType;
  private final RequestHandler<M> requestHandler;
  private final FrameHandler<M> frameHandler;
  private final TransportOptions options;

  /** A request beyond this limit is dropped, as if the network had lost it. */
  private final Semaphore handlerPermits;

  private final HeapAccount heap = HeapAccount.getInstance();

  RequestProcessor(
      Class<M> messageType,
      RequestHandler<M> requestHandler,
      FrameHandler<M> frameHandler,
      TransportOptions options) {
    this.messageType = messageType;
    this.requestHandler = requestHandler;
    this.frameHandler = frameHandler;
    this.options = options;
    handlerPermits = new Semaphore(Math.max(MIN_HANDLER_LIMIT, options.maxServerConnections()));
  }

  void handleMessage(byte[] bytes) {
    try {
      M message = decodeRequest(bytes);
      if (frameHandler.handleMessage(message, bytes.length)) {
        return;
      }
      HeapAccount.Reservation reservation =
          heap.tryReserve(HeapUse.RECEIVED_MESSAGES, bytes.length);
      if (reservation == null) {
        NodeCounter.TRANSPORT_DROPPED_MESSAGES.addCount(1);
      } else if (!tryStartHandler(() -> runMessage(message, reservation))) {
        reservation.close();
      }
    } catch (RuntimeException e) {
      var _ = describeFailure(e);
    }
  }

  private void runMessage(M message, HeapAccount.Reservation reservation) {
    try (reservation) {
      var _ = requestHandler.handleRequest(message);
    } catch (Exception e) {
      var _ = describeFailure(e);
    }
  }

  void handleCall(Connection connection, int id, byte[] bytes) {
    try {
      M request = decodeRequest(bytes);
      CompletableFuture<M> reply = frameHandler.startCall(request);
      if (reply != null) {
        var _ = reply.whenComplete((_, _) -> answerCall(connection, id, () -> getResult(reply)));
      } else if (!tryStartHandler(
          () -> answerCall(connection, id, () -> requestHandler.handleRequest(request)))) {
        connection.dropRequest();
      }
    } catch (RuntimeException e) {
      connection.sendReply(FrameType.ERROR, id, describeFailure(e).getBytes(UTF_8));
    }
  }

  private M getResult(CompletableFuture<M> reply) throws Exception {
    try {
      return reply.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof Exception cause ? cause : e;
    }
  }

  private void answerCall(Connection connection, int id, Callable<M> replySource) {
    FrameType type = FrameType.ERROR;
    byte[] payload = "The request handler threw an error".getBytes(UTF_8);
    try {
      byte[] reply = RecordCodec.encode(messageType, replySource.call());
      TransportOptions.checkMessageLength(reply.length, options.maxMessageBytes());
      type = FrameType.REPLY;
      payload = reply;
    } catch (Exception e) {
      payload = describeFailure(e).getBytes(UTF_8);
    } finally {
      connection.sendReply(type, id, payload);
    }
  }

  void handleStream(WireStream stream, byte[] bytes) {
    stream.accept(
        () -> {
          EncodedStream<M> encoded = new EncodedStream<>(messageType, stream);
          return encoded.wrapHandler(frameHandler.acceptStream(decodeRequest(bytes), encoded));
        });
  }

  private boolean tryStartHandler(Runnable action) {
    if (!handlerPermits.tryAcquire()) {
      NodeCounter.TRANSPORT_DROPPED_MESSAGES.addCount(1);
      return false;
    }
    executor.executeAction(
        () -> {
          try {
            action.run();
          } finally {
            handlerPermits.release();
          }
        },
        MAX_PLATFORM_THREADS);
    return true;
  }

  private M decodeRequest(byte[] bytes) {
    M request = RecordCodec.decode(messageType, bytes);
    RequestTypes.countRequest(NodeCounter.HANDLED_REQUESTS, request);
    return frameHandler.unwrapRequest(request);
  }

  /** Logs {@code failure} if it is a defect, and returns its text for the caller. */
  private static String describeFailure(Exception failure) {
    if (failure instanceof RuntimeException) {
      LOGGER.warn("Request handler failed", failure);
    }
    String text = failure.toString();
    return text.substring(0, Math.min(text.length(), MAX_ERROR_LENGTH));
  }
}

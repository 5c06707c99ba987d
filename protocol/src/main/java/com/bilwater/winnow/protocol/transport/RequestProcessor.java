package com.bilwater.winnow.protocol.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.protocol.message.RequestTypes;
import com.bilwater.winnow.protocol.transport.TransportException.Kind;
import com.bilwater.winnow.runtime.NodeCounter;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decodes one request, runs the handler, and sends its reply or its exception. */
final class RequestProcessor<M> {
  private static final Logger LOGGER = LoggerFactory.getLogger(RequestProcessor.class);
  private static final int MAX_UNRESERVED_BYTES = 16 << 10;
  private static final int MAX_ERROR_LENGTH = 2000;

  private final Class<M> messageType;
  private final RequestHandler<M> handler;
  private final TransportOptions options;

  /** Bounds the total size of the large messages that are being received. */
  private final Semaphore receiveBudgetBytes;

  RequestProcessor(Class<M> messageType, RequestHandler<M> handler, TransportOptions options) {
    this.messageType = messageType;
    this.handler = handler;
    this.options = options;
    this.receiveBudgetBytes = new Semaphore(options.maxMessageBytes());
  }

  /** Processes the request whose header {@code connection} has just read. */
  void processRequest(Connection connection) throws IOException {
    byte[] requestBytes = readMessage(connection);
    Body replyBody = Body.EMPTY;
    byte[] replyBytes;
    try {
      M request = RecordCodec.decode(messageType, requestBytes);
      RequestTypes.countRequest(NodeCounter.HANDLED_REQUESTS, request);
      Reply<M> reply = handler.handleRequest(request, connection);
      replyBody = reply.body();
      replyBytes = RecordCodec.encode(messageType, reply.message());
      Connection.checkMessageLength(replyBytes.length, options.maxMessageBytes());
    } catch (Exception e) {
      replyBody.close();
      if (e instanceof RuntimeException) {
        LOGGER.warn("Request handler failed", e);
      }
      String text = e.toString();
      byte[] error = text.substring(0, Math.min(text.length(), MAX_ERROR_LENGTH)).getBytes(UTF_8);
      sendReply(connection, Connection.ERROR_FRAME, error, Body.EMPTY);
      return;
    }
    sendReply(connection, Connection.MESSAGE_FRAME, replyBytes, replyBody);
  }

  private static void sendReply(Connection connection, byte frameType, byte[] message, Body body)
      throws IOException {
    try (body) {
      connection.discardBody();
      connection.writeFrame(frameType, message, body);
    }
  }

  private byte[] readMessage(Connection connection) throws IOException {
    int messageLength = connection.getMessageLength();
    if (messageLength <= MAX_UNRESERVED_BYTES) {
      return connection.readMessage();
    }
    try {

      if (!NodeRuntime.getCurrent()
          .tryAcquire(receiveBudgetBytes, messageLength, options.stallTimeout())) {
        throw new TransportException(
            Kind.TIMEOUT, "No memory became free for a message of " + messageLength + " bytes");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new TransportException(Kind.CANCELLED, "Interrupted while receiving a message", e);
    }
    try {
      return connection.readMessage();
    } finally {
      receiveBudgetBytes.release(messageLength);
    }
  }
}

package com.bilwater.winnow.protocol.transport;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.codec.MalformedRecordException;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.protocol.message.RequestTypes;
import com.bilwater.winnow.protocol.transport.TransportException.Kind;
import com.bilwater.winnow.runtime.NodeCounter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The client of a {@link ConnectionTable}. */
final class MultiplexedClient<M> implements RpcClient<M> {
  /** A stream that expects more uses a bulk connection. */
  private static final long MAX_CONTROL_STREAM_BYTES = 256 << 10;

  private final TransportResources resources = TransportResources.getInstance();
  private final Class<M> messageType;
  private final ConnectionTable table;
  private final int maxMessageBytes;

  MultiplexedClient(Class<M> messageType, ConnectionTable table, TransportOptions options) {
    this.messageType = messageType;
    this.table = table;
    maxMessageBytes = options.maxMessageBytes();
  }

  @Override
  public void sendMessage(String address, M message) {
    byte[] bytes;
    try {
      bytes = encodeRequest(message);
    } catch (TransportException e) {
      throw new IllegalArgumentException(describeFailure(e, message, address).getMessage(), e);
    }
    Connection connection;
    do {
      connection = table.getConnection(address, false);
    } while (!connection.trySendMessage(bytes));
    table.failIfClosed(connection);
  }

  @Override
  public M call(String address, M request, Duration timeout) throws TransportException {
    EventLoop.requireBlockingAllowed();
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    new Call<>(address, request, reply, bytes -> bytes).start(request, timeout);
    try {
      return decodeReply(reply.get());
    } catch (ExecutionException e) {
      // The copy has the caller's stack.
      TransportException failure = (TransportException) requireNonNull(e.getCause());
      throw new TransportException(
          failure.getKind(), String.valueOf(failure.getMessage()), failure.getCause());
    } catch (TransportException e) {
      throw describeFailure(e, request, address);
    } catch (InterruptedException e) {
      reply.cancel(false);
      Thread.currentThread().interrupt();
      throw describeFailure(ConnectionTable.createCancellation(), request, address);
    }
  }

  @Override
  public CompletableFuture<M> callAsync(String address, M request, Duration timeout) {
    CompletableFuture<M> reply = new CompletableFuture<>();
    try {
      new Call<>(address, request, reply, this::decodeReply).start(request, timeout);
    } catch (RuntimeException e) {
      reply.completeExceptionally(e);
    }
    return reply;
  }

  @Override
  public MessageStream<M> openStream(
      String address,
      M request,
      StreamPriority priority,
      long expectedBytes,
      StreamHandler<M> handler) {
    byte[] bytes = RecordCodec.encode(messageType, request);
    WireStream.checkMessageSize(bytes);
    RequestTypes.countRequest(NodeCounter.SENT_REQUESTS, request);
    WireStream stream = createStream(address, isBulk(address, expectedBytes), priority);
    EncodedStream<M> encoded = new EncodedStream<>(messageType, stream);
    stream.open(StreamKind.APPLICATION, bytes, encoded.wrapHandler(handler));
    return encoded;
  }

  /** A small stream is not worth a second handshake with the same peer. */
  private boolean isBulk(String address, long expectedBytes) {
    return expectedBytes > MAX_CONTROL_STREAM_BYTES || table.hasOnlyBulkConnection(address);
  }

  private WireStream createStream(String address, boolean bulk, StreamPriority priority) {
    while (true) {
      Connection connection = table.getConnection(address, bulk);
      WireStream stream = connection.tryCreateStream(priority);
      if (stream != null) {
        table.failIfClosed(connection);
        return stream;
      }
    }
  }

  @Override
  public void addDisconnectListener(Consumer<String> listener) {
    table.addDisconnectListener(listener);
  }

  @Override
  public void openConnection(String address, long expectedBytes) {
    table.failIfClosed(table.getConnection(address, isBulk(address, expectedBytes)));
  }

  @Override
  public void cancelCalls(String address) {
    table.closeConnections(address);
  }

  @Override
  public void close() {
    table.close();
  }

  /** The peer may have restarted, or closed the connection, since that was opened. */
  private static boolean isRepeatable(TransportException failure) {
    return failure.getKind() == Kind.CONNECTION_RESET;
  }

  private byte[] encodeRequest(M request) throws TransportException {
    byte[] bytes = RecordCodec.encode(messageType, request);
    TransportOptions.checkMessageLength(bytes.length, maxMessageBytes);
    RequestTypes.countRequest(NodeCounter.SENT_REQUESTS, request);
    return bytes;
  }

  private M decodeReply(byte[] bytes) throws TransportException {
    try {
      return RecordCodec.decode(messageType, bytes);
    } catch (MalformedRecordException e) {
      throw TransportException.wrapFailure(Kind.PROTOCOL_ERROR, e);
    }
  }

  private TransportException describeFailure(TransportException cause, M request, String address) {
    return cause.describeCall(request.getClass().getSimpleName(), address);
  }

  private interface Decoder<T> {
    T decodeReply(byte[] bytes) throws TransportException;
  }

  /** Completes {@code reply}, whose cancellation ends the call. */
  private final class Call<T> implements Connection.ReplyListener {
    private final String address;
    private final String requestName;
    private final CompletableFuture<T> reply;
    private final Decoder<T> decoder;

    /** The encoded request, while it may be sent once more. */
    private volatile byte @Nullable [] repeatableRequest;

    private volatile Runnable abandonment = () -> {};

    Call(String address, M request, CompletableFuture<T> reply, Decoder<T> decoder) {
      this.address = address;
      this.requestName = request.getClass().getSimpleName();
      this.reply = reply;
      this.decoder = decoder;
    }

    void start(M request, Duration timeout) {
      EventLoop loop = resources.controlLoop;
      long deadlineNanos = resources.runtime.getTimeNanos() + timeout.toNanos();
      try {
        sendRequest(encodeRequest(request), true);
      } catch (TransportException e) {
        failCall(e);
        return;
      }
      EventLoop.Timer timer =
          loop.scheduleTimer(
              deadlineNanos,
              () -> {
                // A caller that repeats the call must find a silent connection retired.
                abandonment.run();
                failCall(TransportException.createTimeout(timeout));
              });
      var _ =
          reply.handle(
              (_, failure) -> {
                loop.cancelTimer(timer);
                if (failure != null) {
                  abandonment.run();
                }
                return null;
              });
    }

    private void sendRequest(byte[] bytes, boolean first) {
      while (true) {
        Connection connection = table.getConnection(address, false);
        repeatableRequest = first && connection.isEstablished() ? bytes : null;
        Connection.Call call = connection.tryStartCall(bytes, this);
        if (call != null) {
          table.failIfClosed(connection);
          abandonment = () -> connection.abandonCall(call);
          if (reply.isDone()) {
            abandonment.run();
          }
          return;
        }
      }
    }

    @Override
    public void handleReply(byte[] bytes) {
      try {
        reply.complete(decoder.decodeReply(bytes));
      } catch (TransportException e) {
        failCall(e);
      }
    }

    @Override
    public void handleFailure(TransportException failure) {
      byte[] bytes = repeatableRequest;
      if (bytes != null && isRepeatable(failure) && !reply.isDone()) {
        sendRequest(bytes, false);
      } else {
        failCall(failure);
      }
    }

    private void failCall(TransportException failure) {
      reply.completeExceptionally(failure.describeCall(requestName, address));
    }
  }
}

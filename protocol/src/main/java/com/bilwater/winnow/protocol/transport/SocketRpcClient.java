package com.bilwater.winnow.protocol.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.codec.MalformedRecordException;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.protocol.message.RequestTypes;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.TransportException.Kind;
import com.bilwater.winnow.runtime.NodeCounter;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The TCP client. A blocking call does its own I/O, with no thread hand-off. An asynchronous call
 * is a blocking call on a pooled platform thread or, when many are outstanding, a virtual thread.
 */
final class SocketRpcClient<M> implements RpcClient<M> {
  private static final int MAX_PLATFORM_THREADS = 16;

  /** Bounds {@link #peerAddresses}, which grows with every restart of a peer on another port. */
  private static final int MAX_PEER_ADDRESSES = 16_384;

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final Class<M> messageType;
  private final TransportOptions options;
  private final Handshake handshake;
  private final ConnectionPool pool;
  private final ElasticExecutor executor = new ElasticExecutor("rpc-client");
  private final Set<Call> activeCalls = ConcurrentHashMap.newKeySet();
  private final Set<String> peerAddresses = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  SocketRpcClient(Class<M> messageType, ClusterCredentials credentials, TransportOptions options) {
    this.messageType = messageType;
    this.options = options;
    this.handshake = new Handshake(credentials, options.tlsEnabled());
    this.pool = new ConnectionPool(options.maxIdleConnections());
  }

  @Override
  public Response<M> exchange(String address, M request, Body body, Duration timeout)
      throws TransportException {
    Call call = new Call(address, request, timeout);
    call.execute(Connection.BULK_FRAME, body);
    return call;
  }

  @Override
  public M call(String address, M request, Duration timeout) throws TransportException {
    return new Call(address, request, timeout).executeWithoutBodies();
  }

  @Override
  public CompletableFuture<M> callAsync(String address, M request, Duration timeout) {
    AsyncCall asyncCall = new AsyncCall(new Call(address, request, timeout));
    executor.executeAction(asyncCall, MAX_PLATFORM_THREADS);
    return asyncCall;
  }

  @Override
  public boolean hasIdleConnection(String address) {
    return pool.hasConnection(address);
  }

  @Override
  public void cancelCalls(String address) {
    activeCalls.stream().filter(call -> call.address.equals(address)).forEach(Call::cancel);
  }

  @Override
  public void close() {
    closed = true;
    pool.close();
    activeCalls.forEach(Call::cancel);
  }

  private void countConnection(String address) {
    NodeCounter.TRANSPORT_OPENED_CONNECTIONS.addCount(1);
    if (peerAddresses.size() >= MAX_PEER_ADDRESSES) {
      peerAddresses.clear();
    }
    if (peerAddresses.add(address)) {
      NodeCounter.TRANSPORT_PEERS.addCount(1);
    }
  }

  private final class AsyncCall extends CompletableFuture<M> implements Runnable {
    private final Call call;

    AsyncCall(Call call) {
      this.call = call;
    }

    @Override
    public void run() {
      try {
        complete(call.executeWithoutBodies());
      } catch (TransportException | RuntimeException e) {
        completeExceptionally(e);
      }
    }

    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
      boolean cancelled = super.cancel(mayInterruptIfRunning);
      call.cancel();
      return cancelled;
    }
  }

  private final class Call implements Response<M> {
    private final String address;
    private final M request;
    private final Duration timeout;
    private final long deadlineNanos;
    private @Nullable SocketStream socket;
    private @Nullable Connection connection;
    private @Nullable M reply;
    private boolean connecting;
    private boolean cancelled;

    Call(String address, M request, Duration timeout) {
      this.address = address;
      this.request = request;
      this.timeout = timeout;
      this.deadlineNanos = runtime.getTimeNanos() + timeout.toNanos();
    }

    M executeWithoutBodies() throws TransportException {
      execute(Connection.MESSAGE_FRAME, Body.EMPTY);
      close();
      return getMessage();
    }

    void execute(byte frameType, Body body) throws TransportException {
      activeCalls.add(this);
      try {
        byte[] replyBytes = sendRequest(frameType, body);
        if (requireNonNull(connection).getFrameType() == Connection.ERROR_FRAME) {
          throw new TransportException(Kind.REMOTE_ERROR, new String(replyBytes, UTF_8));
        }
        reply = RecordCodec.decode(messageType, replyBytes);
      } catch (IOException | MalformedRecordException e) {
        throw createFailure(e);
      } finally {
        if (reply == null) {
          close();
        }
      }
    }

    @Override
    public M getMessage() {
      return requireNonNull(reply);
    }

    @Override
    public long getRemainingBytes() {
      return connection == null ? 0 : connection.getRemainingBytes();
    }

    @Override
    public void readFully(ByteBuffer destination) throws TransportException {
      try {
        requireNonNull(connection, "The response is closed").readFully(destination);
      } catch (IOException e) {
        TransportException failure = createFailure(e);
        cancel();
        throw failure;
      }
    }

    @Override
    public synchronized void close() {
      activeCalls.remove(this);
      if (connection != null && connection.finishCall()) {
        pool.returnConnection(address, connection);
      } else if (socket != null) {
        socket.close();
      }
      connection = null;
      socket = null;
    }

    synchronized void cancel() {
      cancelled = true;
      if (socket != null) {
        socket.abort(Kind.CANCELLED);
      }
    }

    private byte[] sendRequest(byte frameType, Body body) throws IOException {
      try (body) {
        byte[] message = RecordCodec.encode(messageType, request);
        Connection.checkMessageLength(message.length, options.maxMessageBytes());
        Connection pooledConnection = pool.takeConnection(address);
        if (pooledConnection != null) {
          try {
            attachSocket(pooledConnection.getSocket());
            pooledConnection.checkKey();
            return exchangeFrames(pooledConnection, frameType, message, body);
          } catch (IOException e) {
            if (classifyFailure(e) != Kind.CONNECTION_RESET) {
              throw e;
            }
            pooledConnection.getSocket().close();
          }
        }
        return exchangeFrames(openConnection(), frameType, message, body);
      }
    }

    private Connection openConnection() throws IOException {
      InetSocketAddress socketAddress = Addresses.parseUnresolvedAddress(address);
      connecting = true;
      SocketStream newSocket = new SocketStream(runtime.openSocket(socketAddress));
      attachSocket(newSocket);
      newSocket.connect();
      connecting = false;
      countConnection(address);
      return handshake.authenticateServer(newSocket);
    }

    private byte[] exchangeFrames(Connection candidate, byte frameType, byte[] message, Body body)
        throws IOException {
      candidate.setStallTimeout(0);
      candidate.writeFrame(frameType, message, body);
      RequestTypes.countRequest(NodeCounter.SENT_REQUESTS, request);
      candidate.readHeader(options.maxMessageBytes());
      byte[] replyBytes = candidate.readMessage();
      candidate.setStallTimeout(Math.max(1, timeout.toNanos()));
      connection = candidate;
      return replyBytes;
    }

    private synchronized void attachSocket(SocketStream newSocket) {
      socket = newSocket;
      if (cancelled || closed) {
        newSocket.abort(Kind.CANCELLED);
      } else {
        newSocket.setDeadline(deadlineNanos);
      }
    }

    private synchronized Kind classifyFailure(Exception cause) {
      if (cause instanceof TransportException transportException) {
        return transportException.getKind();
      } else if (cause instanceof MalformedRecordException) {
        return Kind.PROTOCOL_ERROR;
      } else if (Thread.currentThread().isInterrupted()) {
        return Kind.CANCELLED;
      }
      Kind abortReason = socket == null ? null : socket.getAbortReason();
      if (abortReason != null) {
        return abortReason;
      }
      return connecting ? Kind.CONNECTION_REFUSED : Kind.CONNECTION_RESET;
    }

    private TransportException createFailure(Exception cause) {
      Kind kind = classifyFailure(cause);
      String detail =
          switch (kind) {
            case TIMEOUT -> "no reply within " + timeout.toMillis() + " ms";
            case CANCELLED -> "cancelled";
            default -> String.valueOf(cause.getMessage() == null ? cause : cause.getMessage());
          };
      String requestName = request.getClass().getSimpleName();
      return new TransportException(
          kind, requestName + " to " + address + " failed: " + detail, cause);
    }
  }
}

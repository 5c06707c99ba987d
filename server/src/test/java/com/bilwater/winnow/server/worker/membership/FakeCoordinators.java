package com.bilwater.winnow.server.worker.membership;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.UnaryOperator;

/** Three coordinators behind in-memory {@link RpcClient}s. "a" leads at first. */
final class FakeCoordinators {
  enum Fault {
    REFUSES_CONNECTIONS,
    TIMES_OUT,
    /** Calls end only when they are cancelled. */
    NEVER_REPLIES
  }

  record Call(String address, Message request) {
    @Override
    public String toString() {
      return address + " " + request.getClass().getSimpleName();
    }
  }

  final Map<String, Fault> faultsByAddress = new ConcurrentHashMap<>();
  final BlockingQueue<Call> calls = new LinkedBlockingQueue<>();
  volatile String leaderAddress = "a";
  volatile UnaryOperator<Message> leaderHandler = _ -> new Message.Ack();

  CoordinatorClient createClient() {
    return new CoordinatorClient(FakeClient::new, List.of("a", "b", "c"));
  }

  /** Removes the recorded calls, and describes those that the leader monitor did not make. */
  List<String> drainCalls() {
    List<Call> drained = new ArrayList<>();
    calls.drainTo(drained);
    return drained.stream()
        .filter(call -> !(call.request() instanceof MembershipMessage.FindLeader))
        .map(Call::toString)
        .toList();
  }

  private final class FakeClient implements RpcClient<Message> {
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

    @Override
    public Message call(String address, Message request, Duration timeout)
        throws TransportException {
      calls.add(new Call(address, request));
      switch (faultsByAddress.get(address)) {
        case null -> {}
        case REFUSES_CONNECTIONS ->
            throw new TransportException(TransportException.Kind.CONNECTION_REFUSED, address);
        case TIMES_OUT -> throw new TransportException(TransportException.Kind.TIMEOUT, address);
        case NEVER_REPLIES -> {
          closed.join();
          throw new TransportException(TransportException.Kind.CANCELLED, address);
        }
      }
      if (request instanceof MembershipMessage.Relay(byte[] bytes)) {
        return leaderHandler.apply(RecordCodec.decode(Message.class, bytes));
      }
      return address.equals(leaderAddress)
          ? leaderHandler.apply(request)
          : new MembershipMessage.NotLeader(leaderAddress);
    }

    @Override
    public CompletableFuture<Message> callAsync(String address, Message request, Duration timeout) {
      throw new UnsupportedOperationException("Coordinator requests block");
    }

    @Override
    public void sendMessage(String address, Message message) {
      calls.add(new Call(address, message));
    }

    @Override
    public void cancelCalls(String address) {
      throw new UnsupportedOperationException("Coordinator requests end when the client closes");
    }

    @Override
    public void close() {
      closed.complete(true);
    }
  }
}

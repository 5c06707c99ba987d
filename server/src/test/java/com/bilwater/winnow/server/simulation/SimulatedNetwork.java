package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.RelayMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Requests and replies with delay, loss, duplication and one-way partitions. */
final class SimulatedNetwork {
  private static final Logger LOG = LoggerFactory.getLogger(SimulatedNetwork.class);

  /** Drops what the {@code sources} send to the {@code targets}. */
  record Partition(Set<String> sources, Set<String> targets) {}

  /** Gives each message this probability of loss, of duplication, and of an extra delay. */
  record Degradation(double probability, int maxDelayMillis) {
    static final Degradation NONE = new Degradation(0, 1);
  }

  /** Sees each message that is sent, and returns the one to deliver. */
  interface Interceptor {
    Message interceptMessage(String source, String target, Message message);
  }

  /** Returns the extra delay of a message. */
  interface DelayRule {
    long getDelayMillis(String source, String target, Message message);
  }

  final List<Partition> partitions = new ArrayList<>();
  Degradation degradation = Degradation.NONE;
  Interceptor interceptor = (_, _, message) -> message;
  DelayRule delayRule = (_, _, _) -> 0;
  Consumer<Message> requestListener = _ -> {};
  private final EventLoop loop;
  private final Map<String, Map<String, String>> relaysByCaller = new HashMap<>();
  private final Map<String, SimulatedProcess> processes = new HashMap<>();

  SimulatedNetwork(EventLoop loop) {
    this.loop = loop;
  }

  void bindProcess(SimulatedProcess process) {
    processes.put(process.address, process);
    relaysByCaller.remove(process.address);
  }

  void setRelays(String caller, Map<String, String> relaysByAddress) {
    relaysByCaller.put(caller, relaysByAddress);
  }

  private @Nullable String findRelay(String caller, String callee) {
    return relaysByCaller.getOrDefault(caller, Map.of()).get(callee);
  }

  /** Returns whether a bulk transfer that {@code source} requests would succeed now. */
  boolean canTransfer(String source, String target) {
    String relay = findRelay(source, target);
    return relay == null
        ? canTransferDirectly(source, target)
        : canTransferDirectly(source, relay) && canTransferDirectly(relay, target);
  }

  boolean canTransferDirectly(String source, String target) {
    SimulatedProcess process = processes.get(target);
    return process.isAlive()
        && !process.isPaused()
        && !isPartitioned(source, target)
        && !isPartitioned(target, source);
  }

  /** Returns whether a partition drops any message from or to {@code address}. */
  boolean isOnPartition(String address) {
    return processes.keySet().stream()
        .anyMatch(peer -> isPartitioned(address, peer) || isPartitioned(peer, address));
  }

  private boolean isPartitioned(String source, String target) {
    for (Partition partition : partitions) {
      if (partition.sources().contains(source) && partition.targets().contains(target)) {
        return true;
      }
    }
    return false;
  }

  void sendRequest(
      SimulatedProcess source,
      String target,
      Message request,
      long timeoutMillis,
      Consumer<Message> onReply) {
    requestListener.accept(request);
    Call call = new Call(source, target, onReply);
    source.scheduleAction(timeoutMillis, () -> call.completeCall(new Message.Unreachable(true)));
    call.transmitMessage(source.address, target, request, call::deliverRequest);
    if (loop.drawBoolean(degradation.probability())) {
      call.transmitMessage(source.address, target, request, call::deliverRequest);
    }
  }

  /** Sends a one-way message. Its sender learns only of a broken connection. */
  void sendMessage(SimulatedProcess source, String target, Message message, Runnable onDisconnect) {
    Call call = new Call(source, target, _ -> onDisconnect.run());
    Message payload = findOnlyPayload(message);
    requestListener.accept(payload);
    Consumer<Message> receiver =
        delivered -> {
          SimulatedProcess process = processes.get(target);
          if (!process.isAlive()) {
            call.resetConnection();
          }
          process.runAction(
              () -> process.handleRequest(replacePayload(message, delivered), _ -> {}));
        };
    call.transmitMessage(source.address, target, payload, receiver);
    if (loop.drawBoolean(degradation.probability())) {
      call.transmitMessage(source.address, target, payload, receiver);
    }
  }

  /** Listeners and rules see a message that carries one payload as that payload. */
  private static Message findOnlyPayload(Message message) {
    return switch (message) {
      case RelayMessage.Delivery delivery -> Message.decodeMessage(delivery.payload());
      case RelayMessage.Gather gather when gather.payloads().size() == 1 ->
          Message.decodeMessage(gather.payloads().getFirst());
      default -> message;
    };
  }

  private static Message replacePayload(Message message, Message payload) {
    return switch (message) {
      case RelayMessage.Delivery delivery ->
          new RelayMessage.Delivery(
              delivery.route(), delivery.incarnation(), Message.encodeMessage(payload));
      case RelayMessage.Gather gather when gather.payloads().size() == 1 ->
          new RelayMessage.Gather(
              gather.route(), gather.maxDelayMillis(), List.of(Message.encodeMessage(payload)));
      default -> payload;
    };
  }

  private final class Call {
    private final SimulatedProcess caller;
    private final String calleeAddress;
    private final @Nullable String relay;
    private @Nullable Consumer<Message> onReply;

    Call(SimulatedProcess caller, String calleeAddress, Consumer<Message> onReply) {
      this.caller = caller;
      this.calleeAddress = calleeAddress;
      this.onReply = onReply;
      relay = findRelay(caller.address, calleeAddress);
    }

    private boolean isBlocked(String source, String target) {
      return relay == null
          ? isPartitioned(source, target)
          : !canTransferDirectly(source, relay) || isPartitioned(relay, target);
    }

    void transmitMessage(
        String source, String target, Message message, Consumer<Message> receiver) {
      double probability = source.equals(target) ? 0 : degradation.probability();
      if (isBlocked(source, target)) {
        return;
      }
      if (!loop.drawBoolean(probability)) {
        if (LOG.isDebugEnabled()) {
          LOG.debug("time={} {} to {}: {}", loop.getTimeMillis(), source, target, message);
        }
        Message delivered = interceptor.interceptMessage(source, target, message);
        int delayMillis =
            loop.drawBoolean(probability)
                ? loop.drawLogUniform(1, degradation.maxDelayMillis())
                : 1 + loop.random.nextInt(2);
        loop.scheduleAction(
            delayMillis + delayRule.getDelayMillis(source, target, message),
            () -> receiver.accept(delivered));
      } else if (loop.drawBoolean(0.8)) {
        resetConnection();
      }
    }

    void deliverRequest(Message request) {
      SimulatedProcess callee = processes.get(calleeAddress);
      boolean[] answered = {false};
      Consumer<Message> replySender =
          reply -> {
            answered[0] = true;
            transmitMessage(
                calleeAddress,
                caller.address,
                reply,
                delivered -> caller.runAction(() -> completeCall(delivered)));
          };
      callee.runAction(
          () -> {
            try {
              callee.handleRequest(request, replySender);
            } catch (WinnowException rejection) {
              replySender.accept(new Message.Failure(rejection.getReason()));
            }
          });
      if (!answered[0]) {
        watchConnection(callee);
      }
    }

    private void watchConnection(SimulatedProcess callee) {
      if (!callee.isAlive()) {
        resetConnection();
      } else if (onReply != null) {
        caller.scheduleAction(50, () -> watchConnection(callee));
      }
    }

    private void resetConnection() {
      if (!isBlocked(calleeAddress, caller.address)) {
        caller.scheduleAction(1, () -> completeCall(new Message.Unreachable(false)));
      }
    }

    void completeCall(Message reply) {
      Consumer<Message> callback = onReply;
      onReply = null;
      if (callback != null) {
        callback.accept(reply);
      }
    }
  }
}

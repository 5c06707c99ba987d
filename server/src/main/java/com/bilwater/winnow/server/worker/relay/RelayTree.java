package com.bilwater.winnow.server.worker.relay;

import com.bilwater.winnow.protocol.message.Holder;
import com.bilwater.winnow.protocol.message.ListingMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.RelayMessage;
import com.bilwater.winnow.protocol.message.RelayMessage.Delivery;
import com.bilwater.winnow.protocol.message.RelayMessage.Distribute;
import com.bilwater.winnow.protocol.message.RelayMessage.Envelope;
import com.bilwater.winnow.protocol.message.RelayMessage.Gather;
import com.bilwater.winnow.protocol.message.RelayMessage.Route;
import com.bilwater.winnow.protocol.message.RelayMessage.Scatter;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.server.policy.ClusterView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A worker's three roles in control traffic: origin, relay and recipient. A relay only splits and
 * concatenates, and keeps nothing that matters: an origin that misses a report calls that worker
 * directly. Thread-safe, and no method blocks. See journal/relay-tree.md.
 */
public final class RelayTree {
  /** Held reports are sent once they reach this size, so that they usually fit one frame. */
  private static final int MAX_HELD_BYTES = 32 << 10;

  /** Handles the payloads for this worker. It must not block. */
  @FunctionalInterface
  public interface Receiver {
    /** Handles {@code message}, whose reports are to be sent on {@code route}. */
    void handleMessage(Message message, int encodedBytes, Route route);
  }

  /** The reports that wait for one route. */
  private static final class HeldReports {
    final List<byte[]> payloads = new ArrayList<>();
    int byteCount;
    int maxDelayMillis = Integer.MAX_VALUE;
    long deadlineMillis = Long.MAX_VALUE;
  }

  private final Holder self;
  private final RelayEnvironment environment;
  private final Receiver receiver;
  private final ScatterPlanner planner;
  private final Map<Route, HeldReports> heldByRoute = new HashMap<>();

  /** The last hop of each origin's latest message, unless that was direct. */
  private final Map<String, String> relaysByOrigin = new ConcurrentHashMap<>();

  public RelayTree(
      Holder self, RelayLimits limits, RelayEnvironment environment, Receiver receiver) {
    this.self = self;
    this.environment = environment;
    this.receiver = receiver;
    planner = new ScatterPlanner(self, limits);
  }

  /** Sends {@code envelopes}, through relays of {@code view} if there are many recipients. */
  public void scatterMessages(ClusterView view, List<Envelope> envelopes) {
    planner
        .planScatter(view, envelopes, environment.getTimeMillis())
        .forEach(
            transmission ->
                environment.sendMessage(transmission.address(), transmission.message()));
  }

  /** Avoids the relay of the worker at {@code address}, which a direct call has reached. */
  public void recordLoss(String address) {
    planner.recordLoss(address, environment.getTimeMillis());
  }

  /** Returns whether {@code request} stands in for a lost message, and so must bypass relays. */
  public static boolean requiresDirectCall(Message request) {
    return request instanceof TaskMessage.RunStage || request instanceof ListingMessage;
  }

  /** Calls a worker, through a relay of {@code view} if this origin has too many peers. */
  public CompletableFuture<Message> callWorker(
      ClusterView view, String address, Message request, long timeoutMillis) {
    String relay = planner.selectRelay(view, address, false, environment.getTimeMillis());
    return startCall(relay, address, request, timeoutMillis, () -> recordLoss(address));
  }

  /** Calls an origin, through the relay that it last used for this worker. */
  public CompletableFuture<Message> callOrigin(
      String address, Message request, long timeoutMillis) {
    String relay = relaysByOrigin.get(address);
    return startCall(
        relay, address, request, timeoutMillis, () -> relaysByOrigin.remove(address, relay));
  }

  private CompletableFuture<Message> startCall(
      @Nullable String relay,
      String address,
      Message request,
      long timeoutMillis,
      Runnable faultListener) {
    if (relay != null
        && !relay.equals(address)
        && !relay.equals(self.address())
        && !environment.isSuspect(relay)) {
      byte[] bytes = Message.encodeMessage(request);
      if (bytes.length <= ScatterPlanner.MAX_RELAYED_PAYLOAD_BYTES) {
        var forward = new Message.Forward(address, bytes, timeoutMillis);
        return new RelayedCall(environment, relay, forward, faultListener).startCall();
      }
    }
    return environment.startCall(address, request, timeoutMillis);
  }

  /** Sends {@code report} at once. Each relay may hold it for {@code maxDelayMillis}. */
  public void sendReport(Route route, Message report, int maxDelayMillis) {
    environment.sendMessage(
        route.getLastAddress(),
        new Gather(route, maxDelayMillis, List.of(Message.encodeMessage(report))));
  }

  /**
   * Sends reports to the last hop of {@code route}, which may hold them for {@code maxDelayMillis}.
   * They bypass the route's origin, through which the reports of all workers would otherwise pass.
   */
  public void distributeReports(Route route, List<Envelope> reports, int maxDelayMillis) {
    environment.sendMessage(route.getLastAddress(), new Distribute(maxDelayMillis, reports));
  }

  /** Sends {@code payloads} within {@code maxDelayMillis}, with any others for {@code route}. */
  private void forwardReports(Route route, List<byte[]> payloads, int maxDelayMillis) {
    if (route.getLastAddress().equals(self.address())) {
      environment.sendMessage(self.address(), new Gather(route, maxDelayMillis, payloads));
      return;
    }
    long deadlineMillis = environment.getTimeMillis() + maxDelayMillis;
    synchronized (heldByRoute) {
      HeldReports held = heldByRoute.computeIfAbsent(route, _ -> new HeldReports());
      held.payloads.addAll(payloads);
      for (byte[] payload : payloads) {
        held.byteCount += payload.length;
      }
      held.maxDelayMillis = Math.min(held.maxDelayMillis, maxDelayMillis);
      if (maxDelayMillis == 0 || held.byteCount >= MAX_HELD_BYTES) {
        sendHeldReports(route, held);
      } else if (deadlineMillis < held.deadlineMillis) {
        held.deadlineMillis = deadlineMillis;
        environment.scheduleAction(maxDelayMillis, () -> sendHeldReports(route, held));
      }
    }
  }

  private void sendHeldReports(Route route, HeldReports held) {
    synchronized (heldByRoute) {
      if (heldByRoute.remove(route, held)) {
        environment.sendMessage(
            route.getLastAddress(),
            new Gather(route, held.maxDelayMillis, List.copyOf(held.payloads)));
        // A pending timer still refers to it.
        held.payloads.clear();
      }
    }
  }

  /** Handles a message from another worker. */
  public void handleMessage(RelayMessage message) {
    switch (message) {
      case Scatter(Route route, List<Envelope> envelopes, List<Scatter> branches) -> {
        branches.forEach(
            branch -> environment.sendMessage(branch.route().getLastAddress(), branch));
        for (Envelope envelope : envelopes) {
          for (Holder recipient : envelope.recipients()) {
            environment.sendMessage(
                recipient.address(),
                new Delivery(route, recipient.incarnation(), envelope.payload()));
          }
        }
      }
      case Delivery(Route route, long incarnation, byte[] payload) -> {
        if (incarnation == self.incarnation()) {
          relaysByOrigin.compute(
              route.origin().address(),
              (_, _) -> route.relayAddresses().isEmpty() ? null : route.getLastAddress());
          receiver.handleMessage(Message.decodeMessage(payload), payload.length, route);
        }
      }
      case Distribute(int maxDelayMillis, List<Envelope> envelopes) -> {
        for (Envelope envelope : envelopes) {
          for (Holder recipient : envelope.recipients()) {
            forwardReports(
                Route.createDirect(recipient), List.of(envelope.payload()), maxDelayMillis);
          }
        }
      }
      case Gather(Route route, int maxDelayMillis, List<byte[]> payloads) -> {
        if (!route.relayAddresses().isEmpty()) {
          forwardReports(route.removeLastRelay(), payloads, maxDelayMillis);
        } else if (route.origin().equals(self)) {
          for (byte[] payload : payloads) {
            receiver.handleMessage(Message.decodeMessage(payload), payload.length, route);
          }
        }
      }
    }
  }
}

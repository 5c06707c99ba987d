package com.bilwater.winnow.server.worker.relay;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.protocol.message.Holder;
import com.bilwater.winnow.protocol.message.RelayMessage;
import com.bilwater.winnow.protocol.message.RelayMessage.Delivery;
import com.bilwater.winnow.protocol.message.RelayMessage.Envelope;
import com.bilwater.winnow.protocol.message.RelayMessage.Route;
import com.bilwater.winnow.protocol.message.RelayMessage.Scatter;
import com.bilwater.winnow.server.policy.ClusterView;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Turns an origin's envelopes into direct deliveries and messages for relays. Thread-safe. */
final class ScatterPlanner {
  /** A larger payload would delay the others of its relay, and is sent directly. */
  static final int MAX_RELAYED_PAYLOAD_BYTES = 64 << 10;

  /** A message for a relay ends with the envelope or branch that reaches this size. */
  private static final int MAX_SCATTER_BYTES = 128 << 10;

  private static final long PEER_RETENTION_MILLIS = 60_000;

  /** A message and the address of its next hop. */
  record Transmission(String address, RelayMessage message) {}

  private final Route route;
  private final RelayLimits limits;
  private final RelaySelector selector;

  /** The workers that were addressed directly, least recently used first. */
  private final SequencedMap<String, Long> lastUseMillisByPeer = new LinkedHashMap<>();

  ScatterPlanner(Holder origin, RelayLimits limits) {
    this.limits = limits;
    route = Route.createDirect(origin);
    selector = new RelaySelector(origin.address(), limits.groupSize());
  }

  synchronized List<Transmission> planScatter(
      ClusterView view, List<Envelope> envelopes, long nowMillis) {
    boolean wide =
        envelopes.stream().mapToInt(envelope -> envelope.recipients().size()).sum()
            > limits.maxFanOut();
    List<Transmission> transmissions = new ArrayList<>();
    Map<String, List<Envelope>> envelopesByRelay = new LinkedHashMap<>();
    for (Envelope envelope : envelopes) {
      Map<String, List<Holder>> recipientsByRelay = new LinkedHashMap<>();
      for (Holder recipient : envelope.recipients()) {
        String address = recipient.address();
        String relay =
            envelope.payload().length > MAX_RELAYED_PAYLOAD_BYTES
                ? null
                : selectRelay(view, address, wide, nowMillis);
        if (relay == null) {
          transmissions.add(
              new Transmission(
                  address, new Delivery(route, recipient.incarnation(), envelope.payload())));
        } else {
          recipientsByRelay.computeIfAbsent(relay, _ -> new ArrayList<>()).add(recipient);
        }
      }
      recipientsByRelay.forEach(
          (relay, recipients) ->
              envelopesByRelay
                  .computeIfAbsent(relay, _ -> new ArrayList<>())
                  .add(new Envelope(recipients, envelope.payload())));
    }
    createScatters(envelopesByRelay)
        .forEach(
            scatter ->
                transmissions.add(new Transmission(scatter.route().getLastAddress(), scatter)));
    return transmissions;
  }

  /**
   * Returns the relay for the worker at {@code address}, or null to address it directly.
   *
   * @param wide whether the origin addresses many other workers at the same time
   */
  synchronized @Nullable String selectRelay(
      ClusterView view, String address, boolean wide, long nowMillis) {
    boolean direct =
        view.workers().size() <= limits.maxPeerCount()
            || address.equals(route.origin().address())
            || (!wide && tryUsePeer(address, nowMillis));
    return direct ? null : selector.selectRelay(view, address, nowMillis);
  }

  /** Records that a message to or from the worker at {@code address} was lost. */
  synchronized void recordLoss(String address, long nowMillis) {
    selector.recordLoss(address, nowMillis);
  }

  /** Returns whether the origin has, or may open, a connection to {@code address}. */
  private boolean tryUsePeer(String address, long nowMillis) {
    while (!lastUseMillisByPeer.isEmpty()
        && nowMillis - lastUseMillisByPeer.firstEntry().getValue() > PEER_RETENTION_MILLIS) {
      lastUseMillisByPeer.pollFirstEntry();
    }
    if (!lastUseMillisByPeer.containsKey(address)
        && lastUseMillisByPeer.size() >= limits.maxPeerCount()) {
      return false;
    }
    lastUseMillisByPeer.putLast(address, nowMillis);
    return true;
  }

  /** With too many relays, about the square root of their number forward to the others. */
  private List<Scatter> createScatters(Map<String, List<Envelope>> envelopesByRelay) {
    List<String> relays = List.copyOf(envelopesByRelay.keySet());
    int relaysPerParent =
        relays.size() > limits.maxFanOut() ? (int) Math.ceil(Math.sqrt(relays.size())) : 1;
    List<Scatter> scatters = new ArrayList<>();
    for (int start = 0; start < relays.size(); start += relaysPerParent) {
      Route parentRoute = route.addRelay(relays.get(start));
      List<Scatter> branches = new ArrayList<>();
      for (String relay : relays.subList(start, Math.min(relays.size(), start + relaysPerParent))) {
        Route relayRoute = relaysPerParent == 1 ? parentRoute : parentRoute.addRelay(relay);
        splitBySize(requireNonNull(envelopesByRelay.get(relay)), ScatterPlanner::countBytes)
            .forEach(part -> branches.add(new Scatter(relayRoute, part, List.of())));
      }
      if (relaysPerParent == 1) {
        scatters.addAll(branches);
      } else {
        splitBySize(
                branches,
                branch -> branch.envelopes().stream().mapToInt(ScatterPlanner::countBytes).sum())
            .forEach(part -> scatters.add(new Scatter(parentRoute, List.of(), part)));
      }
    }
    return scatters;
  }

  private static int countBytes(Envelope envelope) {
    return envelope.payload().length;
  }

  private static <T> List<List<T>> splitBySize(List<T> elements, ToIntFunction<T> byteCounter) {
    List<List<T>> parts = new ArrayList<>();
    int byteCount = MAX_SCATTER_BYTES;
    for (T element : elements) {
      if (byteCount >= MAX_SCATTER_BYTES) {
        parts.add(new ArrayList<>());
        byteCount = 0;
      }
      parts.getLast().add(element);
      byteCount += byteCounter.applyAsInt(element);
    }
    return parts;
  }
}

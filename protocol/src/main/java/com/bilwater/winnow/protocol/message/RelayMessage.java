package com.bilwater.winnow.protocol.message;

import java.util.List;
import java.util.stream.Stream;

/**
 * One-way messages between one worker, the origin, and many others. They can pass through relays,
 * and can be lost, repeated or overtaken. A payload is an encoded {@link Message}.
 */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface RelayMessage extends Message {
  /** The path of a message, and in reverse that of its reports. The first relay is the origin's. */
  record Route(Holder origin, List<String> relayAddresses) {
    public static Route createDirect(Holder origin) {
      return new Route(origin, List.of());
    }

    /** Returns the address to which a report on this route is sent first. */
    public String getLastAddress() {
      return relayAddresses.isEmpty() ? origin.address() : relayAddresses.getLast();
    }

    public Route addRelay(String address) {
      return new Route(origin, Stream.concat(relayAddresses.stream(), Stream.of(address)).toList());
    }

    public Route removeLastRelay() {
      return new Route(origin, List.copyOf(relayAddresses.subList(0, relayAddresses.size() - 1)));
    }
  }

  /** One payload for each of {@code recipients}. */
  record Envelope(List<Holder> recipients, byte[] payload) {
    public static Envelope create(List<WorkerInfo> recipients, Message message) {
      return new Envelope(
          recipients.stream().map(Holder::create).toList(), Message.encodeMessage(message));
    }
  }

  /**
   * Asks the last relay of {@code route} to deliver {@code envelopes}, and to send each of {@code
   * branches} to its own last relay.
   */
  record Scatter(Route route, List<Envelope> envelopes, List<Scatter> branches)
      implements RelayMessage {}

  /** A payload for the process with {@code incarnation}. Any other process ignores it. */
  record Delivery(Route route, long incarnation, byte[] payload) implements RelayMessage {}

  /**
   * Reports for the origin of {@code route}, sent to its last address.
   *
   * @param maxDelayMillis how long each relay may hold them, in order to add others
   */
  record Gather(Route route, int maxDelayMillis, List<byte[]> payloads) implements RelayMessage {}

  /**
   * Reports for several origins, sent to the last address of another origin's route. That worker
   * sends each one directly to its recipients, in a {@link Gather}.
   *
   * @param maxDelayMillis how long it may hold them, in order to add others
   */
  record Distribute(int maxDelayMillis, List<Envelope> envelopes) implements RelayMessage {}
}

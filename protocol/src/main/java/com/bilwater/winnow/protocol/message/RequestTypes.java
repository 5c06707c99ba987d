package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.codec.MalformedRecordException;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.runtime.NodeCounter;
import java.util.Set;

/**
 * Counts a request, and the requests that it carries, by type. Only envelopes are decoded. A
 * message between relays counts once, as its payload if it has only one.
 */
public final class RequestTypes {
  /** These add an address or an identity to one request, and are not counted themselves. */
  private static final Set<Class<?>> QUALIFIERS =
      Set.of(Message.ForCatalog.class, Message.ForProcess.class, RelayMessage.Delivery.class);

  /** These are counted in addition to their content. */
  private static final Set<Class<?>> CARRIERS =
      Set.of(Message.Forward.class, RelayMessage.Gather.class, MembershipMessage.Relay.class);

  private RequestTypes() {}

  /** Adds {@code request}, which may belong to any protocol, to {@code counter}. */
  public static void countRequest(NodeCounter counter, Object request) {
    if (request instanceof RelayMessage.Gather gather && gather.payloads().size() == 1) {
      countEncodedRequest(counter, gather.payloads().getFirst());
    } else if (!QUALIFIERS.contains(request.getClass())) {
      counter.incrementCount(request.getClass());
    }
    switch (request) {
      case Message.ForCatalog envelope -> countEncodedRequest(counter, envelope.request());
      case Message.ForProcess envelope -> countEncodedRequest(counter, envelope.request());
      case Message.Forward envelope -> countEncodedRequest(counter, envelope.request());
      case RelayMessage.Delivery delivery -> countEncodedRequest(counter, delivery.payload());
      case MembershipMessage.Relay relay -> countEncodedRequest(counter, relay.request());
      default -> {}
    }
  }

  private static void countEncodedRequest(NodeCounter counter, byte[] bytes) {
    try {
      Class<?> type = RecordCodec.decodeSubtype(Message.class, bytes);
      if (QUALIFIERS.contains(type) || CARRIERS.contains(type)) {
        countRequest(counter, Message.decodeMessage(bytes));
      } else {
        counter.incrementCount(type);
      }
    } catch (MalformedRecordException e) {
      // Rejecting the request is left to its handler.
      counter.incrementCount(e.getClass());
    }
  }
}

package com.bilwater.winnow.protocol.message;

import static com.bilwater.winnow.protocol.message.Message.encodeMessage;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.runtime.NodeCounter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RequestTypesTest {
  private static final Message PROBE = new Message.Probe(0);

  @Test
  void countsQualifiedRequestUnderItsOwnType() {
    Message request =
        Message.ForCatalog.wrapRequest(1, new Message.ForProcess(2, encodeMessage(PROBE)));
    assertThat(countRequest(request)).isEqualTo(Map.of("Probe", 1L));
  }

  @Test
  void countsEachMessageOfTheRelayTreeOnce() {
    var route = RelayMessage.Route.createDirect(new Holder("host:1", 1));
    byte[] payload = encodeMessage(PROBE);
    Map<Message, String> labelsByMessage =
        Map.of(
            new RelayMessage.Delivery(route, 1, payload), "Probe",
            new RelayMessage.Gather(route, 0, List.of(payload)), "Probe",
            new RelayMessage.Gather(route, 0, List.of(payload, payload)), "Gather");
    labelsByMessage.forEach(
        (message, label) ->
            assertThat(countRequest(Message.ForCatalog.wrapRequest(1, message)))
                .isEqualTo(Map.of(label, 1L)));
  }

  @Test
  void countsRelayedRequests() {
    assertThat(countRequest(new Message.Forward("worker:1", encodeMessage(PROBE), 1000)))
        .isEqualTo(Map.of("Forward", 1L, "Probe", 1L));
    assertThat(countRequest(new MembershipMessage.Relay(encodeMessage(PROBE))))
        .isEqualTo(Map.of("Relay", 1L, "Probe", 1L));
  }

  @Test
  void countsMalformedContentUnderOneLabel() {
    for (byte[] content : List.of(new byte[0], new byte[4], new byte[] {1, 2, 3, 4})) {
      assertThat(countRequest(new Message.ForCatalog(1, content)))
          .isEqualTo(Map.of("MalformedRecordException", 1L));
    }
  }

  /** Uses a counter that no transport changes, because other tests share this process. */
  private static Map<String, Long> countRequest(Message request) {
    NodeCounter counter = NodeCounter.STARTED_ATTEMPTS;
    Map<String, Long> earlierCounts = counter.getCountsByLabel();
    RequestTypes.countRequest(counter, request);
    Map<String, Long> counts = counter.getCountsByLabel();
    counts.replaceAll((label, count) -> count - earlierCounts.getOrDefault(label, 0L));
    counts.values().removeIf(count -> count == 0);
    return counts;
  }
}

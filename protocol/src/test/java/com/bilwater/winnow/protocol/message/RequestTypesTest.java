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
  void countsBatchAndEachCallInIt() {
    var route = new DispatchMessage.Route("host:1", "dispatcher:1");
    var call = new DispatchMessage.DispatchedCall(route, encodeMessage(PROBE));
    byte[] start = encodeMessage(new DispatchMessage.StartCall(1, "worker:1", 1000, call));
    byte[] check = encodeMessage(new DispatchMessage.CheckCall(1));
    Message batch = new DispatchMessage.Batch(List.of(start, start, check));
    assertThat(countRequest(Message.ForCatalog.wrapRequest(1, batch)))
        .isEqualTo(Map.of("Batch", 1L, "StartCall", 2L, "Probe", 2L, "CheckCall", 1L));
  }

  @Test
  void countsRelayedRequests() {
    Message call = new DispatchMessage.CallDriver("host:1", encodeMessage(PROBE));
    assertThat(countRequest(new Message.Forward("worker:1", encodeMessage(call), 1000)))
        .isEqualTo(Map.of("Forward", 1L, "CallDriver", 1L, "Probe", 1L));
    assertThat(countRequest(new MembershipMessage.Relay(encodeMessage(PROBE))))
        .isEqualTo(Map.of("Relay", 1L, "Probe", 1L));
  }

  @Test
  void countsMalformedContentUnderOneLabel() {
    List<byte[]> contents = List.of(new byte[0], new byte[4], new byte[] {1, 2, 3, 4});
    assertThat(countRequest(new DispatchMessage.Batch(contents)))
        .isEqualTo(Map.of("Batch", 1L, "MalformedRecordException", 3L));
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

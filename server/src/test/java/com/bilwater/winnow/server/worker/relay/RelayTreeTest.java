package com.bilwater.winnow.server.worker.relay;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.message.DiskView;
import com.bilwater.winnow.protocol.message.Holder;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.RelayMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.policy.ClusterView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RelayTreeTest {
  private static final String ORIGIN = "worker-0";
  private static final int REPORT_DELAY_MILLIS = 5;

  private record Event(long timeMillis, int sequence, Runnable action) {}

  private final Queue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeMillis).thenComparingInt(Event::sequence));
  private final Map<String, WorkerInfo> workers = new LinkedHashMap<>();
  private final Map<String, RelayTree> trees = new HashMap<>();
  private final Map<String, Set<String>> peersByAddress = new HashMap<>();
  private final Map<String, Integer> messageCountsByAddress = new HashMap<>();
  private final Set<String> silentAddresses = new HashSet<>();
  private final Set<String> suspectIds = new HashSet<>();
  private final List<String> reportedAddresses = new ArrayList<>();
  private long timeMillis;
  private int eventCount;

  @ParameterizedTest
  @CsvSource({"65, 65", "2000, 64", "10000, 64"})
  void reachesEveryWorkerOnceWithFewPeers(int workerCount, int maxPeerCount) {
    startWorkers(workerCount);

    scatterProbe(List.copyOf(workers.values()));

    assertThat(new HashSet<>(reportedAddresses)).isEqualTo(workers.keySet());
    assertThat(reportedAddresses).hasSize(workerCount);
    assertThat(peersByAddress.values()).allMatch(peers -> peers.size() <= maxPeerCount);
    assertThat(Collections.max(messageCountsByAddress.values())).isLessThan(4 * maxPeerCount);
  }

  @Test
  void addressesFewWorkersDirectlyUntilItHasTooManyPeers() {
    startWorkers(2000);
    List<WorkerInfo> members = List.copyOf(workers.values());

    scatterProbe(members.subList(1, 65));
    assertThat(messageCountsByAddress.values().stream().mapToInt(count -> count).sum())
        .isEqualTo(4 * 64);
    members.forEach(member -> scatterProbe(List.of(member)));

    assertThat(reportedAddresses).hasSize(64 + 2000);
    assertThat(peersByAddress.get(ORIGIN))
        .hasSizeLessThan(RelayLimits.DEFAULTS.maxPeerCount() + 2 * 64);
  }

  @Test
  void ignoresAMessageForAnotherIncarnation() {
    startWorkers(100);
    List<WorkerInfo> recipients = new ArrayList<>(workers.values());
    recipients.set(7, createWorker("worker-7", 2));

    scatterProbe(recipients);

    assertThat(reportedAddresses).hasSize(99).doesNotContain("worker-7");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesARelayThatIsSuspectOrHasLostAMessage(boolean suspect) {
    startWorkers(200);
    scatterProbe(List.copyOf(workers.values()));
    String relay =
        peersByAddress.get(ORIGIN).stream()
            .filter(peer -> peersByAddress.get(peer).size() > 30)
            .findFirst()
            .orElseThrow();
    silentAddresses.add(relay);
    scatterAgain();
    assertThat(reportedAddresses).hasSizeLessThan(180);

    if (suspect) {
      suspectIds.add(relay);
    } else {
      workers.keySet().stream()
          .filter(address -> !reportedAddresses.contains(address))
          .forEach(trees.get(ORIGIN)::recordLoss);
    }
    scatterAgain();

    assertThat(reportedAddresses).hasSize(199).doesNotContain(relay);
  }

  private void scatterAgain() {
    reportedAddresses.clear();
    scatterProbe(List.copyOf(workers.values()));
  }

  private void scatterProbe(List<WorkerInfo> recipients) {
    ClusterView view =
        new ClusterView(workers, suspectIds, Set.of(), Set.of(), List.of(), 1, DiskView.EMPTY);
    trees
        .get(ORIGIN)
        .scatterMessages(
            view, List.of(RelayMessage.Envelope.create(recipients, new Message.Probe(0))));
    while (!events.isEmpty()) {
      Event event = events.remove();
      timeMillis = event.timeMillis();
      event.action().run();
    }
  }

  private static WorkerInfo createWorker(String id, long incarnation) {
    return new WorkerInfo(id, incarnation, id, "", id, "", 1, 1, 1, WorkerInfo.State.UP);
  }

  private void startWorkers(int workerCount) {
    for (int index = 0; index < workerCount; index++) {
      String address = "worker-" + index;
      workers.put(address, createWorker(address, 1));
      trees.put(
          address,
          new RelayTree(
              new Holder(address, 1),
              RelayLimits.DEFAULTS,
              new FakeEnvironment(address),
              (message, _, route) -> handlePayload(address, message, route)));
    }
  }

  /** A probe is answered with a failure whose message is the recipient's address. */
  private void handlePayload(String address, Message message, RelayMessage.Route route) {
    if (message instanceof Message.Failure(Reason reason)) {
      assertThat(address).isEqualTo(ORIGIN);
      reportedAddresses.add(reason.message());
    } else {
      Message report = new Message.Failure(new Reason(ErrorCode.CANCELLED, address));
      trees.get(address).sendReport(route, report, REPORT_DELAY_MILLIS);
    }
  }

  private final class FakeEnvironment implements RelayEnvironment {
    private final String address;

    FakeEnvironment(String address) {
      this.address = address;
    }

    @Override
    public long getTimeMillis() {
      return timeMillis;
    }

    @Override
    public void scheduleAction(long delayMillis, Runnable action) {
      events.add(new Event(timeMillis + delayMillis, eventCount++, action));
    }

    @Override
    public void sendMessage(String target, RelayMessage message) {
      peersByAddress.computeIfAbsent(address, _ -> new HashSet<>()).add(target);
      messageCountsByAddress.merge(address, 1, Integer::sum);
      messageCountsByAddress.merge(target, 1, Integer::sum);
      if (!silentAddresses.contains(target)) {
        scheduleAction(1, () -> trees.get(target).handleMessage(message));
      }
    }
  }
}

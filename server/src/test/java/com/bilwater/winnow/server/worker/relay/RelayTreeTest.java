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
import java.io.IOException;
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
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RelayTreeTest {
  private static final String ORIGIN = "worker-0";
  private static final int REPORT_DELAY_MILLIS = 5;
  private static final long CALL_TIMEOUT_MILLIS = 10_000;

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
  private final Set<String> stoppedAddresses = new HashSet<>();
  private final Map<String, String> relaysByCallee = new LinkedHashMap<>();
  private long replyDelayMillis;
  private long timeMillis;
  private int eventCount;

  @ParameterizedTest
  @CsvSource({"257, 64", "2000, 64", "10000, 64"})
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
    startWorkers(300);
    List<WorkerInfo> recipients = new ArrayList<>(workers.values());
    recipients.set(7, createWorker("worker-7", 2));

    scatterProbe(recipients);

    assertThat(reportedAddresses).hasSize(299).doesNotContain("worker-7");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesARelayThatIsSuspectOrHasLostAMessage(boolean suspect) {
    startWorkers(300);
    scatterProbe(List.copyOf(workers.values()));
    String relay = findRelay();
    silentAddresses.add(relay);
    scatterAgain();
    assertThat(reportedAddresses).hasSizeLessThan(280);

    if (suspect) {
      suspectIds.add(relay);
    } else {
      workers.keySet().stream()
          .filter(address -> !reportedAddresses.contains(address))
          .forEach(trees.get(ORIGIN)::recordLoss);
    }
    scatterAgain();

    assertThat(reportedAddresses).hasSize(299).doesNotContain(relay);
  }

  @Test
  void callsEveryWorkerWithFewPeers() {
    startWorkers(2000);

    List<CompletableFuture<Message>> replies = callWorkers();

    assertThat(replies).map(CompletableFuture::join).containsOnly(new Message.Ack());
    assertThat(peersByAddress.get(ORIGIN))
        .hasSizeLessThan(RelayLimits.DEFAULTS.maxPeerCount() + 64);
  }

  @ParameterizedTest
  @CsvSource({"true, 1000", "false, 6000"})
  void repeatsACallDirectlyIfItsRelayIsSilent(boolean suspect, long maxMillis) {
    startWorkers(2000);
    callWorkers();
    String relay = findRelay();
    silentAddresses.add(relay);
    if (suspect) {
      new FakeEnvironment(ORIGIN).scheduleAction(100, () -> suspectIds.add(relay));
    }
    long startMillis = timeMillis;

    List<CompletableFuture<Message>> replies = callWorkers();

    assertThat(replies).filteredOn(reply -> !reply.isDone()).hasSize(1);
    assertThat(timeMillis - startMillis).isLessThan(maxMillis);
  }

  @Test
  void repeatsACallDirectlyAtOnceIfItsRelayHasStopped() {
    startWorkers(2000);
    String callee = findRelayedWorker();
    stoppedAddresses.add(relaysByCallee.get(callee));

    assertThat(callWorker(callee)).isCompletedWithValue(new Message.Ack());
    assertThat(peersByAddress.get(ORIGIN)).contains(callee);
  }

  @Test
  void reportsTheFailureOfTheDirectCallToAStoppedWorker() {
    startWorkers(2000);
    String callee = findRelayedWorker();
    stoppedAddresses.add(callee);

    assertThat(callWorker(callee).exceptionNow())
        .hasMessage(callee + " refused a connection from " + ORIGIN);
  }

  @Test
  void waitsForASlowWorkerWithoutBypassingItsRelay() {
    startWorkers(2000);
    String callee = findRelayedWorker();
    replyDelayMillis = CALL_TIMEOUT_MILLIS * 2 / 5;

    CompletableFuture<Message> reply = callWorker(callee);
    runEvents();

    assertThat(reply).isCompletedWithValue(new Message.Ack());
    assertThat(peersByAddress.get(ORIGIN)).doesNotContain(callee);
  }

  @Test
  void callsAnOriginThroughTheRelayOfItsLastMessage() {
    startWorkers(2000);
    scatterProbe(List.copyOf(workers.values()));

    List<CompletableFuture<Message>> replies =
        trees.values().stream()
            .map(tree -> tree.callOrigin(ORIGIN, new Message.Probe(0), CALL_TIMEOUT_MILLIS))
            .toList();
    runEvents();

    assertThat(replies).map(CompletableFuture::join).containsOnly(new Message.Ack());
    assertThat(peersByAddress.values())
        .filteredOn(peers -> peers.contains(ORIGIN))
        .hasSizeLessThanOrEqualTo(64);
  }

  private String findRelayedWorker() {
    callWorkers();
    return relaysByCallee.keySet().stream()
        .filter(address -> !peersByAddress.get(ORIGIN).contains(address))
        .findFirst()
        .orElseThrow();
  }

  private CompletableFuture<Message> callWorker(String address) {
    return trees
        .get(ORIGIN)
        .callWorker(createView(), address, new Message.Probe(0), CALL_TIMEOUT_MILLIS);
  }

  private List<CompletableFuture<Message>> callWorkers() {
    ClusterView view = createView();
    List<CompletableFuture<Message>> replies =
        workers.keySet().stream()
            .map(
                address ->
                    trees
                        .get(ORIGIN)
                        .callWorker(view, address, new Message.Probe(0), CALL_TIMEOUT_MILLIS))
            .toList();
    runEvents();
    return replies;
  }

  private String findRelay() {
    return peersByAddress.get(ORIGIN).stream()
        .filter(
            peer -> !peer.equals(ORIGIN) && peersByAddress.getOrDefault(peer, Set.of()).size() > 20)
        .findFirst()
        .orElseThrow();
  }

  private void scatterAgain() {
    reportedAddresses.clear();
    scatterProbe(List.copyOf(workers.values()));
  }

  private ClusterView createView() {
    return new ClusterView(
        workers,
        suspectIds,
        Set.of(),
        Set.of(),
        List.of(),
        false,
        1,
        DiskView.EMPTY,
        Long.MAX_VALUE);
  }

  private void scatterProbe(List<WorkerInfo> recipients) {
    trees
        .get(ORIGIN)
        .scatterMessages(
            createView(), List.of(RelayMessage.Envelope.create(recipients, new Message.Probe(0))));
    runEvents();
  }

  private void runEvents() {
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
    public boolean isSuspect(String target) {
      return suspectIds.contains(target);
    }

    @Override
    public CompletableFuture<Message> startCall(
        String target, Message request, long timeoutMillis) {
      peersByAddress.computeIfAbsent(address, _ -> new HashSet<>()).add(target);
      if (silentAddresses.contains(target)) {
        return new CompletableFuture<>();
      }
      if (stoppedAddresses.contains(target)) {
        return CompletableFuture.failedFuture(
            new IOException(target + " refused a connection from " + address));
      }
      if (request instanceof Message.Forward forward) {
        relaysByCallee.put(forward.address(), target);
        return new FakeEnvironment(target)
            .startCall(forward.address(), Message.decodeMessage(forward.request()), timeoutMillis);
      }
      CompletableFuture<Message> reply = new CompletableFuture<>();
      if (replyDelayMillis == 0) {
        reply.complete(new Message.Ack());
      } else {
        scheduleAction(replyDelayMillis, () -> reply.complete(new Message.Ack()));
      }
      return reply;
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

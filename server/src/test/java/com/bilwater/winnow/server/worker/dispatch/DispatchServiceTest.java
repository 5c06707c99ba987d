package com.bilwater.winnow.server.worker.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.protocol.message.DiskView;
import com.bilwater.winnow.protocol.message.DispatchMessage;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.Reply;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.RpcServer;
import com.bilwater.winnow.protocol.transport.TransportException;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import com.bilwater.winnow.server.node.ResourceStack;
import com.bilwater.winnow.server.policy.ClusterView;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class DispatchServiceTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final TransportOptions OPTIONS = TransportOptions.createDefault(false);
  private static final Message WORKER_REQUEST = new Message.Probe(1);
  private static final Message DRIVER_REQUEST =
      new DriverMessage.ListUploads(new JobLease(1, 1), false);

  /** Forms two groups of two. */
  private static final int WORKER_COUNT = 4;

  private final ResourceStack resources = new ResourceStack();
  private final List<Node> workers = new ArrayList<>();
  private ClusterCredentials credentials;
  private Node host;
  private ClusterView view;

  /** A node that answers each request with the request itself. */
  private final class Node {
    final RpcServer<Message> server;
    final DispatchService service;
    final WorkerInfo info;
    final List<Message> receivedRequests = new CopyOnWriteArrayList<>();
    final Semaphore probes = new Semaphore(0);
    volatile CompletableFuture<Boolean> resumed = CompletableFuture.completedFuture(true);

    Node(String id) throws IOException {
      server = resources.add(RpcServer.bind("127.0.0.1:0", Message.class, credentials, OPTIONS));
      String address = "127.0.0.1:" + server.getPort();
      info = new WorkerInfo(id, 1, address, "", id, "", 1, 1, 1, WorkerInfo.State.UP);
      service =
          resources.add(
              new DispatchService(
                  address,
                  resources.add(RpcClient.create(Message.class, credentials, OPTIONS)),
                  _ -> false));
      server.start(
          (request, _) -> {
            receivedRequests.add(request);
            resumed.join();
            if (request.equals(new Message.Probe(0))) {
              probes.release();
              return Reply.of(new Message.Ack());
            }
            return Reply.of(service.handleRequest(request, CompletableFuture::completedFuture));
          });
    }

    void pauseServer() {
      resumed = new CompletableFuture<>();
      resources.add(() -> resumed.complete(true));
    }

    CompletableFuture<Message> callDriver(Duration timeout) {
      return service.getClient().callAsync(host.info.address(), DRIVER_REQUEST, timeout);
    }

    CompletableFuture<Message> receiveCall() {
      return host.service.dispatchCall(view, info, WORKER_REQUEST, TIMEOUT);
    }
  }

  @BeforeEach
  void startNodes(@TempDir Path directory) throws IOException {
    credentials = ClusterCredentials.generateWithCertificates(directory, List.of());
    host = new Node("host");
    Map<String, WorkerInfo> workersById = new TreeMap<>();
    for (int index = 0; index < WORKER_COUNT; index++) {
      workers.add(new Node("worker-" + index));
      workersById.put("worker-" + index, workers.getLast().info);
    }
    view = new ClusterView(workersById, Set.of(), Set.of(), Set.of(), List.of(), 1, DiskView.EMPTY);
  }

  @AfterEach
  void stopNodes() {
    resources.close();
  }

  /** Returns the first group's dispatcher, and then its other member. */
  private List<Node> getFirstGroup() {
    String address =
        new DispatcherSelector(host.info.address()).selectDispatcher(view, workers.getFirst().info);
    List<Node> group = workers.subList(0, 2);
    return group.getFirst().info.address().equals(address) ? group : group.reversed();
  }

  @Test
  void connectsTheHostOnlyToDispatchers() {
    for (Node worker : workers) {
      assertThat(worker.receiveCall().join()).isEqualTo(WORKER_REQUEST);
      assertThat(worker.callDriver(TIMEOUT).join()).isEqualTo(DRIVER_REQUEST);
    }
    assertThat(host.server.getConnectionCount()).isEqualTo(2);
    assertThat(getFirstGroup().getLast().receivedRequests)
        .singleElement()
        .isInstanceOf(DispatchMessage.DispatchedCall.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callsDirectlyAfterItsDispatcherFails(boolean paused) {
    Node member = getFirstGroup().getLast();
    member.receiveCall().join();
    if (paused) {
      getFirstGroup().getFirst().pauseServer();
    } else {
      getFirstGroup().getFirst().server.close();
    }

    CompletableFuture<Message> driverReply = member.callDriver(TIMEOUT);
    assertThat(member.receiveCall().join()).isEqualTo(WORKER_REQUEST);
    assertThat(driverReply.join()).isEqualTo(DRIVER_REQUEST);
    assertThat(member.receivedRequests).contains(WORKER_REQUEST);
  }

  @Test
  void keepsProbingItsDispatcherWhileTheHostIsSlow() throws InterruptedException {
    Node member = getFirstGroup().getLast();
    member.receiveCall().join();
    host.pauseServer();

    CompletableFuture<Message> reply = member.callDriver(Duration.ofSeconds(60));
    // A call that falls back stops probing.
    getFirstGroup().getFirst().probes.acquire(4);
    host.resumed.complete(true);

    assertThat(reply.join()).isEqualTo(DRIVER_REQUEST);
    assertThat(host.server.getConnectionCount()).isEqualTo(1);
  }

  @Test
  void reportsTheFailureOfTheDirectCallToAStoppedWorker() {
    Node member = getFirstGroup().getLast();
    member.server.close();
    assertThatThrownBy(member.receiveCall()::join)
        .cause()
        .hasFieldOrPropertyWithValue("kind", TransportException.Kind.CONNECTION_REFUSED);
  }

  @Test
  void selectsNoSuspectDispatcher() {
    List<Node> group = getFirstGroup();
    view =
        new ClusterView(
            view.workers(),
            Set.of(group.getFirst().info.id()),
            Set.of(),
            Set.of(),
            List.of(),
            1,
            DiskView.EMPTY);
    assertThat(getFirstGroup()).isEqualTo(group.reversed());
  }

  @Test
  void batchesConcurrentRequestsToABusyHostOverOneConnection() {
    host.pauseServer();
    Node worker = workers.getFirst();
    List<CompletableFuture<Message>> replies =
        Stream.generate(() -> worker.callDriver(TIMEOUT)).limit(8).toList();
    assertThatThrownBy(worker.callDriver(Duration.ofMillis(50))::join)
        .cause()
        .hasFieldOrPropertyWithValue("kind", TransportException.Kind.TIMEOUT);
    host.resumed.complete(true);

    assertThat(replies).extracting(CompletableFuture::join).containsOnly(DRIVER_REQUEST);
    assertThat(host.server.getConnectionCount()).isEqualTo(1);
    assertThat(host.receivedRequests)
        .extracting(batch -> ((DispatchMessage.Batch) batch).messages().size())
        .containsExactly(1, 7);
  }
}

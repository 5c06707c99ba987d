package com.bilwater.winnow.server.worker.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.DiskView;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.ProbePlan;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MembershipAgentTest implements MembershipAgent.Participant {
  /**
   * Longer than the test, so that only requested heartbeats are sent, and than the view retention.
   */
  private static final int INTERVAL_MILLIS = 1_000_000;

  private final MembershipMessage.RegisterWorker registration =
      CoordinatorFixtures.createRegistration("worker", 1, "worker:1");
  private final BlockingQueue<MembershipMessage.Heartbeat> heartbeats = new LinkedBlockingQueue<>();

  private final AtomicInteger registrationCount = new AtomicInteger();
  private volatile long generationId;
  private volatile int intervalMillis = INTERVAL_MILLIS;
  private volatile boolean idle;

  @Test
  void registersAgainAndReplacesItsViewInANewGeneration() throws InterruptedException {
    var coordinators = new FakeCoordinators();
    coordinators.leaderHandler = this::handleRequest;
    try (var client = coordinators.createClient();
        var agent = new MembershipAgent(client)) {
      agent.start(() -> registration, this);
      heartbeats.take();
      assertThat(agent.getView().workers()).containsOnlyKeys("worker");
      heartbeats.take();

      generationId = 1;
      agent.requestHeartbeat();

      assertThat(heartbeats.take().membershipVersion()).isZero();
      assertThat(registrationCount).hasValue(2);
    }
  }

  @Test
  void sendsKeepalivesBetweenHeartbeatsOnlyWhileItIsIdle() throws InterruptedException {
    var coordinators = new FakeCoordinators();
    coordinators.leaderHandler = this::handleRequest;
    intervalMillis = 5;
    try (var client = coordinators.createClient();
        var agent = new MembershipAgent(client)) {
      agent.start(() -> registration, this);
      for (int count = 0; count < 10; count++) {
        heartbeats.take();
      }
      assertThat(coordinators.drainCalls()).doesNotContain("a Keepalive");

      idle = true;
      takeUntil(coordinators, MembershipMessage.Keepalive.class);
      takeUntil(coordinators, MembershipMessage.Heartbeat.class);
    }
  }

  private static void takeUntil(FakeCoordinators coordinators, Class<?> type)
      throws InterruptedException {
    FakeCoordinators.Call call = coordinators.calls.take();
    while (!type.isInstance(call.request())) {
      call = coordinators.calls.take();
    }
    assertThat(call.address()).isEqualTo("a");
  }

  @Override
  public boolean isIdle() {
    return idle;
  }

  @Override
  public void joinCatalog(long catalogId) {
    throw new AssertionError("The leader has the worker's catalog");
  }

  @Test
  void keepsAViewOnlyWhileItIsUsed() throws InterruptedException {
    var coordinators = new FakeCoordinators();
    coordinators.leaderHandler = this::handleRequest;
    try (var client = coordinators.createClient();
        var agent = new MembershipAgent(client)) {
      agent.start(() -> registration, this);
      assertThat(heartbeats.take().membershipVersion()).isNull();
      assertThat(agent.isSuspect("other:1")).isTrue();

      assertThat(agent.getView().workers()).containsOnlyKeys("worker");
      assertThat(heartbeats.take().membershipVersion()).isZero();

      agent.requestHeartbeat();
      assertThat(heartbeats.take().membershipVersion()).isEqualTo(7);
      agent.requestHeartbeat();
      assertThat(heartbeats.take().membershipVersion()).isNull();
    }
  }

  private Message handleRequest(Message request) {
    if (request instanceof MembershipMessage.RegisterWorker) {
      registrationCount.incrementAndGet();
      return new MembershipMessage.Registered(List.of());
    }
    if (!(request instanceof MembershipMessage.Heartbeat heartbeat)) {
      return new Message.Ack();
    }
    var view =
        new MembershipMessage.ViewUpdate(
            7,
            List.of(registration.worker()),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            false,
            0,
            DiskView.EMPTY,
            Long.MAX_VALUE);
    return new MembershipMessage.HeartbeatReply(
        heartbeat.membershipVersion() == null ? null : view,
        List.of("other:1"),
        List.of(),
        Map.of(),
        List.of(),
        List.of(),
        List.of(),
        intervalMillis,
        ProbePlan.WITHOUT_PEERS,
        generationId,
        0,
        0,
        0);
  }

  @Override
  public MembershipMessage.Heartbeat createHeartbeat(Long membershipVersion) {
    return CoordinatorFixtures.createHeartbeat(registration.worker(), membershipVersion, List.of());
  }

  @Override
  public void applyReply(
      MembershipMessage.Heartbeat heartbeat, MembershipMessage.HeartbeatReply reply) {
    heartbeats.add(heartbeat);
  }
}

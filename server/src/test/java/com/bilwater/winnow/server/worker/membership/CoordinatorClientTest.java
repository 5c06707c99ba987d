package com.bilwater.winnow.server.worker.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.worker.membership.FakeCoordinators.Fault;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CoordinatorClientTest {
  private final FakeCoordinators coordinators = new FakeCoordinators();
  private final CoordinatorClient client = coordinators.createClient();

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void findsAndRemembersTheSuccessorOfAKilledLeader() {
    coordinators.faultsByAddress.put("a", Fault.REFUSES_CONNECTIONS);
    coordinators.leaderAddress = "c";

    assertThat(sendRequest()).containsExactly("a GetResult", "b GetResult", "c GetResult");
    assertThat(sendRequest()).containsExactly("c GetResult");
  }

  @Test
  void cancelsACallToASilentLeaderOnceItHasASuccessor() {
    coordinators.faultsByAddress.put("a", Fault.NEVER_REPLIES);
    coordinators.leaderAddress = "c";

    assertThat(sendRequest()).containsExactly("a GetResult", "c GetResult");
  }

  @Test
  void relaysThroughAFollowerWhileTheLeaderTimesOut() {
    coordinators.faultsByAddress.put("a", Fault.TIMES_OUT);

    assertThat(sendRequest()).containsExactly("a GetResult", "b GetResult", "b Relay");
    assertThat(sendRequest()).containsExactly("b GetResult", "b Relay");

    coordinators.leaderAddress = "c";
    assertThat(sendRequest()).containsExactly("b GetResult", "c GetResult");
  }

  @Test
  void connectsToEveryFollowerBeforeAFailover() throws InterruptedException {
    client.observeHeartbeatInterval(100);

    assertThat(List.of(coordinators.calls.take(), coordinators.calls.take()))
        .map(Object::toString)
        .containsExactlyInAnyOrder("b FindLeader", "c FindLeader");
  }

  @Test
  void aCallToARunningLeaderEndsOnceEveryCoordinatorHasRefusedIt() {
    List.of("a", "b", "c")
        .forEach(address -> coordinators.faultsByAddress.put(address, Fault.REFUSES_CONNECTIONS));

    assertThat(client.callRunningLeader(new CatalogMessage.GetResult(1)))
        .isInstanceOf(Message.Unreachable.class);
    assertThat(coordinators.drainCalls())
        .containsExactly("a GetResult", "b GetResult", "c GetResult");
  }

  @Test
  void closingEndsACall() throws Exception {
    coordinators.faultsByAddress.put("a", Fault.NEVER_REPLIES);
    var reply = new FutureTask<>(() -> client.callLeader(new CatalogMessage.GetResult(1)));
    Thread.startVirtualThread(reply);
    coordinators.calls.take();

    client.close();

    assertThat(reply.get()).isInstanceOf(Message.Unreachable.class);
  }

  /** Returns the calls that one acknowledged request took. */
  private List<String> sendRequest() {
    assertThat(client.callLeader(new CatalogMessage.GetResult(1))).isEqualTo(new Message.Ack());
    return coordinators.drainCalls();
  }
}

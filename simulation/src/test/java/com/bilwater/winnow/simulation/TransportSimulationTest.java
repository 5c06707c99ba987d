package com.bilwater.winnow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.FrameHandler;
import com.bilwater.winnow.protocol.transport.MessageStream;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.RpcServer;
import com.bilwater.winnow.protocol.transport.StreamHandler;
import com.bilwater.winnow.protocol.transport.StreamPriority;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The node transport under the faults that loopback sockets cannot show. */
class TransportSimulationTest {
  private static final String ADDRESS = "server:7000";
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
  private static final TransportOptions OPTIONS = TransportOptions.createDefault(false);

  /** A client and a server on two machines. The server fills each credit. */
  private static final class Pair implements FrameHandler<String> {
    final List<String> messages = new ArrayList<>();
    final List<Reason> resets = new ArrayList<>();
    final SimulatedMachine clientMachine;
    final SimulatedMachine serverMachine;
    final SimulatedProcess clientProcess;
    final RpcClient<String> client;
    final ClusterCredentials credentials = ClusterCredentials.generateInMemory();
    SimulatedProcess serverProcess;
    int releasedBufferCount;

    Pair(Simulation simulation) throws Exception {
      clientMachine = simulation.addMachine("client");
      clientProcess = clientMachine.startProcess();
      serverMachine = simulation.addMachine("server");
      startServer();
      client =
          clientProcess
              .submitTask(() -> RpcClient.create(String.class, credentials, OPTIONS))
              .get();
      assertThat(tryCall(CALL_TIMEOUT)).isTrue();
    }

    void startServer() throws Exception {
      serverProcess = serverMachine.startProcess();
      serverProcess
          .submitTask(
              () -> {
                RpcServer.bind(ADDRESS, String.class, credentials, OPTIONS)
                    .start(request -> request, this);
                return true;
              })
          .get();
    }

    boolean tryCall(Duration timeout) throws Exception {
      return clientProcess
          .submitTask(
              () ->
                  client
                      .callAsync(ADDRESS, "call", timeout)
                      .handle((_, failure) -> failure == null)
                      .get())
          .get();
    }

    void runOnClient(Runnable action) throws Exception {
      clientProcess.submitTask(Executors.callable(action)).get();
    }

    @Override
    public boolean handleMessage(String message, int encodedBytes) {
      return messages.add(message);
    }

    @Override
    public StreamHandler<String> acceptStream(String request, MessageStream<String> stream) {
      return new StreamHandler<>() {
        @Override
        public void handleCredit(long byteCount, long recordCount) {
          assertThat(
                  stream.trySendPages(
                      MemorySegment.ofArray(new byte[(int) byteCount]),
                      0,
                      () -> releasedBufferCount++))
              .isTrue();
        }

        @Override
        public void handleEnd(String trailer) {}

        @Override
        public void handleReset(Reason reason) {
          resets.add(reason);
        }
      };
    }

    void startRead() throws Exception {
      runOnClient(
          () ->
              client
                  .openStream(
                      ADDRESS,
                      "read",
                      StreamPriority.TASK,
                      Long.MAX_VALUE,
                      new StreamHandler<>() {
                        @Override
                        public void handleEnd(String trailer) {}

                        @Override
                        public void handleReset(Reason reason) {}
                      })
                  .grantCredit(MemorySegment.ofArray(new byte[8 << 20]), 0));
    }
  }

  @Test
  void callSucceedsRightAfterALongPartition() {
    Seeds.runSeeds(
        20,
        simulation -> {
          Pair pair = new Pair(simulation);
          simulation.getNetwork().partitionHosts(Set.of("client"));
          assertThat(pair.tryCall(CALL_TIMEOUT)).isFalse();
          sleepSeconds(simulation.getRandom().nextInt(3, 100));
          simulation.getNetwork().healPartition();

          assertThat(pair.tryCall(CALL_TIMEOUT)).isTrue();
        });
  }

  @Test
  void repeatedMessageArrivesSoonAfterALongPartition() {
    Seeds.runSeeds(
        20,
        simulation -> {
          Pair pair = new Pair(simulation);
          simulation.getNetwork().partitionHosts(Set.of("client"));
          for (int count = simulation.getRandom().nextInt(3, 100); count > 0; count--) {
            pair.runOnClient(() -> pair.client.sendMessage(ADDRESS, "lost"));
            sleepSeconds(1);
          }
          simulation.getNetwork().healPartition();

          for (int count = 0; count < 4; count++) {
            pair.runOnClient(() -> pair.client.sendMessage(ADDRESS, "repeated"));
            sleepSeconds(1);
          }

          assertThat(pair.messages).contains("repeated");
        });
  }

  @Test
  void holderReleasesTheStreamOfAReaderThatHasLostPower() {
    Seeds.runSeeds(
        5,
        simulation -> {
          Pair pair = new Pair(simulation);
          pair.serverMachine.getHost().setBandwidth(1 << 20);
          pair.startRead();
          sleepSeconds(1);
          assertThat(pair.releasedBufferCount).isZero();

          pair.clientMachine.powerOff();
          sleepSeconds(45);

          assertThat(pair.releasedBufferCount).isOne();
          assertThat(pair.resets)
              .extracting(Reason::code)
              .containsExactly(ErrorCode.CLUSTER_UNAVAILABLE);
        });
  }

  @Test
  void callOutlastsAPauseThatIsShorterThanItsTimeout() {
    Seeds.runSeeds(
        5,
        simulation -> {
          Pair pair = new Pair(simulation);
          pair.serverProcess.pause();
          Future<String> reply =
              pair.clientProcess.submitTask(
                  () -> pair.client.call(ADDRESS, "long", Duration.ofMinutes(2)));
          for (int count = 0; count < 90; count++) {
            assertThat(pair.tryCall(CALL_TIMEOUT)).isFalse();
          }
          pair.serverProcess.resume();

          assertThat(reply.get()).isEqualTo("long");
          assertThat(pair.tryCall(CALL_TIMEOUT)).isTrue();
        });
  }

  /** The client has sent its greeting, so TCP has nothing to repeat that would show the restart. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesAConnectionWhoseServerLostPowerDuringTheHandshake(boolean largeMessage) {
    Seeds.runSeeds(
        5,
        simulation -> {
          Pair pair = new Pair(simulation);
          pair.serverProcess.pause();
          pair.runOnClient(() -> pair.client.cancelCalls(ADDRESS));
          pair.runOnClient(
              () -> pair.client.sendMessage(ADDRESS, "x".repeat(largeMessage ? 100_000 : 1)));
          sleepSeconds(1);
          pair.serverMachine.losePower();
          pair.startServer();

          for (int count = 0; count < 30; count++) {
            if (!largeMessage) {
              pair.runOnClient(
                  () ->
                      pair.client
                          .callAsync(ADDRESS, "overlapping", Duration.ofSeconds(3))
                          .isDone());
            }
            sleepSeconds(1);
          }

          assertThat(pair.tryCall(CALL_TIMEOUT)).isTrue();
        });
  }

  private static void sleepSeconds(int seconds) throws InterruptedException {
    NodeRuntime.getCurrent().sleep(Duration.ofSeconds(seconds));
  }
}

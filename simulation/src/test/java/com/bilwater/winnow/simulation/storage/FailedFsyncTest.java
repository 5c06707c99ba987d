package com.bilwater.winnow.simulation.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.bilwater.winnow.core.io.DurableFiles;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.simulation.Simulation;
import com.bilwater.winnow.simulation.disk.SimulatedDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A failed fsync leaves clean pages that only the page cache has. */
class FailedFsyncTest {
  private static final JobLease LEASE = new JobLease(1, 1);
  private static final long BLOCK_ID = 1;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Message STORE_REQUEST =
      new BlockMessage.StoreBlock(LEASE, BLOCK_ID, List.of(), true, 1);

  private StorageNode node;
  private RpcClient<Message> client;

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void blockIsConfirmedOnlyIfItSurvivesAPowerLoss(
      boolean syncedEarlier, boolean restartedAfterFailure) {
    Simulation.runSeed(
        1, simulation -> checkDurability(simulation, syncedEarlier, restartedAfterFailure));
  }

  private void checkDurability(
      Simulation simulation, boolean syncedEarlier, boolean restartedAfterFailure)
      throws Exception {
    startNodeWithBlock(simulation);
    SimulatedDisk disk = node.getMachine().getDisk();
    if (syncedEarlier) {
      callNode(STORE_REQUEST);
    }
    restartNode();
    callNode(new BlockMessage.ListBlocks(LEASE));
    disk.setFailureProbability(SimulatedDisk.Operation.SYNC, 1);
    assertThat(callNode(STORE_REQUEST)).isInstanceOf(Message.Failure.class);
    disk.setFailureProbability(SimulatedDisk.Operation.SYNC, 0);
    if (restartedAfterFailure) {
      restartNode();
    }

    boolean confirmed = ((BlockMessage.StoreOutcome) callNode(STORE_REQUEST)).stored();
    node.getMachine().losePower();
    restartNode();

    Message reply = callNode(new BlockMessage.GetRawBlock(LEASE.jobId(), BLOCK_ID));
    assertThat(confirmed).isEqualTo(reply instanceof BlockMessage.RawBlock);
    assertThat(confirmed || !syncedEarlier).as("An earlier durable file is kept").isTrue();
  }

  @Test
  void blockIsNotConfirmedAfterAFailureThatItsProcessNeverHandled() {
    Simulation.runSeed(1, this::checkUnhandledFailure);
  }

  private void checkUnhandledFailure(Simulation simulation) throws Exception {
    startNodeWithBlock(simulation);
    node.getProcess().kill();
    SimulatedDisk disk = node.getMachine().getDisk();
    disk.setFailureProbability(SimulatedDisk.Operation.SYNC, 1);
    try (Stream<Path> files = Files.walk(disk.getFileSystem().getPath("/data"))) {
      Path blockFile =
          files.filter(file -> file.toString().endsWith(".block")).findAny().orElseThrow();
      assertThatIOException().isThrownBy(() -> DurableFiles.syncPath(blockFile));
    }
    disk.setFailureProbability(SimulatedDisk.Operation.SYNC, 0);
    node.startProcess();

    assertThat(((BlockMessage.StoreOutcome) callNode(STORE_REQUEST)).stored()).isFalse();
  }

  private void startNodeWithBlock(Simulation simulation) throws Exception {
    ClusterCredentials credentials = ClusterCredentials.generateInMemory();
    node = new StorageNode(simulation.addMachine("node"), credentials, StorageScenario.Defect.NONE);
    client = RpcClient.create(Message.class, credentials, StorageNode.OPTIONS);
    byte[] content = new byte[10_000];
    Arrays.fill(content, (byte) 1);
    callNode(new BlockMessage.PutRawBlock(LEASE, BLOCK_ID, content));
  }

  private void restartNode() {
    node.getProcess().kill();
    node.startProcess();
  }

  private Message callNode(Message request) throws Exception {
    while (node.findService() == null) {
      NodeRuntime.getCurrent().sleep(Duration.ofMillis(10));
    }
    return client.call(node.getAddress(), request, TIMEOUT);
  }
}

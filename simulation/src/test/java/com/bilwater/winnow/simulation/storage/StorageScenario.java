package com.bilwater.winnow.simulation.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportException;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.storage.StorageService;
import com.bilwater.winnow.simulation.FaultSchedule;
import com.bilwater.winnow.simulation.SimulatedProcess;
import com.bilwater.winnow.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Drivers of successive epochs store, copy, read and delete blocks on real storage nodes under
 * faults. A superseded driver goes on sending requests. The invariants:
 *
 * <ul>
 *   <li>A replica that was confirmed as durable survives, unless its deletion was requested.
 *   <li>A read returns the block's bytes or fails.
 *   <li>Once a process has listed its blocks for an epoch, lower epochs do not change them.
 * </ul>
 */
final class StorageScenario {
  private static final long JOB_ID = 1;
  private static final int NODE_COUNT = 3;
  private static final int EPOCH_COUNT = 3;
  private static final int THREADS_PER_DRIVER = 3;
  private static final Duration CALL_TIMEOUT = Duration.ofMillis(300);
  private static final Duration MAX_FAULT_DURATION = Duration.ofMillis(60);
  private static final Duration EPOCH_DURATION = Duration.ofMillis(150);
  private static final Duration OBSERVATION_DURATION = Duration.ofMillis(60);

  /** A deliberate defect, which the invariants must detect. */
  enum Defect {
    NONE,
    IGNORED_FSYNC,
    NO_FENCING
  }

  private record Replica(StorageNode node, long blockId) {}

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final Simulation simulation;
  private final RandomGenerator random;
  private final ClusterCredentials credentials = ClusterCredentials.generateInMemory();
  private final RpcClient<Message> observerClient = createClient();
  private final List<StorageNode> nodes = new ArrayList<>();
  private final List<Replica> durableReplicas = new ArrayList<>();
  private final Set<Replica> deletedReplicas = new HashSet<>();
  private long lastBlockId;
  private long lastSequence;
  private int checkedFenceCount;

  StorageScenario(Simulation simulation, Defect defect) {
    this.simulation = simulation;
    random = simulation.getRandom();
    for (int index = 0; index < NODE_COUNT; index++) {
      nodes.add(new StorageNode(simulation.addMachine("node" + index), credentials, defect));
    }
  }

  /** Runs the scenario, and returns how often it could check each invariant. */
  CheckCounts runScenario() throws Exception {
    SimulatedProcess observer = simulation.addMachine("observer").startProcess();
    FaultSchedule faults =
        new FaultSchedule(simulation, nodes, MAX_FAULT_DURATION, MAX_FAULT_DURATION);
    Future<?> injection = observer.submitTask(faults::injectFaults);
    List<SimulatedProcess> drivers = new ArrayList<>();
    for (int epoch = 1; epoch <= EPOCH_COUNT; epoch++) {
      drivers.add(startDriver(new JobLease(JOB_ID, epoch)));
      runtime.sleep(EPOCH_DURATION);
      JobLease nextLease = new JobLease(JOB_ID, epoch + 1);
      for (Thread thread :
          nodes.stream()
              .map(node -> observer.startAction(() -> checkFence(node, nextLease)))
              .toList()) {
        thread.join();
      }
    }
    faults.stopFaults();
    injection.get();
    drivers.forEach(SimulatedProcess::kill);
    return new CheckCounts(checkReplicasAfterPowerLoss(), checkedFenceCount);
  }

  record CheckCounts(int replicaCount, int fenceCount) {}

  private SimulatedProcess startDriver(JobLease lease) {
    SimulatedProcess driver = simulation.addMachine("driver" + lease.epoch()).startProcess();
    driver.startAction(
        () -> {
          RpcClient<Message> client = createClient();
          for (int index = 0; index < THREADS_PER_DRIVER; index++) {
            driver.startAction(
                () -> {
                  while (true) {
                    storeBlock(client, lease);
                    useEarlierBlock(client, lease);
                    driver.sleep(Duration.ofMillis(random.nextInt(10)));
                  }
                });
          }
        });
    return driver;
  }

  private void storeBlock(RpcClient<Message> client, JobLease lease) {
    long blockId = ++lastBlockId;
    StorageNode source = chooseNode();
    var put = new BlockMessage.PutRawBlock(lease, blockId, createContent(blockId));
    if (!(callNode(client, source, put) instanceof Message.Ack)) {
      return;
    }
    for (StorageNode node : List.of(chooseNode(), chooseNode())) {
      storeReplica(client, lease, new Replica(node, blockId), source);
    }
  }

  private void storeReplica(
      RpcClient<Message> client, JobLease lease, Replica replica, StorageNode source) {
    boolean durable = random.nextInt(4) > 0;
    var store =
        new BlockMessage.StoreBlock(
            lease, replica.blockId(), List.of(source.getAddress()), durable, ++lastSequence);
    if (callNode(client, replica.node(), store) instanceof BlockMessage.StoreOutcome outcome
        && outcome.stored()
        && durable) {
      durableReplicas.add(replica);
    }
  }

  private void useEarlierBlock(RpcClient<Message> client, JobLease lease) {
    Replica replica = new Replica(chooseNode(), random.nextLong(1, lastBlockId + 1));
    int choice = random.nextInt(3);
    if (choice == 0) {
      var _ = readReplica(client, replica);
    } else if (choice == 1) {
      storeReplica(client, lease, replica, chooseNode());
    } else {
      deletedReplicas.add(replica);
      var _ =
          callNode(
              client,
              replica.node(),
              new BlockMessage.DeleteBlocks(
                  lease, List.of(replica.blockId()), List.of(), ++lastSequence));
    }
  }

  /** Fences are soft state, and damage removes blocks, so either excuses a change. */
  private void checkFence(StorageNode node, JobLease lease) throws InterruptedException {
    try (RpcClient<Message> client = createClient()) {
      StorageService storage = node.findService();
      long damageCount = storage == null ? 0 : storage.getDamageCount();
      List<Long> fencedIds = listBlockIds(client, node, lease);
      NodeRuntime.getCurrent().sleep(OBSERVATION_DURATION);
      List<Long> laterIds = listBlockIds(client, node, lease);
      if (fencedIds != null
          && laterIds != null
          && storage != null
          && storage == node.findService()
          && storage.getDamageCount() == damageCount) {
        assertThat(laterIds)
            .as("The blocks of %s after the fence of %s", node.getAddress(), lease)
            .isEqualTo(fencedIds);
        checkedFenceCount++;
      }
    }
  }

  private int checkReplicasAfterPowerLoss() throws InterruptedException {
    for (StorageNode node : nodes) {
      node.getMachine().losePower();
      node.startProcess();
    }
    runtime.sleep(Duration.ofSeconds(5));
    durableReplicas.removeAll(deletedReplicas);
    for (Replica replica : durableReplicas) {
      assertThat(readReplica(observerClient, replica))
          .as("The durable block %d on %s", replica.blockId(), replica.node().getAddress())
          .isInstanceOf(BlockMessage.RawBlock.class);
    }
    return durableReplicas.size();
  }

  private @Nullable Message readReplica(RpcClient<Message> client, Replica replica) {
    Message reply =
        callNode(client, replica.node(), new BlockMessage.GetRawBlock(JOB_ID, replica.blockId()));
    if (reply instanceof BlockMessage.RawBlock(byte[] bytes)) {
      assertThat(Arrays.mismatch(bytes, createContent(replica.blockId())))
          .as("The first wrong byte of block %d", replica.blockId())
          .isEqualTo(-1);
    }
    return reply;
  }

  private @Nullable List<Long> listBlockIds(
      RpcClient<Message> client, StorageNode node, JobLease lease) {
    return callNode(client, node, new BlockMessage.ListBlocks(lease))
            instanceof BlockMessage.BlockList list
        ? list.blocks().stream().map(BlockInfo::blockId).sorted().toList()
        : null;
  }

  /** Returns null if the call fails. */
  private @Nullable Message callNode(RpcClient<Message> client, StorageNode node, Message request) {
    try {
      Message reply = client.call(node.getAddress(), request, CALL_TIMEOUT);
      simulation.traceValue(reply.getClass().getName().hashCode());
      return reply;
    } catch (TransportException e) {
      simulation.traceValue(e.getKind().ordinal());
      return null;
    }
  }

  private StorageNode chooseNode() {
    return nodes.get(random.nextInt(NODE_COUNT));
  }

  private RpcClient<Message> createClient() {
    return RpcClient.create(Message.class, credentials, StorageNode.OPTIONS);
  }

  /** One block in 16 has several pages, and is synced by the threads for large files. */
  private static byte[] createContent(long blockId) {
    SplittableRandom contentRandom = new SplittableRandom(blockId);
    byte[] bytes = new byte[blockId % 16 == 0 ? 300_000 : contentRandom.nextInt(1, 12_000)];
    contentRandom.nextBytes(bytes);
    return bytes;
  }
}

package com.bilwater.winnow.server.driver.output;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.JobAssignment;
import com.bilwater.winnow.protocol.message.JobCounters;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.DriverEnvironment;
import com.bilwater.winnow.server.driver.cluster.DriverSettings;
import com.bilwater.winnow.server.driver.cluster.WorkerFixtures;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.worker.membership.VersionedView;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class BlockTableTest {
  private final List<Message> requests = new ArrayList<>();
  private Consumer<Message> replyConsumer;

  /** The driver of an export or a recovery learns of a block before it knows that it is durable. */
  @Test
  void restoresAReplicaThatIsReportedLostAndThatItsWorkerHas() {
    DriverContext context = createContext();
    BlockTable blocks = new BlockTable(context);
    Block block = blocks.registerBlock(new BlockInfo(1, 1, 8, true));
    WorkerState worker = createWorker();
    blocks.addReplica(block, worker, Replica.State.PRESENT);

    blocks.applyReplicaFailures(List.of(new ReplicaFailure(1, "a:1", true)), context.createId());
    blocks.sendDeletions();
    assertThat(block.isAvailable()).isFalse();
    assertThat(((BlockMessage.DeleteBlocks) requests.getFirst()).irreplaceableIds())
        .containsExactly(1L);

    replyConsumer.accept(new BlockMessage.BlockList(List.of(block.getInfo()), Set.of()));
    assertThat(block.getHolders()).containsExactly(worker);
  }

  @Test
  void countsAGrantedBlockOnARestartedWorkerOnlyOnceThatConfirmsIt() {
    DriverContext context = createContext();
    JobStorage storage = new JobStorage(context, new WorkerTable(context));
    WorkerState worker = createWorker();
    AttemptOutput output = new AttemptOutput(createWorker(), false);
    Grant grant = storage.grants.openGrant(output);
    storage.grants.addRange(grant, worker, List.of(), new GrantTable.RangeSize(1, 1, 1, 1), false);
    WorkerFixtures.updateMembership(
        worker, new WorkerInfo("a", 2, "a:1", "", "a", "", 1, 1, 1, WorkerInfo.State.UP));
    worker.recordInventory(0);

    BlockInfo info = new BlockInfo(grant.ranges.getFirst().target().firstBlockId, 1, 8, true);
    Block block =
        storage.grants.registerBlock(
            output, new DriverMessage.WrittenBlock(OutputKind.ROUND_RECORDS, info));
    assertThat(block.countConfirmedMachines()).isZero();

    storage.blocks.sendDeletions();
    replyConsumer.accept(new BlockMessage.BlockList(List.of(info), Set.of()));
    assertThat(block.countConfirmedMachines()).isEqualTo(1);
  }

  @Test
  void ignoresAMissingReplicaReportedByARequestThatPrecedesTheReplica() {
    DriverContext context = createContext();
    BlockTable blocks = new BlockTable(context);
    Block block = blocks.registerBlock(new BlockInfo(1, 1, 8, true));
    WorkerInfo info = new WorkerInfo("a", 1, "a:1", "", "a", "", 1, 1, 1, WorkerInfo.State.UP);
    WorkerState worker = WorkerFixtures.createWorker(info);
    List<ReplicaFailure> failures = List.of(new ReplicaFailure(1, info.address(), true));
    long earlierRequestId = context.createId();
    Replica replica = blocks.addReplica(block, worker, Replica.State.PRESENT);

    blocks.applyReplicaFailures(failures, earlierRequestId);
    assertThat(replica.state).isEqualTo(Replica.State.PRESENT);

    blocks.applyReplicaFailures(failures, context.createId());
    assertThat(replica.state).isEqualTo(Replica.State.DELETING);
  }

  @Test
  void chargesAFileThatADeletionLeavesUntilALaterListingOmitsIt() {
    DriverContext context = createContext();
    BlockTable blocks = new BlockTable(context);
    WorkerState worker = createWorker();
    Block block = blocks.registerBlock(new BlockInfo(1, 5, 8, true));
    Replica replica = blocks.addReplica(block, worker, Replica.State.PRESENT);
    var listing = new BlockMessage.BlockList(List.of(), Set.of(), Set.of(1L), Map.of(1L, 5L));
    var emptyListing = new BlockMessage.BlockList(List.of(), Set.of());
    long earlierRequestId = context.createId();
    blocks.unusableFiles.applyListing(worker, listing, context.createId());
    assertThat(worker.getMachine().getChargedRecords()).isEqualTo(5);

    blocks.deleteReplica(block, replica);
    blocks.sendDeletions();
    replyConsumer.accept(listing);
    blocks.unusableFiles.applyListing(worker, emptyListing, earlierRequestId);
    assertThat(block.listWorkers()).isEmpty();
    assertThat(worker.getMachine().getChargedRecords()).isEqualTo(5);

    blocks.unusableFiles.applyListing(worker, emptyListing, context.createId());
    assertThat(worker.getMachine().getChargedRecords()).isZero();
  }

  @Test
  void chargesAFileOfUnknownSizeOnceItsBlockIsKnown() {
    DriverContext context = createContext();
    BlockTable blocks = new BlockTable(context);
    WorkerState worker = createWorker();
    blocks.unusableFiles.applyListing(
        worker,
        new BlockMessage.BlockList(List.of(), Set.of(), Set.of(1L), Map.of(1L, 0L)),
        context.createId());

    blocks.registerBlock(new BlockInfo(1, 5, 8, true));
    assertThat(worker.getMachine().getChargedRecords()).isEqualTo(5);
  }

  @Test
  void chargesAnIncompleteCopyTheSizeOfItsRetiredBlock() {
    DriverContext context = createContext();
    BlockTable blocks = new BlockTable(context);
    WorkerState worker = createWorker();
    Block block = blocks.registerBlock(new BlockInfo(1, 5, 8, true));
    blocks.addReplica(block, worker, Replica.State.WRITING);
    var listing = new BlockMessage.BlockList(List.of(), Set.of(), Set.of(), Map.of(1L, 0L));

    blocks.retireBlock(block);
    blocks.sendDeletions();
    replyConsumer.accept(listing);
    blocks.unusableFiles.applyListing(worker, listing, context.createId());

    assertThat(blocks.getBlocks()).isEmpty();
    assertThat(worker.getMachine().getChargedRecords()).isEqualTo(5);
  }

  private static WorkerState createWorker() {
    return WorkerFixtures.createWorker(
        new WorkerInfo("a", 1, "a:1", "", "a", "", 1, 1, 1, WorkerInfo.State.UP));
  }

  @SuppressWarnings("unchecked")
  private DriverContext createContext() {
    DriverEnvironment environment =
        (DriverEnvironment)
            Proxy.newProxyInstance(
                DriverEnvironment.class.getClassLoader(),
                new Class<?>[] {DriverEnvironment.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("getHost")) {
                    return new WorkerInfo(
                        "host", 1, "host:1", "", "host", "", 1, 1, 1, WorkerInfo.State.UP);
                  }
                  assertThat(method.getName())
                      .isIn("getTimeMillis", "getClusterView", "scheduleAction", "callWorker");
                  if (method.getName().equals("getClusterView")) {
                    return VersionedView.EMPTY.cluster();
                  }
                  if (method.getName().equals("callWorker")) {
                    requests.add((Message) arguments[1]);
                    replyConsumer = (Consumer<Message>) arguments[3];
                  }
                  return 0L;
                });
    JobAssignment assignment =
        new JobAssignment(
            new JobLease(1, 1),
            null,
            1,
            1,
            null,
            List.of(),
            JobCounters.ZERO,
            Map.of(),
            null,
            List.of(),
            0);
    return new DriverContext(assignment, environment, DriverSettings.DEFAULTS, () -> {});
  }
}

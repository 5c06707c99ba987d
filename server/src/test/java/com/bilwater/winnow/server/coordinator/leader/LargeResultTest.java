package com.bilwater.winnow.server.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.round.ResultMetrics;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.JobCounters;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.PackedReplicas;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import com.bilwater.winnow.server.coordinator.admission.ResultManifestLimit;
import com.bilwater.winnow.server.coordinator.catalog.CatalogFormat;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.LogTime;
import com.bilwater.winnow.server.coordinator.raft.ReplicatedLog;
import com.bilwater.winnow.server.coordinator.term.FragmentWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A result of 100,000 blocks on 2,000 workers, whose manifest exceeds one log entry. */
class LargeResultTest {
  private static final int BLOCK_COUNT = 100_000;

  private final LeaderHarness cluster = new LeaderHarness("a", "b");
  private final JobLease lease = cluster.getLease(cluster.submitJob(""));
  private final ResultManifest manifest = createManifest();
  private final List<Long> copiedBlockIds = new ArrayList<>();

  /** Every block has random holders with UUIDs, a random size, and an id far from the last. */
  private static ResultManifest createManifest() {
    SplittableRandom random = new SplittableRandom(1);
    List<String> workerIds =
        Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()).toString())
            .limit(2000)
            .toList();
    List<ResultManifest.Replicas> blocks = new ArrayList<>();
    List<BlockSlice> slices = new ArrayList<>();
    long blockId = 1L << Integer.SIZE;
    for (int index = 0; index < BLOCK_COUNT; index++) {
      blockId += random.nextInt(1, 1 << 14);
      var block =
          new BlockInfo(
              blockId,
              random.nextInt(1, 1 << 20),
              random.nextInt(1 << 23),
              true,
              random.nextInt() | 1);
      blocks.add(
          new ResultManifest.Replicas(
              block, random.ints(0, 2000).distinct().limit(3).mapToObj(workerIds::get).toList()));
      slices.add(new BlockSlice(blockId, 0, block.recordCount(), List.of()));
    }
    var table = new ResultManifest.Table("result", List.of(), slices, 1, "abc", 1, List.of());
    var manifest =
        new ResultManifest(
            List.of(table),
            blocks.reversed(),
            new ResultMetrics(Map.of(), Map.of(), Map.of()),
            Long.MAX_VALUE);
    assertThat(manifest.blocks().equals(blocks) && table.slices().equals(slices)).isTrue();
    return manifest;
  }

  @BeforeEach
  void acceptJob() {
    cluster.sendAcknowledged(CoordinatorFixtures.createAcceptance(lease));
  }

  @Test
  void publishesInEntriesThatFitTheLog() throws IOException {
    assertThat(RecordCodec.encode(ResultManifest.class, manifest).length)
        .isBetween(
            ReplicatedLog.MAX_COMMAND_BYTES, BLOCK_COUNT * ResultManifestLimit.MAX_BYTES_PER_BLOCK);
    cluster.appendListener =
        record -> {
          assertThat(cluster.catalog.getJob(lease.jobId()).getResult()).isNull();
          assertThat(CatalogFormat.encodeValue(CatalogRecord.class, record).length)
              .isLessThan(ReplicatedLog.MAX_COMMAND_BYTES);
        };
    cluster.commitRecord(createPublication());
    cluster.failOver();

    assertThat(cluster.catalog.getResult(lease.jobId()).decodeManifest().equals(manifest)).isTrue();
  }

  @Test
  void keepsTheFragmentsInASnapshot() throws IOException {
    List<CatalogRecord> fragments = splitPublication();
    for (CatalogRecord fragment : fragments) {
      assertThat(cluster.getStatus(lease.jobId()).state()).isEqualTo(JobState.ACCEPTED);
      cluster.failOver();
      cluster.commitRecord(fragment);
    }
    assertThat(cluster.getStatus(lease.jobId()).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void publishesAgainAfterALeaderHasStoppedBetweenFragments() throws IOException {
    List<CatalogRecord> fragments = splitPublication();
    fragments.subList(0, 2).forEach(cluster::commitRecord);
    cluster.failOver();
    assertThat(cluster.catalog.applyRecord(fragments.getLast(), new LogTime(0, 0))).isNotNull();
    assertThat(cluster.getStatus(lease.jobId()).state()).isEqualTo(JobState.ACCEPTED);

    cluster.commitRecord(createPublication());
    assertThat(cluster.getStatus(lease.jobId()).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void replacesOnlyTheChangedBlocks() {
    var changed = new ResultManifest.Replicas(manifest.blocks().get(70_001).block(), List.of("a"));
    List<ResultManifest.Replicas> expected = new ArrayList<>(manifest.blocks());
    expected.set(70_001, changed);

    assertThat(
            manifest
                .withBlocks(PackedReplicas.packReplicas(List.of(changed)))
                .blocks()
                .equals(expected))
        .isTrue();
  }

  /** Starts the holders, and returns their files, which a test may change. */
  private Map<String, List<BlockInfo>> startHolders() {
    Map<String, List<BlockInfo>> filesByWorkerId = new TreeMap<>();
    manifest
        .blocks()
        .forEach(
            replicas ->
                replicas
                    .workerIds()
                    .forEach(
                        id ->
                            filesByWorkerId
                                .computeIfAbsent(id, _ -> new ArrayList<>())
                                .add(replicas.block())));
    filesByWorkerId.keySet().forEach(cluster::startWorker);
    cluster.blockHandler =
        (workerId, request) ->
            switch (request) {
              case BlockMessage.ListBlocks _ -> {
                List<BlockInfo> files = filesByWorkerId.getOrDefault(workerId, List.of());
                yield new BlockMessage.BlockList(
                    files, Set.copyOf(files.stream().map(BlockInfo::blockId).toList()));
              }
              case BlockMessage.VerifyBlock verify ->
                  new BlockMessage.BlockVerified(verify.checksum());
              case BlockMessage.StoreBlock store -> {
                copiedBlockIds.add(store.blockId());
                yield new BlockMessage.StoreOutcome(true, List.of());
              }
              default -> throw new AssertionError(request);
            };
    return filesByWorkerId;
  }

  @Test
  void copiesABlockWithOneReplicaFirst() {
    Map<String, List<BlockInfo>> filesByWorkerId = startHolders();
    ResultManifest.Replicas first = manifest.blocks().getFirst();
    ResultManifest.Replicas last = manifest.blocks().getLast();
    filesByWorkerId.get(first.workerIds().getFirst()).remove(first.block());
    last.workerIds().subList(0, 2).forEach(id -> filesByWorkerId.get(id).remove(last.block()));
    cluster.commitRecord(createPublication());
    runChecks(1);

    assertThat(copiedBlockIds).startsWith(last.block().blockId());
  }

  @Test
  void repairsOnlyTheBlocksOfAWorkerThatHasLostItsFiles() {
    String emptyWorkerId = manifest.blocks().getFirst().workerIds().getFirst();
    int lostCount = startHolders().put(emptyWorkerId, List.of()).size();
    cluster.commitRecord(createPublication());
    runChecks(1);
    assertThat(cluster.records)
        .as("The scan takes several checks")
        .noneMatch(CatalogRecord.FinishRepair.class::isInstance);
    runChecks(25);

    var finish =
        (CatalogRecord.FinishRepair)
            cluster.records.stream()
                .filter(CatalogRecord.FinishRepair.class::isInstance)
                .findFirst()
                .orElseThrow();
    assertThat(finish.changedBlocks().createView().size()).isBetween(1, lostCount);
    assertThat(cluster.catalog.getResult(lease.jobId()).minReplicaCount()).isEqualTo(3);
  }

  /** Sends no heartbeats, in which the fake workers report less free space than a block takes. */
  private void runChecks(int checkCount) {
    for (int index = 0; index < checkCount; index++) {
      cluster.leader.runChecks();
      cluster.commitRecord(new CatalogRecord.AdvanceClock());
    }
  }

  private CatalogRecord createPublication() {
    return new CatalogRecord.ApplyDriverRequest(
        new CatalogMessage.CommitBatch(
            lease, List.of(new CatalogMessage.PublishResult(lease, manifest, JobCounters.ZERO))));
  }

  private List<CatalogRecord> splitPublication() {
    List<CatalogRecord> fragments = new ArrayList<>();
    new FragmentWriter(
            (fragment, onApplied) -> {
              fragments.add(fragment);
              onApplied.accept(null);
            })
        .appendRecord(createPublication(), _ -> {});
    assertThat(fragments).hasSizeGreaterThan(3);
    return fragments;
  }
}

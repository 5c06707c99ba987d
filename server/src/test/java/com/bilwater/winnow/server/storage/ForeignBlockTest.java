package com.bilwater.winnow.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.result.DigestSink;
import com.bilwater.winnow.core.round.ResultMetrics;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.MigrationMessage;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.migration.ChecksumService;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files of two catalogs that have equal ids and sizes, and other records. */
class ForeignBlockTest extends StorageFixture {
  private static final int RECORD_COUNT = 1_000;
  private static final List<Column> COLUMNS =
      List.of(new Column("a", ColumnType.INT64), new Column("b", ColumnType.INT64));

  private TestNode holder;
  private TestNode foreignHolder;
  private TaskOutput output;
  private List<BlockInfo> blocks;
  private List<BlockInfo> foreignBlocks;

  @BeforeEach
  void writeBothVersions() throws IOException {
    maxBlockRecords = RECORD_COUNT / 2;
    holder = startNode();
    output = writeOutput(holder, 0, RECORD_COUNT);
    blocks = output.streams().getFirst().blocks();
    foreignHolder = startForeignHolder();
    assertThat(blocks).hasSize(2).doesNotContainAnyElementsOf(foreignBlocks);
    assertThat(foreignBlocks.getFirst().withChecksum(blocks.getFirst().checksum()))
        .isEqualTo(blocks.getFirst());
  }

  private TestNode startForeignHolder() throws IOException {
    TestNode node = startNode();
    node.getStorage().attachCatalog(7_000);
    restartBlockIds();
    foreignBlocks = writeOutput(node, 1, RECORD_COUNT).streams().getFirst().blocks();
    node.restartStorage(Long.MAX_VALUE);
    node.getStorage().attachCatalog(8_000);
    return node;
  }

  @Test
  void readsOnlyTheFilesWithTheExpectedChecksum() throws IOException {
    assertThat(readRun(startNode(), locateStream(blocks, foreignHolder, holder)))
        .hasSize(2)
        .allMatch(ReplicaFailure::missing);
    assertThat(readRun(foreignHolder, locateStream(blocks, holder))).isEmpty();
    assertThrowsCode(
        ErrorCode.BLOCK_UNAVAILABLE,
        () -> readRun(foreignHolder, locateStream(blocks, foreignHolder)));
    assertThat(foreignHolder.listBlocks()).isEqualTo(foreignBlocks);
  }

  @Test
  void copiesNoForeignFile() throws IOException {
    TestNode target = startNode();
    assertThat(storeBlock(target, blocks.getFirst(), foreignHolder).stored()).isFalse();
    assertThat(target.listFiles()).isEmpty();

    assertThat(storeBlock(target, blocks.getFirst(), foreignHolder, holder).stored()).isTrue();
    assertThat(target.listBlocks()).containsExactly(blocks.getFirst());
  }

  @Test
  void keepsAForeignFileThatACopyDisplacesForItsOwnCatalog() throws IOException {
    assertThat(storeBlock(foreignHolder, blocks.getFirst(), holder).stored()).isTrue();
    assertThat(foreignHolder.listBlocks()).contains(blocks.getFirst());

    foreignHolder.restartStorage(Long.MAX_VALUE);
    foreignHolder.getStorage().attachCatalog(7_000);
    BlockInfo expected = foreignBlocks.getFirst();
    assertFailure(
        foreignHolder.sendRequest(
            new BlockMessage.CheckBlock(LEASE.jobId(), expected.blockId(), expected.checksum())),
        ErrorCode.BLOCK_UNAVAILABLE);
    foreignHolder.getStorage().scanFiles();
    assertThat(foreignHolder.listBlocks()).isEqualTo(foreignBlocks);
  }

  @ParameterizedTest(name = "restarted={0}")
  @ValueSource(booleans = {false, true})
  void migratesFilesThatAnotherCatalogHasDisplacedOnEveryHolder(boolean restarted)
      throws Exception {
    for (BlockInfo block : blocks) {
      assertThat(storeBlock(foreignHolder, block, holder).stored()).isTrue();
    }
    if (restarted) {
      foreignHolder.restartStorage(Long.MAX_VALUE);
    }

    foreignHolder.getStorage().attachCatalog(7_000);
    foreignHolder.getStorage().scanFiles();

    assertThat(findChecksums(describeResult(createTable(foreignBlocks, 1)), foreignHolder))
        .isEqualTo(
            foreignBlocks.stream()
                .collect(Collectors.toMap(BlockInfo::blockId, BlockInfo::checksum)));
    foreignHolder.getStorage().attachCatalog(8_000);
    foreignHolder.getStorage().scanFiles();
    assertThat(foreignHolder.listBlocks()).isEqualTo(blocks);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsTheMinorityThatReproducesTheDigest(boolean input) throws Exception {
    MigrationMessage.DigestedBlocks digested = input ? describeInput() : describeResult();
    TestNode secondForeignHolder = startForeignHolder();

    assertThat(findChecksums(digested, foreignHolder, secondForeignHolder)).isEmpty();
    assertThat(findChecksums(digested, foreignHolder, holder, secondForeignHolder))
        .isEqualTo(
            blocks.stream().collect(Collectors.toMap(BlockInfo::blockId, BlockInfo::checksum)));
    assertThat(foreignHolder.listBlocks()).isEqualTo(foreignBlocks);
  }

  @Test
  void migratesATableBesideALostOne() throws Exception {
    holder.sendRequest(
        new BlockMessage.DeleteBlocks(LEASE, List.of(blocks.getLast().blockId()), List.of(), 1));
    MigrationMessage.DigestedBlocks result =
        describeResult(
            createTable(blocks.subList(0, 1), 0),
            createTable(blocks.subList(1, 2), RECORD_COUNT / 2));

    assertThat(findChecksums(result, holder, foreignHolder))
        .isEqualTo(Map.of(blocks.getFirst().blockId(), blocks.getFirst().checksum()));
  }

  private Map<Long, Integer> findChecksums(
      MigrationMessage.DigestedBlocks digested, TestNode... nodes) throws InterruptedException {
    var request = new MigrationMessage.FindChecksums(LEASE, 0, getAddresses(nodes), digested);
    try (ChecksumService service = new ChecksumService(foreignHolder.getStorage(), client)) {
      while (true) {
        if (service.handleRequest(request) instanceof MigrationMessage.ChecksumsFound found) {
          return found.checksumsByBlockId();
        }
      }
    }
  }

  private List<BlockInfo> listStoredBlocks() {
    return blocks.stream().map(block -> block.withChecksum(BlockInfo.UNKNOWN_CHECKSUM)).toList();
  }

  private MigrationMessage.DigestedBlocks describeInput() {
    TaskOutput.Stream stream = output.streams().getFirst();
    return new MigrationMessage.InputBlocks(
        new TaskOutput(
            List.of(
                new TaskOutput.Stream(
                    stream.kind(),
                    listStoredBlocks(),
                    stream.runPartitions(),
                    stream.runRecordCounts())),
            output.summary(),
            output.digest()));
  }

  private MigrationMessage.DigestedBlocks describeResult() {
    return describeResult(createTable(blocks, 0));
  }

  private MigrationMessage.DigestedBlocks describeResult(ResultManifest.Table... tables) {
    return new MigrationMessage.ResultBlocks(
        new ResultManifest(
            List.of(tables),
            listStoredBlocks().stream()
                .map(block -> new ResultManifest.Replicas(block, List.of()))
                .toList(),
            new ResultMetrics(Map.of(), Map.of(), Map.of()),
            Long.MAX_VALUE));
  }

  private static ResultManifest.Table createTable(List<BlockInfo> tableBlocks, long firstValue) {
    TaskWork.LocatedRun run = locateStream(tableBlocks);
    DigestSink digest = new DigestSink();
    digest.write("a,b\n".getBytes(StandardCharsets.UTF_8));
    LongStream.range(firstValue, firstValue + run.run().recordCount())
        .forEach(
            value ->
                digest.write(
                    (value + "," + Hashing.mixBits(value) + "\n")
                        .getBytes(StandardCharsets.UTF_8)));
    return new ResultManifest.Table(
        "result",
        COLUMNS,
        run.slices(),
        run.run().recordCount(),
        digest.finishDigest(),
        digest.getByteCount(),
        List.of());
  }
}

package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.result.TableSegments;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.server.driver.cluster.ReplicaCounts;
import com.bilwater.winnow.server.driver.output.Block;
import com.bilwater.winnow.server.driver.schedule.DigestTask;
import com.bilwater.winnow.server.driver.schedule.Stage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Hashes and replicates the tables of a result. The prefixes that the program declares final start
 * during its later rounds, so that only the remainder follows the last one.
 */
final class ResultPreparation {
  private final JobServices job;

  /** Each table has a hasher per segment. */
  private final Map<String, List<PrefixHasher>> hashersByTable = new LinkedHashMap<>();

  private final Map<String, Stage> digestStagesByTable = new HashMap<>();

  ResultPreparation(JobServices job) {
    this.job = job;
  }

  /** Starts the third replicas of the long ones of {@code prefixes}. */
  void replicatePrefixes(List<ResultTable> prefixes) {
    prefixes.stream()
        .filter(prefix -> Runs.countRecords(prefix.runs()) >= PrefixHasher.MIN_ROW_COUNT)
        .forEach(prefix -> requireFullReplication(job.lineage.getBlocks(prefix.runs())));
  }

  /**
   * Hashes what is known of the tables while {@code stage} runs.
   *
   * @param prefixes the final runs of earlier rounds
   * @param continuedTable the start of the table that the output of {@code stage} follows
   */
  void hashPrefixes(List<ResultTable> prefixes, Optional<ResultTable> continuedTable, Stage stage) {
    Map<String, ResultTable> tables = new LinkedHashMap<>();
    // A table that is no longer declared has no prefix.
    hashersByTable
        .keySet()
        .forEach(name -> tables.put(name, new ResultTable(name, List.of(), List.of())));
    prefixes.forEach(prefix -> tables.put(prefix.name(), prefix));
    continuedTable.ifPresent(
        table -> {
          List<Run> runs = new ArrayList<>(table.runs());
          runs.addAll(job.lineage.readPartialOutput(stage).getRuns(OutputKind.ROUND_RECORDS));
          tables.put(
              table.name(),
              new ResultTable(table.name(), table.columns(), runs, table.expectedRowCount()));
        });
    for (ResultTable table : tables.values()) {
      long rowCount = Runs.countRecords(table.runs());
      if (rowCount <= Math.max(TableSegments.MAX_ROW_COUNT, table.expectedRowCount())) {
        List<ResultTable> segments =
            divideTable(table, Math.max(rowCount, table.expectedRowCount()));
        List<PrefixHasher> hashers = resizeHashers(table, segments.size());
        for (int index = 0; index < segments.size(); index++) {
          hashers.get(index).hashPrefix(segments.get(index));
        }
      }
    }
  }

  /** Returns one hasher for each of the {@code segmentCount} segments of {@code table}. */
  private List<PrefixHasher> resizeHashers(ResultTable table, int segmentCount) {
    List<PrefixHasher> hashers =
        hashersByTable.computeIfAbsent(table.name(), _ -> new ArrayList<>());
    while (hashers.size() > segmentCount) {
      hashers.removeLast().withdrawRunningTask();
    }
    while (hashers.size() < segmentCount) {
      hashers.add(new PrefixHasher(job, hashers.isEmpty()));
    }
    return hashers;
  }

  void requireFullReplication(Set<Block> blocks) {
    blocks.forEach(
        block -> job.storage.blocks.requireReplicas(block, ReplicaCounts.FULL_REPLICAS, true));
  }

  /**
   * Returns the stage that hashes the complete {@code table}, and starts it on the first call.
   * While the table's prefix is still being hashed, it returns null.
   */
  @Nullable Stage ensureDigestStage(ResultTable table) {
    Stage stage = digestStagesByTable.get(table.name());
    if (stage != null) {
      return stage;
    }
    List<ResultTable> segments = divideTable(table, Runs.countRecords(table.runs()));
    List<PrefixHasher> hashers = resizeHashers(table, segments.size());
    boolean waiting = false;
    for (int index = 0; index < segments.size(); index++) {
      waiting |= hashers.get(index).awaitsRunningTask(segments.get(index));
    }
    if (waiting) {
      return null;
    }
    stage = DigestTask.createStage();
    for (int index = 0; index < segments.size(); index++) {
      hashers.get(index).addFinalTask(stage, segments.get(index));
    }
    digestStagesByTable.put(table.name(), stage);
    job.scheduler.submitStage(stage);
    return stage;
  }

  /**
   * Returns what {@code table} has of each segment of a complete table of {@code rowCount} rows.
   */
  private static List<ResultTable> divideTable(ResultTable table, long rowCount) {
    int segmentCount = TableSegments.countSegments(rowCount);
    return segmentCount == 1
        ? List.of(table)
        : Runs.splitInOrder(table.runs(), segmentCount, rowCount).stream()
            .map(runs -> new ResultTable(table.name(), table.columns(), runs))
            .toList();
  }
}

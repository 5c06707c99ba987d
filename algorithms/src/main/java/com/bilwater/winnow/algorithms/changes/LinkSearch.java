package com.bilwater.winnow.algorithms.changes;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.algorithms.graph.EdgeReader;
import com.bilwater.winnow.algorithms.graph.EdgeSorter;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.algorithms.graph.WeightKeys;
import com.bilwater.winnow.algorithms.graph.WeightRange;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.ParameterChecks;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.RoundBound;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import com.bilwater.winnow.core.round.TaskPlan;
import com.bilwater.winnow.core.round.TaskSplits;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.core.statistics.SideTable;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Finds the current weights of the links of a previous forest or matching, which its round
 * broadcasts. Map tasks scan the input and shuffle the least weight of each link that they saw. One
 * reduce task combines those. The links are vertex state.
 *
 * @param domain has the ids of the input and of the links
 * @param weighted whether the input has weights
 * @param threshold the share of its magnitude by which a link's weight is reduced
 * @param readerRecords the prefetch limit of a reader of the input
 * @param batchRows the rows of a batch or a page of the input's edges
 */
public record LinkSearch(
    VertexDomain domain,
    long linkCount,
    boolean weighted,
    WeightRange weightRange,
    double threshold,
    long hashKey,
    int mapTaskCount,
    int splitCount,
    int readerBytes,
    long readerRecords,
    int batchRows) {
  /** The columns of a previous result. */
  public static final List<SideColumn> SIDE_COLUMNS =
      List.of(SideColumn.createVertex("source"), SideColumn.createVertex("target"));

  public static final int STATE_PAGE_ROWS = 1024;

  private static final List<ColumnType> SHUFFLE_TYPES = List.of(ColumnType.INT64, ColumnType.INT64);
  private static final long HASH_PURPOSE = -7;
  private static final long MAX_LINK_COUNT = 2_000_000_000;
  private static final long MIN_SPLIT_ROWS = 200_000;

  /** With fewer buffered records, the reader of a split could not hold two pages. */
  private static final long MIN_SPLIT_RECORDS = 16L * EdgeBatch.MAX_CAPACITY;

  /** Returns the search of a job with a previous result, or refuses the job. */
  public static LinkSearch planSearch(
      JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    SideTable previous = getLinks(statistics);
    long recordCount = statistics.recordCount();
    long linkCount = previous.recordCount();
    ParameterChecks.requireValid(
        recordCount > 0, "The row count of the input", recordCount, "positive with --previous");
    ParameterChecks.requireValid(
        linkCount <= MAX_LINK_COUNT,
        "The row count of --previous",
        linkCount,
        "at most " + MAX_LINK_COUNT);
    long minId = statistics.minId();
    long maxId = statistics.maxId();
    for (SideTable.ColumnSummary column : previous.columns()) {
      minId = Math.min(minId, column.minInteger());
      maxId = Math.max(maxId, column.maxInteger());
    }
    long bufferedRecords = limits.getRecordCap(recordCount).bufferedRecords();
    // Every task builds the whole table, so it scans at least as many rows.
    int taskCount =
        Math.clamp(recordCount / Math.max(MIN_SPLIT_ROWS, linkCount), 1, limits.workerCount());
    int splitCount =
        Math.clamp(
            Math.min(recordCount / taskCount / MIN_SPLIT_ROWS, bufferedRecords / MIN_SPLIT_RECORDS),
            1,
            limits.getWorkerSlotCount());
    int readerBytes =
        Integer.highestOneBit(
            Math.clamp(
                limits.taskMemoryBytes() / 32 / splitCount,
                TaskContext.MIN_READ_BUFFER_BYTES,
                TaskContext.SCAN_BUFFER_BYTES));
    LinkSearch search =
        new LinkSearch(
            new VertexDomain(minId, maxId, 2 * linkCount),
            linkCount,
            statistics.schema().weighted(),
            WeightRange.parseParameters(spec.parameters())
                .includeRoundedLimits(statistics.schema()),
            ChangeOptions.parseThreshold(spec),
            Hashing.deriveKey(spec.seed(), HASH_PURPOSE),
            taskCount,
            splitCount,
            readerBytes,
            Math.min(bufferedRecords / 4 / splitCount, readerBytes),
            Math.clamp(bufferedRecords / 16 / splitCount, 1, EdgeBatch.MAX_CAPACITY));
    search.checkMemory(search.getScanBytes(), limits);
    return search;
  }

  /** Refuses the job if a task that holds the links needs more than the task memory. */
  public void checkMemory(long requiredBytes, ClusterLimits limits) {
    if (requiredBytes > limits.taskMemoryBytes()) {
      throw new WinnowException(
          ErrorCode.MEMORY_LIMIT_EXCEEDED,
          "Task memory is %d bytes, but a task with the %d rows of --previous takes %d bytes"
              .formatted(limits.taskMemoryBytes(), linkCount, requiredBytes));
    }
  }

  /** Returns the runs that the round broadcasts. */
  public static List<Run> selectLinks(InputStatistics statistics, List<Run> sideInput) {
    return Runs.selectTable(sideInput, getLinks(statistics));
  }

  private static SideTable getLinks(InputStatistics statistics) {
    return Objects.requireNonNull(statistics.sideTables().get(ChangeOptions.PREVIOUS));
  }

  private long getLinkBytes() {
    return TaskMemory.alignSize(linkCount * EdgeBuffer.getEdgeBytes(domain));
  }

  private long getScanBytes() {
    return getLinkBytes() + LinkTable.getIndexBytes(linkCount) + (long) splitCount * readerBytes;
  }

  /**
   * Returns the memory of a reduce task that allocates {@code laterBytes} after {@link
   * #mergeLinks}.
   */
  public long getReduceBytes(long laterBytes) {
    return getLinkBytes() + Math.max(LinkTable.getIndexBytes(linkCount) + readerBytes, laterBytes);
  }

  /** Returns the capped records of one thread that reads edges and writes them. */
  public long getThreadRecords() {
    return readerRecords + 3L * batchRows;
  }

  /** Returns the bounds of the round, given those of its reduce task. */
  public RoundBound boundRound(
      String name, long recordCount, long reduceBytes, long outputRecords) {
    long shuffleRecords = Math.min(recordCount, mapTaskCount * linkCount);
    return new RoundBound(
        name, Math.max(getScanBytes(), reduceBytes), shuffleRecords, shuffleRecords, outputRecords);
  }

  /**
   * Returns {@code plan} with other {@code rounds} and stored records, and with room for the
   * shuffle of {@code searchRound} and for the changes of a result of {@code edgeCount} edges.
   */
  public JobPlan extendPlan(
      JobPlan plan,
      List<RoundBound> rounds,
      long storedRecords,
      RoundBound searchRound,
      long edgeCount) {
    long changeBytes =
        (linkCount + edgeCount + (long) rounds.size() * STATE_PAGE_ROWS) * ChangeWriter.ROW_BYTES;
    return new JobPlan(
        rounds,
        storedRecords,
        plan.diskBytes() + searchRound.shuffleRecords() * ChangeWriter.ROW_BYTES + 5 * changeBytes,
        plan.resultBytes() + changeBytes);
  }

  /** Plans the map tasks, whose arguments {@code encoder} makes from their splits. */
  public List<TaskPlan> planScans(List<Run> input, Function<TaskSplits, byte[]> encoder) {
    List<TaskPlan> tasks = new ArrayList<>();
    for (List<Run> share : Runs.splitEvenly(input, mapTaskCount)) {
      List<Run> inputs = new ArrayList<>();
      byte[] arguments = encoder.apply(TaskSplits.appendSplits(share, splitCount, inputs));
      tasks.add(
          new TaskPlan(
              arguments, inputs, getScanBytes(), splitCount * getThreadRecords(), splitCount));
    }
    return tasks;
  }

  /**
   * Runs a map task, and returns its summary. Its shuffle records are the position of a link and
   * its key.
   */
  public byte[] scanInput(TaskContext context, TaskSplits splits) {
    EdgeBuffer links = new EdgeBuffer(context.getMemory(), domain, linkCount);
    LinkTable table = readTable(context, links);
    splits.forEachSplit(context, readerBytes, (split, _) -> scanSplit(split, table.createAccess()));
    RecordWriter run = context.startRun(OutputKind.SHUFFLE_STATE, 0);
    RecordBatch page = new RecordBatch(SHUFFLE_TYPES, STATE_PAGE_ROWS);
    for (EdgeCursor link = EdgeCursor.openBuffer(links); link.hasEdge(); link.skipEdge()) {
      if (link.getEdge().key() != LinkTable.ABSENT_KEY) {
        page.getLongs(0)[page.getRowCount()] = link.getPosition();
        page.getLongs(1)[page.getRowCount()] = link.getEdge().key();
        page.setRowCount(page.getRowCount() + 1);
      }
      if (page.getRowCount() == page.getCapacity()) {
        run.writeBatch(page);
        page.setRowCount(0);
      }
    }
    run.writeBatch(page);
    return new byte[0];
  }

  private LinkTable readTable(TaskContext context, EdgeBuffer links) {
    LinkTable table = new LinkTable(context.getMemory(), links, linkCount, hashKey);
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    try (RecordReader reader =
        context.openBroadcast(0, context.getBroadcast().size(), readerBytes)) {
      table.addLinks(reader);
    }
    context.getMemory().releaseTo(allocatedBytes);
    return table;
  }

  private void scanSplit(TaskContext split, LinkTable.Access table) {
    EdgeReader edges = new EdgeReader(weighted, batchRows);
    try (RecordReader reader =
        split.openInputs(0, split.getInputs().size(), readerBytes, readerRecords)) {
      while (edges.readEdges(reader)) {
        weightRange.removeExcludedEdges(edges.getEdges());
        table.offerEdges(edges.getEdges());
      }
    }
  }

  /**
   * Combines the shuffle in the first {@code inputCount} inputs of a reduce task. Writes the links
   * that are no longer edges to {@code changes}, and returns cursors over the others, in the edge
   * order.
   */
  public Supplier<EdgeCursor> mergeLinks(
      TaskContext context, int inputCount, ChangeWriter changes) {
    EdgeBuffer links = new EdgeBuffer(context.getMemory(), domain, linkCount);
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    LinkTable.Access table = readTable(context, links).createAccess();
    RecordBatch page = new RecordBatch(SHUFFLE_TYPES, STATE_PAGE_ROWS);
    try (RecordReader reader = context.openInputs(0, inputCount, readerBytes, Long.MAX_VALUE)) {
      while (reader.readBatch(page)) {
        for (int row = 0; row < page.getRowCount(); row++) {
          table.lowerKey(page.getLongs(0)[row], page.getLongs(1)[row]);
        }
      }
    }
    context.getMemory().releaseTo(allocatedBytes);
    new EdgeSorter(links, context::checkCancellation)
        .drainEdges(
            edges -> {
              int validCount = 0;
              for (int index = 0; index < edges.getSize(); index++) {
                if (edges.getKeys()[index] == LinkTable.ABSENT_KEY) {
                  changes.writeRemoved(edges.getEdge(index));
                } else {
                  validCount++;
                }
              }
              edges.setSize(validCount);
              links.appendEdges(edges, 0);
            });
    return () -> EdgeCursor.openBuffer(links);
  }

  /**
   * Returns whether {@code link}, with its reduced weight, precedes or ties with {@code edge}. That
   * weight is computed from the shortest decimals and rounded once, so that 1.1 less 10% ties with
   * 0.99. Binary arithmetic decides wherever its error cannot matter.
   */
  public static boolean precedesEdge(Edge link, Edge edge, double threshold) {
    double weight = WeightKeys.decodeWeight(link.key());
    double edgeWeight = WeightKeys.decodeWeight(edge.key());
    double reduced = weight - threshold * Math.abs(weight);
    if (threshold != 0 && weight != 0 && Math.abs(reduced - edgeWeight) < 16 * Math.ulp(weight)) {
      BigDecimal decimal = BigDecimal.valueOf(weight);
      reduced =
          decimal.subtract(BigDecimal.valueOf(threshold).multiply(decimal.abs())).doubleValue();
    }
    return reduced <= edgeWeight;
  }
}

package com.bilwater.winnow.reference;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.formats.source.InputStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Presents a graph input and its result file to the checkers, with string ids replaced by numbers.
 */
final class GraphFiles {
  private static final long UNKNOWN_SOURCE = -1;
  private static final long UNKNOWN_TARGET = -2;

  private final BatchInput input;
  private final double minWeight;
  private final double maxWeight;
  private final boolean stringIds;

  /** The result's names. The checkers need not distinguish the names that are not in the result. */
  private final Map<String, Long> idsByName = new HashMap<>();

  private final List<String> names = new ArrayList<>();
  private final List<Edge> resultEdges = new ArrayList<>();

  GraphFiles(InputStore store, JobSpec job, BatchInput input, String resultLocation) {
    this.input = input;
    double minLimit = Double.parseDouble(job.parameters().getOrDefault("min_weight", "-Infinity"));
    double maxLimit = Double.parseDouble(job.parameters().getOrDefault("max_weight", "Infinity"));
    minWeight = Math.min(minLimit, input.getSchema().roundWeight(minLimit));
    maxWeight = Math.max(maxLimit, input.getSchema().roundWeight(maxLimit));
    stringIds = input.getSchema().getTypes().getFirst() == ColumnType.STRING;
    InputOptions resultOptions =
        new InputOptions(
            null,
            null,
            null,
            null,
            null,
            stringIds ? "string" : "integer",
            null,
            null,
            "doubled",
            null);
    new FileInput(store, resultLocation, InputShape.EDGES, resultOptions)
        .readRecords(this::addResultEdges);
  }

  GraphResult getResult() {
    return new GraphResult(resultEdges, names);
  }

  /** Returns the input edges within the job's weight range. */
  RecordSource<EdgeConsumer> getInput() {
    return input.createSource(
        consumer ->
            batch ->
                emitEdges(
                    batch,
                    (source, target, weight) -> {
                      if (weight >= minWeight && weight <= maxWeight) {
                        consumer.acceptEdge(source, target, weight);
                      }
                    }));
  }

  /** Returns every input row, whatever its weight. */
  RecordSource<EdgeConsumer> getAllRows() {
    return input.createSource(consumer -> batch -> emitEdges(batch, consumer));
  }

  /** Returns the id of a vertex in a result table. Call it before reading the input. */
  long registerVertex(String text) {
    if (stringIds) {
      return idsByName.computeIfAbsent(
          text,
          name -> {
            names.add(name);
            return names.size() - 1L;
          });
    }
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw new InvalidResultException("Result vertex '" + text + "' is not an integer id");
    }
  }

  private void addResultEdges(RecordBatch batch) {
    for (int index = 0; stringIds && index < 2 * batch.getRowCount(); index++) {
      registerVertex(getName(batch, index % 2, index / 2));
    }
    emitEdges(batch, (source, target, weight) -> resultEdges.add(new Edge(source, target, weight)));
  }

  private void emitEdges(RecordBatch batch, EdgeConsumer consumer) {
    boolean weighted = batch.getTypes().size() > 2;
    for (int row = 0; row < batch.getRowCount(); row++) {
      double weight = weighted ? batch.getDoubles(2)[row] : 1;
      if (stringIds) {
        String source = getName(batch, 0, row);
        String target = getName(batch, 1, row);
        long sourceId = idsByName.getOrDefault(source, UNKNOWN_SOURCE);
        consumer.acceptEdge(
            sourceId,
            source.equals(target) ? sourceId : idsByName.getOrDefault(target, UNKNOWN_TARGET),
            weight);
      } else {
        consumer.acceptEdge(batch.getLongs(0)[row], batch.getLongs(1)[row], weight);
      }
    }
  }

  static String getName(RecordBatch batch, int column, int row) {
    StringColumn values = batch.getStrings(column);
    return new String(values.getBytes(), values.getOffset(row), values.getLength(row), UTF_8);
  }
}

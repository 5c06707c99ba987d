package com.bilwater.winnow.algorithms.msf;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.algorithms.testing.RecordTable;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jgrapht.alg.util.UnionFind;

/** The result of a sequential Kruskal that shares no code with the algorithm. */
record ExpectedForest(RecordTable edges, RecordTable componentTable, double totalWeight) {
  private record Row(double weight, long lowerId, long higherId) {}

  static ExpectedForest computeForest(JobInput input) {
    return computeForest(input, Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);
  }

  static ExpectedForest computeForest(JobInput input, double minWeight, double maxWeight) {
    RecordTable records = input.records();
    Set<Long> vertices = new HashSet<>();
    List<Row> rows = new ArrayList<>();
    for (int row = 0; row < records.getRowCount(); row++) {
      long source = records.getLong(row, 0);
      long target = records.getLong(row, 1);
      double weight = input.schema().weighted() ? records.getDouble(row, 2) : 1;
      vertices.add(source);
      vertices.add(target);
      if (weight >= minWeight && weight <= maxWeight) {
        rows.add(new Row(weight, Math.min(source, target), Math.max(source, target)));
      }
    }
    rows.sort(
        Comparator.comparingDouble(Row::weight)
            .thenComparingLong(Row::lowerId)
            .thenComparingLong(Row::higherId));
    UnionFind<Long> components = new UnionFind<>(vertices);
    List<Row> forest = new ArrayList<>();
    BigDecimal totalWeight = BigDecimal.ZERO;
    for (Row row : rows) {
      if (!components.inSameSet(row.lowerId(), row.higherId())) {
        components.union(row.lowerId(), row.higherId());
        forest.add(row);
        totalWeight = totalWeight.add(new BigDecimal(row.weight()));
      }
    }
    return new ExpectedForest(
        RecordTable.fromColumns(
            List.of(
                forest.stream().mapToLong(Row::lowerId).toArray(),
                forest.stream().mapToLong(Row::higherId).toArray(),
                forest.stream().mapToDouble(Row::weight).toArray())),
        createComponentTable(vertices, components),
        totalWeight.doubleValue());
  }

  private static RecordTable createComponentTable(Set<Long> vertices, UnionFind<Long> components) {
    long[] ids = vertices.stream().mapToLong(Long::longValue).sorted().toArray();
    Map<Long, Long> lowestIds = new HashMap<>();
    long[] labels =
        Arrays.stream(ids)
            .map(id -> lowestIds.computeIfAbsent(components.find(id), _ -> id))
            .toArray();
    return RecordTable.fromColumns(List.of(ids, labels));
  }

  long vertexCount() {
    return componentTable.getRowCount();
  }

  void assertMatches(JobOutcome outcome) {
    long vertexCount = vertexCount();
    if (outcome.tables().size() > 1) {
      assertThat(outcome.getTable("components")).isEqualTo(componentTable);
    }
    assertThat(outcome.getResult()).isEqualTo(edges);
    assertThat(outcome.getValue("total_weight")).isEqualTo(totalWeight);
    assertThat(outcome.getCount("vertex_count")).isEqualTo(vertexCount);
    assertThat(outcome.getCount("component_count")).isEqualTo(vertexCount - edges.getRowCount());
  }
}

package com.bilwater.winnow.cli.job;

import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.Ipv4Addresses;
import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.data.SideDeclaration;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.Parameter;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.core.statistics.SideTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The side inputs that {@code winnow plan} assumes, because it reads no file. */
final class AssumedSideInputs {
  /** The assumed length of every name, id and attribute. */
  static final int TEXT_BYTES = 32;

  private static final int CANDIDATES_PER_CENTER = 4;
  private static final long MAX_COUNT = 1L << 47;

  @Option(
      names = "--side-rows",
      paramLabel = "N",
      description =
          "The rows of --vertex-table or --candidates. Default: one per vertex, or 4 x K.")
  private @Nullable Long rowCount;

  @Option(
      names = "--attribute-values",
      paramLabel = "N",
      description = "The distinct values of each column of --different. Default: 10000.")
  private long attributeValueCount = 10_000;

  /** Returns the side inputs of {@code spec}, by name, for a main input of {@code statistics}. */
  Map<String, SideTable> describeTables(
      Algorithm algorithm, JobSpec spec, InputStatistics statistics, long vertexCount) {
    UsageException.requireRange("--attribute-values", attributeValueCount, 1, MAX_COUNT);
    boolean isGraph = algorithm.getInputShape() == InputShape.EDGES;
    long centerCount =
        (long) Math.clamp(Parameter.parseNumber(spec.parameters(), "k", 1), 1, MAX_COUNT);
    long resultRowCount =
        isGraph
            ? Math.min(
                statistics.recordCount(),
                algorithm.hasDisjointResultEdges() ? vertexCount / 2 : Math.max(0, vertexCount - 1))
            : centerCount;
    long tableRowCount = isGraph ? vertexCount : CANDIDATES_PER_CENTER * centerCount;
    if (rowCount != null) {
      UsageException.requireRange("--side-rows", rowCount, isGraph ? vertexCount : 1, MAX_COUNT);
      tableRowCount = rowCount;
    }
    Map<String, SideTable> tables = new TreeMap<>();
    for (SideDeclaration declaration : algorithm.listSideDeclarations(spec)) {
      boolean isResult =
          List.of("previous", JobSpec.DEFAULT_SIDE_INPUT).contains(declaration.name());
      tables.put(
          declaration.name(),
          describeTable(
              declaration, isResult ? resultRowCount : tableRowCount, statistics, isGraph));
    }
    return tables;
  }

  private SideTable describeTable(
      SideDeclaration declaration, long rows, InputStatistics statistics, boolean isGraph) {
    InputSchema mainSchema = statistics.schema();
    int coordinateCount = declaration.hasCoordinates() ? mainSchema.getCoordinateCount() : 0;
    SideTable.ColumnSummary numbers = new SideTable.ColumnSummary(0, 0, 0, 1, 0, 0, 0);
    SideTable.ColumnSummary ids =
        new SideTable.ColumnSummary(statistics.minId(), statistics.maxId(), 0, 0, 0, 0, 0);
    SideTable.ColumnSummary text =
        new SideTable.ColumnSummary(
            Ipv4Addresses.NO_ADDRESS,
            Ipv4Addresses.NO_ADDRESS,
            0,
            0,
            rows * TEXT_BYTES,
            TEXT_BYTES,
            0);
    List<Column> columns = new ArrayList<>(mainSchema.columns().subList(0, coordinateCount));
    List<SideTable.ColumnSummary> summaries =
        new ArrayList<>(Collections.nCopies(coordinateCount, numbers));
    Map<Integer, Long> distinctCounts = new TreeMap<>();
    for (SideColumn column : declaration.listNamedColumns()) {
      ColumnType type = column.getType(mainSchema.getTypes().getFirst());
      if (column.kind() == SideColumn.Kind.TEXT) {
        distinctCounts.put(columns.size(), isGraph ? Math.min(rows, attributeValueCount) : rows);
      }
      columns.add(new Column(column.names().getFirst(), type));
      summaries.add(
          switch (type) {
            case INT64 -> ids;
            case FLOAT64 -> numbers;
            case STRING -> text;
          });
    }
    return new SideTable(
        InputSchema.createSideSchema(
            columns, coordinateCount > 0 && mainSchema.geographic(), declaration),
        rows,
        summaries,
        distinctCounts);
  }
}

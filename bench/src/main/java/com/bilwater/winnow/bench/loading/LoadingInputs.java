package com.bilwater.winnow.bench.loading;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes one input per format with DuckDB. Usage: {@code LoadingInputs DIRECTORY}. */
public final class LoadingInputs {
  private static final String EDGES =
      "SELECT (hash(i) % 1000000)::BIGINT AS source, (hash(i + 10000000) % 1000000)::BIGINT AS"
          + " target, hash(i + 20000000) % 300000 / 1000 AS weight FROM range(10000000) t(i)";
  private static final String SPARSE_EDGES =
      "SELECT (hash(source) >> 1)::BIGINT AS source, (hash(target) >> 1)::BIGINT AS target, weight"
          + " FROM edges";
  private static final String NAMED_EDGES =
      "SELECT 'host-' || source || '.example' AS source, 'host-' || target || '.example' AS target,"
          + " weight FROM edges LIMIT 4000000";

  private final Statement statement;
  private final Path directory;

  private LoadingInputs(Statement statement, Path directory) {
    this.statement = statement;
    this.directory = directory;
  }

  public static void main(String[] arguments) throws SQLException {
    try (Connection connection =
            DriverManager.getConnection("jdbc:duckdb:;autoinstall_known_extensions=false");
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE edges AS " + EDGES);
      new LoadingInputs(statement, Path.of(arguments[0])).exportInputs();
    }
  }

  private void exportInputs() throws SQLException {
    exportQuery("edges-dense.csv", EDGES, "HEADER");
    exportQuery("edges-dense.csv.gz", EDGES, "HEADER");
    exportQuery("edges-dense.csv.zst", EDGES, "HEADER");
    exportQuery("edges-sparse.csv", SPARSE_EDGES + " LIMIT 4000000", "HEADER");
    exportQuery("edges-named.csv", NAMED_EDGES, "HEADER");
    exportQuery("edges-crlf.tsv", EDGES, "DELIMITER '\t', NEW_LINE '\r\n'");
    exportQuery("edges-quoted.csv", EDGES + " LIMIT 5000000", "FORCE_QUOTE *");
    exportQuery(
        "edges-aligned.txt",
        "SELECT printf('%8d %8d %8.3f', source, target, weight) FROM edges LIMIT 5000000",
        "HEADER false");
    exportQuery("points-2d-6-decimals.csv", selectPoints(2, "round(%s, 6)"), "HEADER");
    exportQuery("points-2d-17-digits.csv", selectPoints(2, "%s"), "HEADER");
    exportQuery(
        "points-2d-exponents.txt", selectPoints(2, "printf('%%.18e', %s)"), "DELIMITER ' '");
    exportQuery("points-32d.csv", selectPoints(32, "round(%s, 4)"), "HEADER");
    exportQuery("points-768d.csv", selectPoints(768, "round(%s / 100, 6)"), "HEADER");
    exportQuery("edges-snappy.parquet", EDGES, "COMPRESSION snappy");
    exportQuery("edges-zstd.parquet", EDGES, "COMPRESSION zstd");
    exportQuery("edges-version-2.parquet", EDGES, "PARQUET_VERSION V2");
    exportQuery(
        "edges-large-groups.parquet",
        SPARSE_EDGES,
        "ROW_GROUP_SIZE 6500000, DICTIONARY_SIZE_LIMIT 0");
    exportQuery("edges-named.parquet", NAMED_EDGES, "COMPRESSION snappy");
    exportQuery("points-32d.parquet", selectPoints(32, "%s"), "COMPRESSION snappy");
  }

  /** Selects 12 million coordinates in [-90, 90), each passed through {@code expression}. */
  private static String selectPoints(int dimensionCount, String expression) {
    return IntStream.range(0, dimensionCount)
        .mapToObj(
            column ->
                expression.formatted(
                        "(hash(i * %d + %d) / 2 ** 64 * 180 - 90)"
                            .formatted(dimensionCount, column))
                    + " AS x"
                    + column)
        .collect(
            Collectors.joining(
                ", ", "SELECT ", " FROM range(%d) t(i)".formatted(12_000_000 / dimensionCount)));
  }

  private void exportQuery(String name, String query, String options) throws SQLException {
    Path path = directory.resolve(name);
    if (!Files.exists(path)) {
      statement.execute(
          "COPY (%s) TO '%s' (%s)".formatted(query, path.toString().replace("'", "''"), options));
    }
  }
}

package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.job.InputShape;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Jobs and {@code verify} share the readers, so this compares those with DuckDB's. */
class IndependentReaderTest {
  /** Names with every delimiter and with escapes, and weights of all lengths and magnitudes. */
  private static final String EDGES =
      """
      SELECT 'a' || ['', ',', ';', '|', '"', '\\', ' ', 'ü', '東', '''', chr(9), '#'][1 + i % 12]
               || i AS source,
             'host-' || hash(i) % 1000 AS target,
             (hash(i, 1) >> (i % 64))::DOUBLE * pow(10, i % 560 - 280) AS weight
      FROM range(20000) AS numbers(i)
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      value = {
        "edges.csv => FORMAT csv",
        "edges.csv => FORMAT csv, DELIMITER ';'",
        "edges.csv => FORMAT csv, DELIMITER '|', FORCE_QUOTE *",
        "edges.csv => FORMAT csv, NEW_LINE '\\r\\n'",
        "edges.tsv => FORMAT csv, DELIMITER '\\t'",
        "edges.csv.gz => FORMAT csv, COMPRESSION gzip",
        "edges.jsonl => FORMAT json",
        "edges.parquet => FORMAT parquet, COMPRESSION zstd, PARQUET_VERSION v2"
      })
  void readsTheRowsThatDuckDbReads(String fileName, String options)
      throws IOException, SQLException {
    Path file = directory.resolve(fileName);
    DuckDb.runQuery("COPY (%s) TO '%s' (%s)".formatted(EDGES, file, options));
    List<List<Object>> expected =
        DuckDb.runQuery("SELECT source, target, weight::DOUBLE FROM '%s'".formatted(file));

    List<List<Object>> rows =
        new MemoryInput(InputShape.EDGES, Files.readAllBytes(file)).readRows();

    assertThat(rows).hasSize(20_000).isEqualTo(expected);
  }
}

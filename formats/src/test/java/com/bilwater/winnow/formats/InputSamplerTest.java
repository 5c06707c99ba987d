package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.stores.local.LocalInputStore;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InputSamplerTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"e.csv, 1000", "e.csv, 400000", "e.csv.gz, 400000", "e.parquet, 400000"})
  void estimatesTheSizeOfTheSelectedColumns(String fileName, int rowCount) throws SQLException {
    Path path = directory.resolve(fileName);
    DuckDb.runQuery(
        """
        COPY (SELECT (hash(i) >> 2)::BIGINT AS source, (hash(-i) >> 2)::BIGINT AS target,
        1 + i %% 9 AS weight, 'x' || hash(i + 1) AS remark FROM range(%d) AS rows(i)) TO '%s'
        """
            .formatted(rowCount, path));
    LocalInputStore store = LocalInputStore.createUnrestricted();
    List<InputFile> files = store.listFiles(path.toString());
    InputLayout layout =
        new InputReader(store).inspectInput(files, InputShape.EDGES, InputOptions.DEFAULTS);

    assertThat(InputSampler.estimateRecordBytes(store, null, layout, files.getFirst()))
        .isCloseTo(3L * Long.BYTES * rowCount, withinPercentage(5));
  }
}

package com.bilwater.winnow.formats;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** An embedded DuckDB, as an independent writer and reader of Parquet. */
final class DuckDb {
  private DuckDb() {}

  /** Returns the rows of {@code query} as Parquet. Each of {@code options} follows a comma. */
  static byte[] exportParquet(Path directory, String query, String options)
      throws IOException, SQLException {
    Path path = directory.resolve("input.parquet");
    runQuery("COPY (%s) TO '%s' (FORMAT parquet%s)".formatted(query, path, options));
    return Files.readAllBytes(path);
  }

  static List<List<Object>> runQuery(String query) throws SQLException {
    List<List<Object>> rows = new ArrayList<>();
    try (Connection connection =
            DriverManager.getConnection(
                "jdbc:duckdb:;threads=1;autoinstall_known_extensions=false");
        Statement statement = connection.createStatement()) {
      if (statement.execute(query)) {
        ResultSet result = statement.getResultSet();
        int columnCount = result.getMetaData().getColumnCount();
        while (result.next()) {
          List<Object> row = new ArrayList<>();
          for (int column = 1; column <= columnCount; column++) {
            row.add(result.getObject(column));
          }
          rows.add(row);
        }
      }
    }
    return rows;
  }
}

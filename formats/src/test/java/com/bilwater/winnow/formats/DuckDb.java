package com.bilwater.winnow.formats;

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

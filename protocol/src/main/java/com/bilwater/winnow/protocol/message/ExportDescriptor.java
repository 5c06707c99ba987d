package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.round.ResultTable;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The objects of one export. The primary object is at {@code output}. Each extra table has an
 * immutable key, which only this export writes, and a copy beside the primary object.
 *
 * @param exportId random, and stored in the metadata of each object
 * @param tables the primary table first
 */
public record ExportDescriptor(String output, String exportId, List<Table> tables) {
  /** A table of the result. */
  public record Table(String name, String digest) {}

  public List<String> listExtraTableNames() {
    return tables.stream().skip(1).map(Table::name).toList();
  }

  /** Returns the location of the primary object, or of the copy of an extra table. */
  public String formatLocation(String tableName) {
    return ResultTable.formatLocation(output, tableName);
  }

  public String formatImmutableLocation(String tableName) {
    return ResultTable.formatImmutableLocation(output, exportId, tableName);
  }

  /** Returns the locations that other exports may write too. */
  public List<String> listReusableLocations() {
    return tables.stream().map(table -> formatLocation(table.name())).toList();
  }

  /** Returns the digests of all tables, as the metadata of an object has them. */
  public String formatDigests() {
    return tables.stream().map(Table::digest).collect(Collectors.joining(","));
  }
}

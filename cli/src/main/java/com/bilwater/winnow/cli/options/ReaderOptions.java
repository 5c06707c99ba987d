package com.bilwater.winnow.cli.options;

import com.bilwater.winnow.core.job.InputOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how an input is read. */
public final class ReaderOptions {
  @Option(
      names = "--columns",
      paramLabel = "COLUMN",
      split = ",",
      description = "Names or 1-based indexes: source, target, weight; or the coordinates.")
  private @Nullable List<String> columns;

  @Option(
      names = "--weight-column",
      paramLabel = "COLUMN",
      description = "k-means: the weight of each point.")
  private @Nullable String weightColumn;

  @Option(
      names = "--id-column",
      paramLabel = "COLUMN",
      description = "k-means: identifies each row of --list-assignments. Default: its number.")
  private @Nullable String idColumn;

  @Option(
      names = "--metric",
      paramLabel = "METRIC",
      description = "k-means: euclidean or geographic. Default: by column names.")
  private @Nullable String metric;

  @Option(
      names = "--id-type",
      paramLabel = "TYPE",
      description = "integer or string. Default: from the first edge; for --id-column, as stored.")
  private @Nullable String idType;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description =
          "text, csv, tsv, rfc4180, konect, dimacs, matrix-market, counted-edges,"
              + " networkx, parquet or jsonl. Default: detected.")
  private @Nullable String format;

  @Option(
      names = "--delimiter",
      paramLabel = "DELIMITER",
      description =
          "The field separator: one character, or tab, comma, semicolon, pipe or space. Default:"
              + " detected.")
  private @Nullable String delimiter;

  @Option(
      names = "--quoting",
      paramLabel = "STYLE",
      description = "A quote inside quotes: doubled, backslash, or none. Default: detected.")
  private @Nullable String quoting;

  @Option(
      names = "--decimal-mark",
      paramLabel = "MARK",
      description = "point or comma. Default: detected.")
  private @Nullable String decimalMark;

  @Option(
      names = "--header",
      paramLabel = "true|false",
      arity = "0..1",
      fallbackValue = "true",
      description = "Whether each file has a header row. Default: detected.")
  private @Nullable Boolean header;

  @Option(
      names = "--worker-parts",
      paramLabel = "MODE",
      description =
          "For a worker:// path on several machines: verify (default) compares the files, distinct"
              + " reads each, and copies reads one.")
  private @Nullable String workerParts;

  @Option(
      names = "--max-invalid-fraction",
      paramLabel = "F",
      description =
          "Skip rows with an empty, null, NaN or non-numeric value, up to this fraction of the"
              + " rows. Default: 0.")
  private @Nullable Double maxInvalidFraction;

  @Option(
      names = "--snapshot",
      paramLabel = "ID",
      description =
          "The version of a Delta table or the snapshot of an Iceberg table. Default: the current"
              + " one.")
  private @Nullable String snapshot;

  @Option(
      names = "--where",
      paramLabel = "'COLUMN OP VALUE'",
      description =
          "Read only the rows that meet this condition, with =, !=, <, <=, > or >=. Repeatable.")
  private @Nullable List<String> where;

  @Option(
      names = "--null-markers",
      paramLabel = "null|text",
      description =
          "How --where reads NULL, NA and the like in delimited text. Default: as null, but NA, N/A"
              + " and None are refused.")
  private @Nullable String nullMarkers;

  public InputOptions toInputOptions() {
    return InputOptions.builder()
        .format(format)
        .delimiter(delimiter)
        .header(header)
        .columns(columns == null ? null : columns.stream().map(String::strip).toList())
        .weightColumn(weightColumn)
        .idType(idType)
        .metric(metric)
        .workerParts(workerParts)
        .quoting(quoting)
        .decimalMark(decimalMark)
        .maxInvalidFraction(maxInvalidFraction)
        .idColumn(idColumn)
        .snapshot(snapshot)
        .where(where == null ? null : List.copyOf(where))
        .nullMarkers(nullMarkers)
        .build();
  }
}

package com.bilwater.winnow.core.job;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds {@link InputOptions}. An option that is unset or null has its default. */
public final class InputOptionsBuilder {
  private @Nullable String format;
  private @Nullable String delimiter;
  private @Nullable Boolean header;
  private @Nullable List<String> columns;
  private @Nullable String weightColumn;
  private @Nullable String idType;
  private @Nullable String metric;
  private @Nullable String workerParts;
  private @Nullable String quoting;
  private @Nullable String decimalMark;
  private @Nullable Double maxInvalidFraction;
  private @Nullable String idColumn;
  private @Nullable String snapshot;
  private @Nullable List<String> where;
  private @Nullable String nullMarkers;

  InputOptionsBuilder() {}

  InputOptionsBuilder(InputOptions options) {
    format = options.format();
    delimiter = options.delimiter();
    header = options.header();
    columns = options.columns();
    weightColumn = options.weightColumn();
    idType = options.idType();
    metric = options.metric();
    workerParts = options.workerParts();
    quoting = options.quoting();
    decimalMark = options.decimalMark();
    maxInvalidFraction = options.maxInvalidFraction();
    idColumn = options.idColumn();
    snapshot = options.snapshot();
    where = options.where();
    nullMarkers = options.nullMarkers();
  }

  /** Sets the format, such as {@code parquet}. */
  public InputOptionsBuilder format(@Nullable String format) {
    this.format = format;
    return this;
  }

  /** Sets the field separator. */
  public InputOptionsBuilder delimiter(@Nullable String delimiter) {
    this.delimiter = delimiter;
    return this;
  }

  /** Sets whether each file has a header row. */
  public InputOptionsBuilder header(@Nullable Boolean header) {
    this.header = header;
    return this;
  }

  /** Selects source, target and weight, or the coordinates, by name or 1-based index. */
  public InputOptionsBuilder columns(@Nullable List<String> columns) {
    this.columns = columns;
    return this;
  }

  /** Selects the weight of each point. */
  public InputOptionsBuilder weightColumn(@Nullable String weightColumn) {
    this.weightColumn = weightColumn;
    return this;
  }

  /** Sets the type of ids: {@code integer} or {@code string}. */
  public InputOptionsBuilder idType(@Nullable String idType) {
    this.idType = idType;
    return this;
  }

  /** Sets the metric of points: {@code euclidean} or {@code geographic}. */
  public InputOptionsBuilder metric(@Nullable String metric) {
    this.metric = metric;
    return this;
  }

  /** Sets the {@link WorkerPartMode}: {@code verify}, {@code copies} or {@code distinct}. */
  public InputOptionsBuilder workerParts(@Nullable String workerParts) {
    this.workerParts = workerParts;
    return this;
  }

  /** Sets the quoting style: {@code doubled}, {@code backslash} or {@code none}. */
  public InputOptionsBuilder quoting(@Nullable String quoting) {
    this.quoting = quoting;
    return this;
  }

  /** Sets the decimal mark: {@code point} or {@code comma}. */
  public InputOptionsBuilder decimalMark(@Nullable String decimalMark) {
    this.decimalMark = decimalMark;
    return this;
  }

  /** Sets the fraction of the rows that may be skipped for an invalid value. */
  public InputOptionsBuilder maxInvalidFraction(@Nullable Double maxInvalidFraction) {
    this.maxInvalidFraction = maxInvalidFraction;
    return this;
  }

  /** Selects the column that identifies each point in the assignments. */
  public InputOptionsBuilder idColumn(@Nullable String idColumn) {
    this.idColumn = idColumn;
    return this;
  }

  /** Selects the version of a Delta table or the snapshot of an Iceberg table. */
  public InputOptionsBuilder snapshot(@Nullable String snapshot) {
    this.snapshot = snapshot;
    return this;
  }

  /** Reads only the rows that meet all conditions, such as {@code day >= 2027-01-08}. */
  public InputOptionsBuilder where(@Nullable List<String> where) {
    this.where = where;
    return this;
  }

  /**
   * Sets whether conditions read such as NULL and NA in delimited text as {@code null} or {@code
   * text}.
   */
  public InputOptionsBuilder nullMarkers(@Nullable String nullMarkers) {
    this.nullMarkers = nullMarkers;
    return this;
  }

  /** Returns the options. */
  public InputOptions build() {
    return new InputOptions(
        format,
        delimiter,
        header,
        columns,
        weightColumn,
        idType,
        metric,
        workerParts,
        quoting,
        decimalMark,
        maxInvalidFraction,
        idColumn,
        snapshot,
        where,
        nullMarkers);
  }
}

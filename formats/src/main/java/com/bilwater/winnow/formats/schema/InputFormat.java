package com.bilwater.winnow.formats.schema;

import com.bilwater.winnow.stores.source.InputErrors;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The values of {@code --format}. */
public enum InputFormat {
  TEXT("text", "delimited", "snap", "edge-list", "edgelist"),
  CSV("csv"),
  TSV("tsv"),
  /** Delimited text without comments, whose quoted fields may contain line breaks. */
  RFC4180("rfc4180"),
  KONECT("konect"),
  DIMACS("dimacs", "gr"),
  MATRIX_MARKET("matrix-market", "matrixmarket", "mtx"),
  /** An edge list after a vertex count and an edge count. */
  COUNTED_EDGES("counted-edges"),
  /** An edge list whose third field is a Python dictionary of attributes. */
  NETWORKX("networkx"),
  PARQUET("parquet"),
  /** One JSON object per line. */
  JSON_LINES("jsonl", "json-lines", "ndjson");

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<String> optionValues;

  InputFormat(String... optionValues) {
    this.optionValues = List.of(optionValues);
  }

  public String getOptionValue() {
    return optionValues.getFirst();
  }

  /** Returns the format that {@code optionValue} names, or null if it is to be detected. */
  public static @Nullable InputFormat parseOption(@Nullable String optionValue) {
    if (optionValue == null || optionValue.equalsIgnoreCase("auto")) {
      return null;
    }
    for (InputFormat format : values()) {
      if (format.optionValues.contains(optionValue.toLowerCase(Locale.ROOT).replace('_', '-'))) {
        return format;
      }
    }
    throw InputErrors.createInvalidParameter(
        "--format is %s, but must be one of %s"
            .formatted(
                InputErrors.quoteText(optionValue),
                Arrays.stream(values()).map(InputFormat::getOptionValue).toList()));
  }

  /** Returns whether each file starts with its vertex count and record count. */
  public boolean hasCountLines() {
    return this == DIMACS || this == MATRIX_MARKET || this == COUNTED_EDGES;
  }

  /** Returns whether the format defines ids as integers. */
  public boolean hasNumberedVertices() {
    return hasCountLines() || this == KONECT;
  }

  public boolean isGraphFormat() {
    return hasNumberedVertices() || this == NETWORKX;
  }
}

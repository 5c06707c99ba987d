package com.bilwater.winnow.generator;

import org.jspecify.annotations.Nullable;

/**
 * The format of generated files.
 *
 * @param parquetCodec null for CSV
 */
public record FileFormat(@Nullable Codec parquetCodec, int rowGroupRowCount) {
  public static final FileFormat CSV = new FileFormat(null, 1);

  /** The default of PyArrow. */
  public static final int DEFAULT_ROW_GROUP_ROW_COUNT = 1 << 20;

  /** The compression of Parquet pages. */
  public enum Codec {
    SNAPPY,
    ZSTD,
    NONE
  }

  public FileFormat {
    Parameters.checkRange("--row-group-rows", rowGroupRowCount, 1, ParquetEncoder.MAX_GROUP_VALUES);
  }

  String getExtension() {
    return parquetCodec == null ? ".csv" : ".parquet";
  }

  FileEncoder createEncoder(Dataset dataset) {
    return parquetCodec == null
        ? new CsvEncoder(dataset)
        : new ParquetEncoder(dataset, parquetCodec, rowGroupRowCount);
  }
}

package com.bilwater.winnow.formats;

import com.bilwater.winnow.core.job.InputFile;
import com.bilwater.winnow.core.job.InputSchema;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import com.bilwater.winnow.formats.schema.InputFormat;
import com.bilwater.winnow.formats.schema.InputLimits;
import com.bilwater.winnow.formats.text.TextLayout;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How the parts of an input are read. Inspection creates it, and every split receives it.
 *
 * @param text the layout of a text input; null for Parquet
 * @param hasRecords false if every inspected part was empty, so that the id type is a default
 */
public record InputLayout(
    ColumnSelection selection, @Nullable TextLayout text, boolean hasRecords) {
  private static final long GZIP_NATIVE_BYTES = 64 * 1024;
  private static final long ZSTD_NATIVE_BYTES =
      (1L << InputLimits.MAX_ZSTD_WINDOW_BITS) + 512 * 1024;

  public InputSchema schema() {
    return selection.schema();
  }

  /** Returns, for each column of the schema, its name in the files or else its 1-based index. */
  public List<String> sourceColumns() {
    return IntStream.range(0, selection.fieldIndexes().size())
        .mapToObj(selection::describeColumn)
        .toList();
  }

  public InputFormat getFormat() {
    return text == null ? InputFormat.PARQUET : text.dialect().format();
  }

  /**
   * Returns whether several splits of {@code file} are expected to share its work. Any file may be
   * cut: the split at byte 0 reads all of an unsplittable file, and the others read nothing.
   */
  public boolean isSplittable(InputFile file) {
    return text == null || (text.isSplittable() && getNativeMemoryBytes(file) == 0);
  }

  /** Returns the native memory that the reader of a split of {@code file} allocates and frees. */
  public long getNativeMemoryBytes(InputFile file) {
    String name = file.location().toLowerCase(Locale.ROOT);
    if (name.endsWith(".zst") || name.endsWith(".zstd")) {
      return ZSTD_NATIVE_BYTES;
    }
    return name.endsWith(".gz") ? GZIP_NATIVE_BYTES : 0;
  }
}

package com.bilwater.winnow.formats;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.formats.parquet.ParquetReader;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import com.bilwater.winnow.formats.text.ResultText;
import com.bilwater.winnow.formats.text.TextFile;
import com.bilwater.winnow.formats.text.TextLayout;
import com.bilwater.winnow.stores.source.FileSignature;
import com.bilwater.winnow.stores.source.OpenFile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The header of a result table. Winnow wrote the table, so no part of its layout is guessed.
 *
 * @param names the column names, which are stripped in text
 * @param text null for Parquet
 */
public record ResultHeader(List<String> names, @Nullable TextLayout text, FileSignature signature) {
  static ResultHeader readHeader(TextFile textFile, boolean hasStrings) {
    OpenFile file = textFile.file();
    return file.signature() == FileSignature.PARQUET
        ? new ResultHeader(new ParquetReader(file).readColumnNames(), null, file.signature())
        : new ResultHeader(
            ResultText.readNames(textFile),
            ResultText.createLayout(textFile, hasStrings),
            file.signature());
  }

  /** Returns the layout that reads the 0-based {@code fieldIndexes} as {@code columns}. */
  public InputLayout selectColumns(List<Column> columns, List<Integer> fieldIndexes) {
    InputSchema schema = new InputSchema(columns, false, false, 0);
    return new InputLayout(new ColumnSelection(schema, fieldIndexes, names), text, signature, true);
  }
}

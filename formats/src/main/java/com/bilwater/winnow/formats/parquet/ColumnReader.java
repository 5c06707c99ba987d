package com.bilwater.winnow.formats.parquet;

import static com.bilwater.winnow.formats.parquet.ParquetException.checkFormat;

import com.bilwater.winnow.formats.compression.Workspace;
import com.bilwater.winnow.formats.schema.InputLimits;
import com.bilwater.winnow.formats.source.InputErrors;
import com.bilwater.winnow.formats.source.OpenFile;
import com.bilwater.winnow.formats.source.SourceInputStream;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.jspecify.annotations.Nullable;

/** Reads one column into a batch. Its workspace holds a chunk's dictionary and one page. */
final class ColumnReader implements AutoCloseable {
  private final OpenFile file;
  private final ParquetColumn column;
  private final ValueConverter converter;
  private final Workspace workspace;
  private final ScratchArrays scratch;
  private final CompressionCodec codec;
  private final PageLoader loader;
  private @Nullable PageDictionary dictionary;

  private @Nullable ValueDecoder values;
  private long dictionaryBytes;
  private int remainingPageRows;
  private long rowIndex;

  /** Temporary arrays that the columns of a split share. */
  record ScratchArrays(long[] words, byte[] binary, byte[] pageBytes) {
    ScratchArrays() {
      this(
          new long[ValueDecoder.Words.MAX_COUNT],
          new byte[InputLimits.MAX_ID_BYTES],
          new byte[PageInput.BUFFER_BYTES]);
    }
  }

  /** Opens {@code chunk}, whose first row has the 0-based {@code rowIndex} in the file. */
  ColumnReader(
      OpenFile file,
      ParquetColumn column,
      ColumnMetaData chunk,
      long rowIndex,
      ValueConverter converter,
      MemorySegment memory,
      ScratchArrays scratch) {
    this.file = file;
    this.column = column;
    this.rowIndex = rowIndex;
    this.converter = converter;
    this.scratch = scratch;
    workspace =
        new Workspace(
            memory,
            requiredBytes ->
                InputErrors.createLimitExceeded(
                    file.getLocation(),
                    "the dictionary and a page of column %s need at least %d bytes, but the limit is %d; write smaller pages or row groups, use Snappy compression, or select fewer columns"
                        .formatted(column.name(), requiredBytes, memory.byteSize())));
    codec = Objects.requireNonNull(chunk.getCodec());
    loader = new PageLoader(file, openChunk(file, chunk), workspace, scratch.pageBytes());
  }

  static long getStartByte(ColumnMetaData chunk) {
    long dictionaryOffset = chunk.getDictionary_page_offset();
    return dictionaryOffset > 0
        ? Math.min(dictionaryOffset, chunk.getData_page_offset())
        : chunk.getData_page_offset();
  }

  /** Returns the workspace that the dictionary of {@code chunk} needs, or 0 if it has none. */
  static long readDictionarySize(OpenFile file, ColumnMetaData chunk) {
    PageHeader header = new ThriftReader(openChunk(file, chunk)).readPageHeader();
    if (header.getDictionary_page_header() == null) {
      return 0;
    }
    return Math.max(
        0,
        header.getUncompressed_page_size()
            + (long) Integer.BYTES * header.getDictionary_page_header().getNum_values());
  }

  private static SourceInputStream openChunk(OpenFile file, ColumnMetaData chunk) {
    long startByte = getStartByte(chunk);
    long byteCount = chunk.getTotal_compressed_size();
    checkFormat(
        startByte > 0 && byteCount >= 0 && byteCount <= file.getSizeBytes() - startByte,
        "a column chunk exceeds the file");
    return file.openRange(startByte, startByte + byteCount);
  }

  /** Stores the next values in the rows [startRow, endRow) of the batch. */
  void readRows(int startRow, int endRow) {
    for (int row = startRow; row < endRow; ) {
      while (remainingPageRows == 0) {
        readPage();
      }
      int count = Math.min(Math.min(endRow - row, remainingPageRows), ValueDecoder.Words.MAX_COUNT);

      switch (Objects.requireNonNull(values)) {
        case ValueDecoder.Words words -> readWords(words, row, count);
        case ValueDecoder.Binaries binaries -> readBinaries(binaries, row, count);
      }
      row += count;
      rowIndex += count;
      remainingPageRows -= count;
    }
  }

  /** Checks the definition levels of a whole page. */
  private void checkNotNull(PageInput input, int rowCount) {
    int maxLevel = column.maxDefinitionLevel();
    RunLengthDecoder decoder =
        new RunLengthDecoder(input, Integer.SIZE - Integer.numberOfLeadingZeros(maxLevel));
    long[] levels = scratch.words();
    for (long row = 0; row < rowCount; row += 1 + decoder.skipRun()) {
      decoder.readWords(levels, 1);
      if (levels[0] != maxLevel) {
        throw InputErrors.createMalformed(
            describeRow(row), "the value is null; fill it in or remove the row");
      }
    }
  }

  private void readWords(ValueDecoder.Words decoder, int startRow, int count) {
    long[] words = scratch.words();
    decoder.readWords(words, count);
    int validCount = converter.storeWords(words, count, startRow);
    if (validCount < count) {
      throw InputErrors.createMalformed(
          describeRow(validCount),
          converter.describeInvalidValue(converter.formatWord(words[validCount])));
    }
  }

  private void readBinaries(ValueDecoder.Binaries decoder, int startRow, int count) {
    byte[] bytes = scratch.binary();
    for (int index = 0; index < count; index++) {
      long length = decoder.readBinary(bytes);
      if (length > bytes.length) {
        throw InputErrors.createLimitExceeded(
            describeRow(index),
            "the value has %d bytes, but the limit is %d".formatted(length, bytes.length));
      }
      if (!converter.storeBinary(bytes, (int) length, startRow + index)) {
        throw InputErrors.createMalformed(
            describeRow(index),
            converter.describeInvalidValue(converter.formatBinary(bytes, (int) length)));
      }
    }
  }

  private String describeRow(long index) {
    return "%s, row %d, column %s"
        .formatted(file.getLocation(), rowIndex + index + 1, column.name());
  }

  private void readPage() {
    workspace.releaseTo(dictionaryBytes);
    PageHeader header = loader.readHeader();
    if (header.getDictionary_page_header() != null) {
      readDictionary(header, header.getDictionary_page_header().getNum_values());
    } else if (header.getData_page_header() != null) {
      readVersion1Page(header, header.getData_page_header());
    } else if (header.getData_page_header_v2() != null) {
      readVersion2Page(header, header.getData_page_header_v2());
    } else {
      throw new ParquetException("a page has an unknown type");
    }
    checkFormat(remainingPageRows >= 0, "a page has a negative value count");
    loader.verifyChecksum();
  }

  private void readDictionary(PageHeader header, int valueCount) {
    checkFormat(
        dictionary == null && header.getUncompressed_page_size() >= 0,
        "a dictionary page is invalid");
    MemorySegment entries = workspace.allocateBytes(header.getUncompressed_page_size());
    long entriesEnd = workspace.getAllocatedBytes();
    loader
        .loadBody(codec, header.getCompressed_page_size(), entries.byteSize())
        .openInput()
        .readSegment(entries);
    workspace.releaseTo(entriesEnd);
    dictionary = new PageDictionary(column, entries, valueCount, workspace);
    dictionaryBytes = workspace.getAllocatedBytes();
  }

  private void readVersion1Page(PageHeader header, DataPageHeader page) {
    PageBody body =
        loader.loadBody(
            codec, header.getCompressed_page_size(), header.getUncompressed_page_size());
    long valuesOffset = 0;
    if (column.maxDefinitionLevel() > 0) {
      checkFormat(
          page.getDefinition_level_encoding() == Encoding.RLE,
          "the definition levels are not encoded as RLE");
      long bodyEnd = workspace.getAllocatedBytes();
      PageInput levels = body.openInput();
      valuesOffset = Integer.BYTES + Integer.toUnsignedLong(levels.readInt());
      checkNotNull(levels, page.getNum_values());
      workspace.releaseTo(bodyEnd);
    }
    openValues(
        Objects.requireNonNull(page.getEncoding()),
        body,
        valuesOffset,
        header.getUncompressed_page_size());
    remainingPageRows = page.getNum_values();
  }

  private void readVersion2Page(PageHeader header, DataPageHeaderV2 page) {
    long levelBytes =
        (long) page.getRepetition_levels_byte_length() + page.getDefinition_levels_byte_length();
    PageBody levels = loader.loadBody(CompressionCodec.UNCOMPRESSED, levelBytes, levelBytes);
    if (column.maxDefinitionLevel() > 0) {
      checkNotNull(
          levels.openInputAt(page.getRepetition_levels_byte_length()), page.getNum_values());
    }
    workspace.releaseTo(dictionaryBytes);
    long bodyBytes = header.getUncompressed_page_size() - levelBytes;
    PageBody body =
        loader.loadBody(
            page.isIs_compressed() ? codec : CompressionCodec.UNCOMPRESSED,
            header.getCompressed_page_size() - levelBytes,
            bodyBytes);
    openValues(Objects.requireNonNull(page.getEncoding()), body, 0, bodyBytes);
    remainingPageRows = page.getNum_values();
  }

  private void openValues(Encoding encoding, PageBody body, long startOffset, long endOffset) {
    if (encoding != Encoding.RLE_DICTIONARY && encoding != Encoding.PLAIN_DICTIONARY) {
      values = ValueDecoders.createDecoder(column, encoding, body, startOffset, endOffset);
    } else if (dictionary != null) {
      values = dictionary.createDecoder(body.openInputAt(startOffset));
    } else {
      throw new ParquetException("a column chunk lacks its dictionary");
    }
  }

  @Override
  public void close() {
    loader.close();
  }
}

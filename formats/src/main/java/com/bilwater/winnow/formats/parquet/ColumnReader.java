package com.bilwater.winnow.formats.parquet;

import static com.bilwater.winnow.formats.parquet.ParquetException.checkFormat;

import com.bilwater.winnow.formats.compression.ExpansionLimit;
import com.bilwater.winnow.formats.compression.Workspace;
import com.bilwater.winnow.formats.schema.InputLimits;
import com.bilwater.winnow.formats.schema.MissingValues;
import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.OpenFile;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.jspecify.annotations.Nullable;

/** Reads one column chunk into a batch. Its workspace holds the dictionary and one page. */
final class ColumnReader implements AutoCloseable {
  private final OpenFile file;
  private final SelectedChunk chunk;
  private final ParquetColumn column;
  private final ValueSink converter;
  private final Workspace workspace;
  private final SplitState split;
  private final PageLoader loader;
  private @Nullable PageDictionary dictionary;

  private @Nullable ValueDecoder values;

  /** Null unless the page may have nulls and their rows are skipped. */
  private @Nullable NullMask nulls;

  /** The values of the page that start a row, if the lists may differ in length. */
  private @Nullable NullMask listStarts;

  private long dictionaryBytes;
  private long dictionaryEndByte;
  private boolean dictionaryEncoded;
  private long pageStartByte;
  private long pageFirstValue;
  private int remainingPageValues;
  private long valueIndex;

  /**
   * What the columns of a split share. The arrays are temporary.
   *
   * @param rejectedRows the rows of the current group whose invalid values are read as nulls
   */
  record SplitState(
      OpenFile file,
      LongPredicate rejectedRows,
      ExpansionLimit expansion,
      long[] words,
      byte[] binary,
      byte[] pageBytes) {
    SplitState(OpenFile file) {
      this(file, InputLimits.MAX_ID_BYTES);
    }

    SplitState(OpenFile file, int maxBinaryBytes) {
      this(file, maxBinaryBytes, _ -> false);
    }

    SplitState(OpenFile file, LongPredicate rejectedRows) {
      this(file, InputLimits.MAX_ID_BYTES, rejectedRows);
    }

    SplitState(OpenFile file, int maxBinaryBytes, LongPredicate rejectedRows) {
      this(
          file,
          rejectedRows,
          new ExpansionLimit(file),
          new long[ValueDecoder.Words.MAX_COUNT],
          new byte[maxBinaryBytes],
          new byte[PageInput.BUFFER_BYTES]);
    }
  }

  /**
   * Where another reader can continue.
   *
   * @param valueIndex the index in the chunk of the next value
   * @param pageStartByte the file offset of the page with that value
   * @param pageFirstValue the index in the chunk of that page's first value
   * @param dictionaryEndByte the end of the dictionary page, or 0 if none has been read
   * @param dictionaryEncoded whether the last page that was read used the dictionary
   */
  record Position(
      long valueIndex,
      long pageStartByte,
      long pageFirstValue,
      long dictionaryEndByte,
      boolean dictionaryEncoded) {
    static Position createStart(SelectedChunk chunk) {
      return new Position(0, chunk.range().startByte(), 0, 0, false);
    }
  }

  ColumnReader(
      SplitState split,
      SelectedChunk chunk,
      Position position,
      ValueSink converter,
      MemorySegment memory) {
    this.split = split;
    this.chunk = chunk;
    file = split.file();
    column = chunk.column();
    valueIndex = position.valueIndex();
    pageFirstValue = position.pageFirstValue();
    dictionaryEndByte = position.dictionaryEndByte();
    this.converter = converter;
    workspace =
        new Workspace(
            memory,
            requiredBytes ->
                InputErrors.createLimitExceeded(
                    file.getLocation(),
                    "the dictionary and a page of column %s need at least %d bytes, but the limit is %d; write smaller pages or row groups"
                        .formatted(column.name(), requiredBytes, memory.byteSize())));
    loader = openLoader(position.pageStartByte());
  }

  private PageLoader openLoader(long startByte) {
    return new PageLoader(
        file, file.openRange(startByte, chunk.range().endByte()), workspace, split.pageBytes());
  }

  /** Returns the workspace that the dictionary of {@code chunk} needs, or 0 if it has none. */
  static long readDictionarySize(OpenFile file, SelectedChunk chunk) {
    PageHeader header =
        new ThriftReader(file.openRange(chunk.range().startByte(), chunk.range().endByte()))
            .readPageHeader();
    if (header.getDictionary_page_header() == null) {
      return 0;
    }
    return Math.max(
        0,
        header.getUncompressed_page_size()
            + (long) Integer.BYTES * header.getDictionary_page_header().getNum_values());
  }

  Position getPosition() {
    return remainingPageValues == 0
        ? new Position(
            valueIndex, getLoadedEndByte(), valueIndex, dictionaryEndByte, dictionaryEncoded)
        : new Position(
            valueIndex, pageStartByte, pageFirstValue, dictionaryEndByte, dictionaryEncoded);
  }

  /** Returns the file offset after the last page that was loaded. */
  long getLoadedEndByte() {
    return loader.getPosition();
  }

  /** Returns the value count of the last page that was loaded. */
  long getPageValueCount() {
    return valueIndex + remainingPageValues - pageFirstValue;
  }

  boolean isAtPageEnd() {
    return remainingPageValues == 0;
  }

  /** Stores the next values in the rows [startRow, endRow) of the batch. */
  void readRows(int startRow, int endRow) {
    for (int row = startRow; row < endRow; ) {
      row += readValues(row, endRow - row);
    }
  }

  /** Stores 1 to {@code maxCount} values of one page from {@code startRow}; returns their count. */
  int readValues(int startRow, long maxCount) {
    while (remainingPageValues == 0) {
      readPage();
    }
    int count =
        (int) Math.min(Math.min(maxCount, remainingPageValues), ValueDecoder.Words.MAX_COUNT);
    int pageIndex = (int) (valueIndex - pageFirstValue);
    count = nulls == null ? count : nulls.measureRun(pageIndex, count);
    if (nulls != null && nulls.isNull(pageIndex)) {
      IntStream.range(startRow, startRow + count).forEach(converter::storeNull);
    } else {
      switch (Objects.requireNonNull(values)) {
        case ValueDecoder.Words words -> readWords(words, startRow, count);
        case ValueDecoder.Binaries binaries -> readBinaries(binaries, startRow, count);
      }
    }
    valueIndex += count;
    remainingPageValues -= count;
    if (remainingPageValues == 0) {
      loader.finishBody();
    }
    return count;
  }

  /**
   * Stores the next list from row 0 of the batch, and returns its length. An empty or null list has
   * one null. If the length exceeds {@code maxLength}, returns a lower bound and cannot continue.
   */
  int readList(int maxLength) {
    checkFormat(valueIndex < chunk.variableValueCount(), "a list column lacks rows");
    int length = 0;
    while (valueIndex < chunk.variableValueCount()) {
      while (remainingPageValues == 0) {
        readPage();
      }
      NullMask starts = Objects.requireNonNull(listStarts);
      int pageIndex = (int) (valueIndex - pageFirstValue);
      boolean start = starts.isNull(pageIndex);
      checkFormat(start || length > 0, "a list has no start");
      if (start && length > 0) {
        break;
      }
      int count = start ? 1 : starts.measureRun(pageIndex, remainingPageValues);
      if (count > maxLength - length) {
        return maxLength + 1;
      }
      length += readValues(length, count);
    }
    return length;
  }

  /** Skips the values of the page that an earlier reader has stored. */
  private void skipStoredValues() {
    long remainingCount = valueIndex - pageFirstValue;
    checkFormat(remainingCount <= remainingPageValues, "a page changed between two reads");
    remainingPageValues -= (int) remainingCount;
    for (int index = 0; nulls != null && index < valueIndex - pageFirstValue; index++) {
      remainingCount -= nulls.isNull(index) ? 1 : 0;
    }
    while (remainingCount > 0) {
      switch (Objects.requireNonNull(values)) {
        case ValueDecoder.Words words -> {
          int count = (int) Math.min(remainingCount, ValueDecoder.Words.MAX_COUNT);
          words.readWords(split.words(), count);
          remainingCount -= count;
        }
        case ValueDecoder.Binaries binaries -> {
          binaries.readBinary(split.binary());
          remainingCount--;
        }
      }
    }
  }

  /**
   * Marks the starts of the lists of a whole page or, if they have one length, checks that a row
   * starts at every multiple of it.
   */
  private void checkListLengths(PageInput input, int valueCount) {
    RunLengthDecoder decoder = new RunLengthDecoder(input, 1);
    long[] levels = split.words();
    int length = chunk.valuesPerRow();
    long runLength;
    for (long index = 0; index < valueCount; index += runLength) {
      decoder.readWords(levels, 1);
      runLength = Math.min(1 + decoder.skipRun(), valueCount - index);
      if (listStarts != null) {
        listStarts.markNulls((int) index, levels[0] == 0 ? (int) runLength : 0);
        continue;
      }
      long element = (pageFirstValue + index) % length;
      // The values at the start of the run that have the right level.
      long validCount =
          (levels[0] == 0) != (element == 0)
              ? 0
              : levels[0] != 0 ? length - element : length == 1 ? runLength : 1;
      if (validCount < runLength) {
        throw new ListLengthException(
            describeRow(pageFirstValue + index + validCount - 1), chunk.describeLengthMismatch());
      }
    }
  }

  private void allocateNullMask(int valueCount) {
    checkFormat(valueCount >= 0, "a page has a negative value count");
    listStarts = chunk.variableValueCount() > 0 ? new NullMask(workspace, valueCount) : null;
    nulls =
        converter.acceptsNulls() && column.maxDefinitionLevel() > 0
            ? new NullMask(workspace, valueCount)
            : null;
  }

  /** Reads the definition levels of a whole page, and marks or refuses its nulls. */
  private void findNulls(PageInput input, int valueCount) {
    int maxLevel = column.maxDefinitionLevel();
    RunLengthDecoder decoder =
        new RunLengthDecoder(input, Integer.SIZE - Integer.numberOfLeadingZeros(maxLevel));
    long[] levels = split.words();
    int runLength;
    for (int index = 0; index < valueCount; index += runLength) {
      decoder.readWords(levels, 1);
      runLength = (int) Math.min(1 + decoder.skipRun(), valueCount - index);
      if (levels[0] != maxLevel) {
        if (nulls == null) {
          throw InputErrors.createMalformed(
              describeRow(pageFirstValue + index),
              "the value is null; fill it in or remove the row" + MissingValues.REMEDY);
        }
        nulls.markNulls(index, runLength);
      }
    }
  }

  private void readWords(ValueDecoder.Words decoder, int startRow, int count) {
    long[] words = split.words();
    decoder.readWords(words, count);
    int validCount = converter.storeWords(words, count, startRow);
    if (validCount < count) {
      storeSingleWords(validCount, count, startRow);
    }
  }

  /** Stores the decoded words [start, end), of which the first is invalid. */
  private void storeSingleWords(int start, int end, int startRow) {
    long[] words = split.words();
    for (int index = start; index < end; index++) {
      words[0] = words[index];
      if (!skipRejectedValue(index, startRow)
          && converter.storeWords(words, 1, startRow + index) == 0) {
        throw InputErrors.createMalformed(
            describeRow(valueIndex + index), converter.describeInvalidWord(words[0]));
      }
    }
  }

  /** Stores a null for the decoded value at {@code index}, if its row is rejected. */
  private boolean skipRejectedValue(int index, int startRow) {
    boolean rejected =
        chunk.variableValueCount() == 0
            && split.rejectedRows().test((valueIndex + index) / chunk.valuesPerRow());
    if (rejected) {
      converter.storeNull(startRow + index);
    }
    return rejected;
  }

  private void readBinaries(ValueDecoder.Binaries decoder, int startRow, int count) {
    byte[] bytes = split.binary();
    for (int index = 0; index < count; index++) {
      long length = decoder.readBinary(bytes);
      if (length > bytes.length) {
        if (skipRejectedValue(index, startRow)) {
          continue;
        }
        throw InputErrors.createLimitExceeded(
            describeRow(valueIndex + index),
            "the value has %d bytes, but the limit is %d".formatted(length, bytes.length));
      }
      if (!converter.storeBinary(bytes, (int) length, startRow + index)
          && !skipRejectedValue(index, startRow)) {
        throw InputErrors.createMalformed(
            describeRow(valueIndex + index), converter.describeInvalidBinary(bytes, (int) length));
      }
    }
  }

  /** Names the row of the value at {@code index} of the chunk. */
  private String describeRow(long index) {
    return chunk.describeRow(file, index / chunk.valuesPerRow());
  }

  private void readPage() {
    workspace.releaseTo(dictionaryBytes);
    pageStartByte = loader.getPosition();
    // Only the first page of a reader can start before its position.
    pageFirstValue = values == null ? pageFirstValue : valueIndex;
    PageHeader header = loader.readHeader();
    if (pageFirstValue == valueIndex) {
      split.expansion().addBytes(Math.max(0, header.getUncompressed_page_size()));
    }
    if (header.getDictionary_page_header() != null) {
      checkFormat(dictionaryEndByte == 0, "a column chunk has two dictionaries");
      readDictionary(loader, header);
      dictionaryEndByte = loader.getPosition();
    } else if (header.getData_page_header() != null) {
      readVersion1Page(header, header.getData_page_header());
    } else if (header.getData_page_header_v2() != null) {
      readVersion2Page(header, header.getData_page_header_v2());
    } else {
      throw new ParquetException("a page has an unknown type");
    }

    loader.verifyChecksum();
    skipStoredValues();
  }

  private void readDictionary(PageLoader pages, PageHeader header) {
    DictionaryPageHeader page = header.getDictionary_page_header();
    if (page == null || header.getUncompressed_page_size() < 0) {
      throw new ParquetException("a dictionary page is invalid");
    }
    MemorySegment entries = workspace.allocateBytes(header.getUncompressed_page_size());
    long entriesEnd = workspace.getAllocatedBytes();
    pages
        .loadBody(chunk.codec(), header.getCompressed_page_size(), entries.byteSize())
        .openInput()
        .readSegment(entries);
    pages.finishBody();
    workspace.releaseTo(entriesEnd);
    dictionary = new PageDictionary(column, entries, page.getNum_values(), workspace);
    dictionaryBytes = workspace.getAllocatedBytes();
  }

  /** If the next page needs a dictionary that an earlier reader has passed, loads it again. */
  private void prepareDictionary(Encoding encoding) {
    dictionaryEncoded =
        encoding == Encoding.RLE_DICTIONARY || encoding == Encoding.PLAIN_DICTIONARY;
    if (dictionaryEncoded && dictionary == null) {
      checkFormat(dictionaryEndByte > 0, "a column chunk lacks its dictionary");
      try (PageLoader pages = openLoader(chunk.range().startByte())) {
        readDictionary(pages, pages.readHeader());
        pages.verifyChecksum();
      }
    }
  }

  private void readVersion1Page(PageHeader header, DataPageHeader page) {
    Encoding encoding = Objects.requireNonNull(page.getEncoding());
    prepareDictionary(encoding);
    allocateNullMask(page.getNum_values());
    PageBody body =
        loader.loadBody(
            chunk.codec(), header.getCompressed_page_size(), header.getUncompressed_page_size());
    long valuesOffset = 0;
    if (column.maxDefinitionLevel() > 0) {
      checkFormat(
          page.getDefinition_level_encoding() == Encoding.RLE
              && (!column.isList() || page.getRepetition_level_encoding() == Encoding.RLE),
          "the levels are not encoded as RLE");
      long bodyEnd = workspace.getAllocatedBytes();
      PageInput levels = body.openInput();
      if (column.isList()) {
        valuesOffset = Integer.BYTES + Integer.toUnsignedLong(levels.readInt());
        checkListLengths(levels, page.getNum_values());
        levels.skipBytes(valuesOffset - levels.getOffset());
      }
      valuesOffset += Integer.BYTES + Integer.toUnsignedLong(levels.readInt());
      findNulls(levels, page.getNum_values());
      workspace.releaseTo(bodyEnd);
    }
    remainingPageValues = page.getNum_values();
    openValues(encoding, body, valuesOffset, header.getUncompressed_page_size());
  }

  private void readVersion2Page(PageHeader header, DataPageHeaderV2 page) {
    Encoding encoding = Objects.requireNonNull(page.getEncoding());
    prepareDictionary(encoding);
    allocateNullMask(page.getNum_values());
    long maskEnd = workspace.getAllocatedBytes();
    long levelBytes =
        (long) page.getRepetition_levels_byte_length() + page.getDefinition_levels_byte_length();
    PageBody levels = loader.loadBody(CompressionCodec.UNCOMPRESSED, levelBytes, levelBytes);
    if (column.isList()) {
      checkListLengths(levels.openInput(), page.getNum_values());
    }
    if (column.maxDefinitionLevel() > 0) {
      findNulls(levels.openInputAt(page.getRepetition_levels_byte_length()), page.getNum_values());
    }
    workspace.releaseTo(maskEnd);
    long bodyBytes = header.getUncompressed_page_size() - levelBytes;
    PageBody body =
        loader.loadBody(
            page.isIs_compressed() ? chunk.codec() : CompressionCodec.UNCOMPRESSED,
            header.getCompressed_page_size() - levelBytes,
            bodyBytes);
    remainingPageValues = page.getNum_values();
    openValues(encoding, body, 0, bodyBytes);
  }

  private void openValues(Encoding encoding, PageBody body, long startOffset, long endOffset) {
    if (nulls != null && nulls.getNullCount() == remainingPageValues) {
      // A page of nulls may lack even the header of its encoding.
      values = (ValueDecoder.Words) (_, _) -> {};
      return;
    }
    values =
        dictionaryEncoded
            ? Objects.requireNonNull(dictionary).createDecoder(body.openInputAt(startOffset))
            : ValueDecoders.createDecoder(column, encoding, body, startOffset, endOffset);
  }

  @Override
  public void close() {
    loader.close();
  }
}

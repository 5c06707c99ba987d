package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.core.data.Ipv4Addresses;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.data.StringColumn;
import java.util.function.LongPredicate;

/** Collects rows with string columns into pages of bounded size. */
final class NamePageWriter {
  private final RecordBatch page;
  private final NameTable table;
  private final byte[] addressText = new byte[Ipv4Addresses.MAX_TEXT_BYTES + Long.BYTES];
  private int pageNameBytes;
  private long totalNameBytes;

  NamePageWriter(RecordBatch page, NameTable table) {
    this.page = page;
    this.table = table;
  }

  /** Sets {@code column} of the next row to the address {@code id}, or the name in {@code slot}. */
  void setVertex(int column, long id, long slot) {
    if (Ipv4Addresses.isAddress(id)) {
      int length = Ipv4Addresses.writeAddress(addressText, 0, id);
      page.getStrings(column).setValue(page.getRowCount(), addressText, 0, length);
      pageNameBytes += length;
    } else {
      setName(column, slot);
    }
  }

  private void setName(int column, long slot) {
    StringColumn names = page.getStrings(column);
    table.readName(slot, names, page.getRowCount());
    pageNameBytes += names.getLength(page.getRowCount());
  }

  void copyText(int column, StringColumn source, int sourceRow) {
    int length = source.getLength(sourceRow);
    page.getStrings(column)
        .setValue(page.getRowCount(), source.getBytes(), source.getOffset(sourceRow), length);
    pageNameBytes += length;
  }

  void setNumber(int column, double value) {
    page.getDoubles(column)[page.getRowCount()] = value;
  }

  void finishRow(RecordWriter run) {
    page.setRowCount(page.getRowCount() + 1);
    if (page.getRowCount() == page.getCapacity() || pageNameBytes >= RecordBatch.MAX_STRING_BYTES) {
      flushPage(run);
    }
  }

  /** Writes the selected names of the table, one per row. */
  void writeNames(LongPredicate selectsSlot, RecordWriter run) {
    table.forEachSlot(
        slot -> {
          if (selectsSlot.test(slot)) {
            setName(0, slot);
            finishRow(run);
          }
        });
    flushPage(run);
  }

  void flushPage(RecordWriter run) {
    run.writeBatch(page);
    page.setRowCount(0);
    totalNameBytes += pageNameBytes;
    pageNameBytes = 0;
  }

  /** Returns the total length of the names in flushed pages. */
  long getTotalNameBytes() {
    return totalNameBytes;
  }
}

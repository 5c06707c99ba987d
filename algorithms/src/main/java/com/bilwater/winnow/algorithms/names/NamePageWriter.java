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
  private final byte[] addressText = new byte[Ipv4Addresses.MAX_TEXT_BYTES];
  private int pageNameBytes;
  private long totalNameBytes;

  NamePageWriter(RecordBatch page, NameTable table) {
    this.page = page;
    this.table = table;
  }

  /** Sets {@code column} of the next row to the address or the resolved name of {@code id}. */
  void setVertex(int column, long id) {
    if (Ipv4Addresses.isAddress(id)) {
      StringColumn names = page.getStrings(column);
      Ipv4Addresses.formatAddress(id, addressText, names, page.getRowCount());
      pageNameBytes += names.getLength(page.getRowCount());
    } else {
      setName(column, table.findIdSlot(id));
    }
  }

  private void setName(int column, long slot) {
    StringColumn names = page.getStrings(column);
    table.readName(slot, names, page.getRowCount());
    pageNameBytes += names.getLength(page.getRowCount());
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

  /** Writes the selected names of a {@linkplain NameTable#forEachSlot partition}, one per row. */
  void writeNames(int partition, int bitCount, LongPredicate selectsSlot, RecordWriter run) {
    table.forEachSlot(
        partition,
        bitCount,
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

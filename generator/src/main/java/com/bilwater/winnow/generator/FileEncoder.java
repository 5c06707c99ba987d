package com.bilwater.winnow.generator;

import java.io.IOException;
import java.io.OutputStream;

/** Encodes one file as a header, chunks of rows and a footer. */
interface FileEncoder {
  /** Encoded rows. One thread writes the chunks of a file, in order. */
  interface Chunk {
    void writeTo(OutputStream output) throws IOException;
  }

  int getChunkRowCount();

  void writeHeader(OutputStream output) throws IOException;

  /** Encodes rows {@code fromRow} to {@code toRow}, exclusive. Thread-safe. */
  Chunk encodeChunk(long fromRow, long toRow);

  default void writeFooter(OutputStream output) throws IOException {}
}

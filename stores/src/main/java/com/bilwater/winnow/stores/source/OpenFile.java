package com.bilwater.winnow.stores.source;

import com.bilwater.winnow.core.input.InputFile;

/** An input file that is open for reading. */
public record OpenFile(InputFile file, ByteSource source, FileSignature signature) {
  public String getLocation() {
    return file.location();
  }

  public long getSizeBytes() {
    return file.sizeBytes();
  }

  public SourceInputStream openRange(long startByte, long endByte) {
    return new SourceInputStream(file, source, startByte, endByte);
  }
}

package com.bilwater.winnow.formats.parquet;

/** The decompressed bytes of a page. Some encodings read it at several offsets at once. */
@FunctionalInterface
interface PageBody {
  PageInput openInput();

  default PageInput openInputAt(long offset) {
    PageInput input = openInput();
    input.skipBytes(offset);
    return input;
  }
}

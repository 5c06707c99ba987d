package com.bilwater.winnow.core.input;

import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * One file or object of an input.
 *
 * @param location its path or URI, as error messages name it
 * @param version its modification time or entity tag, which must not change during loading
 */
public record InputFile(String location, long sizeBytes, String version) {
  /**
   * The version of an object that a table's metadata lists, and that its format never overwrites.
   */
  public static final String IMMUTABLE_VERSION = "immutable";

  private static final int LISTING_BYTES_PER_FILE = 16;

  /** Returns an upper bound on the encoded size of {@code files}. */
  public static long getListingBytes(List<InputFile> files) {
    return files.stream().mapToLong(file -> file.getListingBytes()).sum();
  }

  /** Returns an upper bound on this file's share of an encoded listing. */
  public long getListingBytes() {
    return (long) (location + version).getBytes(StandardCharsets.UTF_8).length
        + LISTING_BYTES_PER_FILE;
  }
}

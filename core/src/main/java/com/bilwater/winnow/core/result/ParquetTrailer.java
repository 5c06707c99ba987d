package com.bilwater.winnow.core.result;

import static java.nio.charset.StandardCharsets.US_ASCII;

/**
 * The bytes that follow a Parquet download on request, and tie it to the published digest: the
 * SHA-256, in hexadecimal, of the file and then of the hexadecimal digest of its rows as CSV.
 */
public final class ParquetTrailer {
  public static final int BYTE_COUNT = 64;

  private ParquetTrailer() {}

  /** Finishes {@code fileDigest}, which has received the whole file, and returns the trailer. */
  public static byte[] computeTrailer(DigestSink fileDigest, String csvDigest) {
    fileDigest.write(csvDigest.getBytes(US_ASCII));
    return fileDigest.finishDigest().getBytes(US_ASCII);
  }
}

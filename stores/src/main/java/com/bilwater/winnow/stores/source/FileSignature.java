package com.bilwater.winnow.stores.source;

import com.bilwater.winnow.core.input.InputFile;
import java.lang.foreign.MemorySegment;
import java.util.HexFormat;
import java.util.Map;

/** The container of a file, identified by its first bytes and never by its name. */
public enum FileSignature {
  PLAIN,
  GZIP,
  ZSTD,
  PARQUET;

  private static final int SIGNATURE_BYTES = 8;
  private static final String RECOMPRESS = "; decompress it, or compress it with gzip or zstd";

  /** Hexadecimal prefixes, none a prefix of another, and the refusal for each. */
  private static final Map<String, String> UNSUPPORTED_SIGNATURES =
      Map.of(
          "fffe",
          "UTF-16 text; save it as UTF-8",
          "feff",
          "UTF-16 text; save it as UTF-8",
          "504b0304",
          "a ZIP archive or a spreadsheet; extract it, or save it as CSV",
          "425a683931415926",
          "compressed with bzip2" + RECOMPRESS,
          "fd377a585a",
          "compressed with xz" + RECOMPRESS,
          "04224d18",
          "compressed with LZ4" + RECOMPRESS);

  /** Reads the signature of {@code file}, and refuses the containers that cannot be read. */
  public static FileSignature readSignature(InputFile file, ByteSource source) {
    byte[] bytes = new byte[(int) Math.min(SIGNATURE_BYTES, file.sizeBytes())];
    new SourceInputStream(file, source, 0, file.sizeBytes())
        .fillSegment(MemorySegment.ofArray(bytes));
    String prefix = HexFormat.of().formatHex(bytes);
    for (Map.Entry<String, String> unsupported : UNSUPPORTED_SIGNATURES.entrySet()) {
      if (prefix.startsWith(unsupported.getKey())) {
        throw InputErrors.createMalformed(file.location(), "the file is " + unsupported.getValue());
      }
    }
    if (prefix.startsWith("1f8b")) {
      return GZIP;
    }
    // A file may start with any of the 16 skippable frames, as those of pzstd do.
    if (prefix.startsWith("28b52ffd") || prefix.matches("5.2a4d18.*")) {
      return ZSTD;
    }
    // "PAR1" is also a plausible site name, but in text no Thrift field header follows it.
    return prefix.startsWith("504152311") ? PARQUET : PLAIN;
  }
}

package com.bilwater.winnow.formats.text;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognizes text formats that are not supported, but that might split into valid records. */
public final class ForeignFormats {
  private record Signature(String name, Pattern firstLine) {
    Signature(String name, String regex) {
      this(name, Pattern.compile("\\s*+(?:" + regex + ")\\s*", Pattern.DOTALL));
    }
  }

  /** The output of md5sum or sha256sum: a digest, a space, a mode character and a file name. */
  private static final Signature CHECKSUM_LIST =
      new Signature("a list of checksums", "\\p{XDigit}{32,128} [ *](?![\\p{XDigit}\\s.+-]*$)\\S+");

  private static final List<Signature> SIGNATURES =
      List.of(
          CHECKSUM_LIST,
          new Signature("JSON", "\\[?\\s*+\\{\\s*+([\"'].*)?|\\[(\\s*+\\[.*)?"),
          new Signature(
              "JSON or a printed list",
              "[\\[(]\\s*+([-0-9.e]++|\"[^\"]*+\"|'[^']*+')[,\\s].*[\\])],?"),
          new Signature("XML or HTML", "<[?!a-z].*"),
          new Signature("a Pajek network", "(?i)\\*(vertices|network)\\s.*"),
          new Signature("a GML or DOT graph", "(strict )?(di)?graph\\b[^,;|\\t]*[\\[{]"));

  private ForeignFormats() {}

  /** Returns the refusal of a file that starts with {@code firstLine}, or null if it is a table. */
  public static @Nullable String findProblem(String firstLine, TextDialect dialect) {
    for (Signature signature : SIGNATURES) {
      if (signature.firstLine().matcher(firstLine).matches()
          && !(dialect.hasLegacyRules() && signature.equals(CHECKSUM_LIST))) {
        return "the file is %s; export it as CSV or Parquet, select the other parts with a glob, or pass --format text"
            .formatted(signature.name());
      }
    }
    return null;
  }
}

package com.bilwater.winnow.stores.listing;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Finds, by name, the files of a directory that are not parts of the same export. */
final class PartNames {
  private static final Pattern COMPRESSION_SUFFIX =
      Pattern.compile("\\.(gz|gzip|zst|zstd)$", Pattern.CASE_INSENSITIVE);

  /** The last suffix that starts with a letter; a number, as of a rotated log, is no part of it. */
  private static final Pattern EXTENSION = Pattern.compile(".*(\\.[a-z]+~?)[0-9._-]*");

  /** A random hexadecimal id, as at the end of the name of a CDN log, is no extension. */
  private static final Pattern RANDOM_SUFFIX = Pattern.compile("\\.(?=[0-9]*[a-f])[0-9a-f]{8,}$");

  /** Files that accompany an export and usually have no extension. */
  private static final Pattern COMPANION = Pattern.compile("^readme|manifest$|sums$");

  private PartNames() {}

  /** Refuses {@code files} unless all have the same extension, apart from compression. */
  static void checkSameKind(String input, List<InputFile> files) {
    Map<String, List<InputFile>> filesByKind =
        files.stream()
            .collect(Collectors.groupingBy(PartNames::getKind, TreeMap::new, Collectors.toList()));
    if (filesByKind.size() > 1) {
      throw new WinnowException(
          ErrorCode.INPUT_AMBIGUOUS,
          "Input %s has files of %d kinds, such as %s. Remove those that are not parts, or select the parts with a glob such as *.csv or *.{csv,txt}"
              .formatted(
                  input,
                  filesByKind.size(),
                  filesByKind.values().stream()
                      .limit(4)
                      .map(group -> group.getFirst().location())
                      .collect(Collectors.joining(" and "))));
    }
  }

  private static String getKind(InputFile file) {
    String path = removeCompressionSuffix(file);
    String name = path.substring(path.lastIndexOf('/') + 1).toLowerCase(Locale.ROOT);
    Matcher companion = COMPANION.matcher(name);
    if (companion.find()) {
      return companion.group();
    }
    Matcher extension = EXTENSION.matcher(name);
    return extension.matches() && !RANDOM_SUFFIX.matcher(name).find() ? extension.group(1) : "";
  }

  /** Refuses a part that is present both compressed and uncompressed, or with two compressions. */
  static void checkNoCompressedCopy(String input, List<InputFile> files) {
    Map<String, String> locationsByPart = new HashMap<>();
    for (InputFile file : files) {
      String original = locationsByPart.put(removeCompressionSuffix(file), file.location());
      if (original != null) {
        throw new WinnowException(
            ErrorCode.INPUT_AMBIGUOUS,
            "Input %s has both %s and %s, which may hold the same records. Remove or rename one, or select the parts with a glob"
                .formatted(input, original, file.location()));
      }
    }
  }

  private static String removeCompressionSuffix(InputFile file) {
    return COMPRESSION_SUFFIX.matcher(file.location()).replaceFirst("");
  }
}

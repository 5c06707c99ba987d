package com.bilwater.winnow.stores.listing;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Compares a listing with {@code _metadata}, in which Dask, Arrow and Spark list the Parquet files
 * of a data set. An overwrite with fewer parts leaves the others on disk.
 *
 * <p>The clients have no Thrift decoder, so the paths are found by their encoding: {@code
 * file_path} is the first field of a column chunk, which is one header byte, a varint length and
 * the text. Other bytes count only if they equal that encoding of a Parquet file's name.
 */
final class ParquetSummary {
  static final String NAME = "_metadata";

  private static final int FILE_PATH_HEADER = 0x18;
  private static final int MAX_PATH_BYTES = 1024;
  private static final int BUFFER_BYTES = 256 << 10;
  private static final List<String> EXTENSIONS = List.of(".parquet", ".parq", ".pq");

  /** A path in the data set's directory, or in KEY=VALUE directories below that. */
  private static final Pattern PART_PATH = Pattern.compile("([^/=]++=[^/]*+/)*+[^/]++");

  private ParquetSummary() {}

  /**
   * Refuses a part at {@code locations}, below {@code directory}, that its summary lacks. Arrow
   * also names partitions by their bare values, so a file as deep as a listed part is a part too.
   */
  static void requireListed(InputTree tree, String directory, List<String> locations) {
    Set<String> paths =
        locations.stream()
            .map(location -> location.substring(directory.length()))
            .filter(ParquetSummary::isParquetName)
            .collect(Collectors.toSet());
    if (paths.isEmpty() || !tree.hasEntry(directory, NAME)) {
      return;
    }
    try {
      Optional<InputStream> summary = tree.openFile(directory + NAME);
      Set<String> listedPaths = new HashSet<>();
      if (summary.isEmpty() || !addListedPaths(summary.get(), paths, listedPaths)) {
        return;
      }
      Set<Long> partDepths =
          listedPaths.stream().map(ParquetSummary::getDepth).collect(Collectors.toSet());
      Deque<String> unlistedPaths =
          paths.stream()
              .filter(path -> !listedPaths.contains(path))
              .filter(
                  path -> PART_PATH.matcher(path).matches() || partDepths.contains(getDepth(path)))
              .sorted()
              .collect(Collectors.toCollection(ArrayDeque::new));
      while (!unlistedPaths.isEmpty()
          && hasOnlyFooter(tree, directory + unlistedPaths.getFirst())) {
        unlistedPaths.removeFirst();
      }
      if (!unlistedPaths.isEmpty()) {
        throw new WinnowException(
            ErrorCode.INPUT_AMBIGUOUS,
            "%s%s does not list %d of the input's files, such as %s, which may remain from an earlier export. Delete those files or, if they are current, %2$s"
                .formatted(directory, NAME, unlistedPaths.size(), unlistedPaths.getFirst()));
      }
    } catch (IOException e) {
      throw new WinnowException(
          ErrorCode.INPUT_UNREADABLE, "Cannot read %s%s: %s".formatted(directory, NAME, e), e);
    }
  }

  /** Returns whether a part has no page, and so no row group by which a summary could list it. */
  private static boolean hasOnlyFooter(InputTree tree, String location) throws IOException {
    try (InputStream part = tree.openFile(location).orElseGet(InputStream::nullInputStream)) {
      ByteBuffer bytes =
          ByteBuffer.wrap(part.readNBytes(BUFFER_BYTES)).order(ByteOrder.LITTLE_ENDIAN);
      // The signature, the footer's length and the signature again surround the footer.
      int footerBytes = bytes.limit() - 3 * Integer.BYTES;
      return footerBytes > 0
          && bytes.limit() < BUFFER_BYTES
          && bytes.getInt(Integer.BYTES + footerBytes) == footerBytes;
    }
  }

  private static boolean isParquetName(String path) {
    return EXTENSIONS.stream().anyMatch(path::endsWith);
  }

  private static long getDepth(String path) {
    return path.chars().filter(character -> character == '/').count();
  }

  /**
   * Adds those of {@code paths} that {@code summary} lists to {@code listedPaths}, and closes it.
   * Returns whether it lists any file; some hold only a schema.
   */
  private static boolean addListedPaths(
      InputStream summary, Set<String> paths, Set<String> listedPaths) throws IOException {
    boolean listsFiles = false;
    try (InputStream input = new BufferedInputStream(summary, BUFFER_BYTES)) {
      for (int value = input.read();
          value >= 0 && listedPaths.size() < paths.size();
          value = input.read()) {
        String path = value == FILE_PATH_HEADER ? peekString(input) : "";
        if (!path.isEmpty() && isParquetName(path)) {
          listsFiles = true;
          // Some writers record absolute paths, so the longest suffix identifies the file.
          while (!paths.contains(path) && path.contains("/")) {
            path = path.substring(path.indexOf('/') + 1);
          }
          if (paths.contains(path)) {
            listedPaths.add(path);
          }
        }
      }
    }
    return listsFiles;
  }

  /** Returns the Thrift string at the position of {@code input}, or "" if it is too long. */
  private static String peekString(InputStream input) throws IOException {
    input.mark(MAX_PATH_BYTES + 2);
    int length = input.read();
    if (length > Byte.MAX_VALUE) {
      length = (length & Byte.MAX_VALUE) | (input.read() << 7);
    }
    byte[] bytes = input.readNBytes(length < 0 || length > MAX_PATH_BYTES ? 0 : length);
    input.reset();
    return new String(bytes, StandardCharsets.UTF_8);
  }
}

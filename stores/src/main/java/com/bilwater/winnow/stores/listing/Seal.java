package com.bilwater.winnow.stores.listing;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.input.SealHeader;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads seals. A seal is UTF-8 text: a {@link SealHeader}, then the line {@code SIZE CRC
 * NAME} for each part, which has no CRC-32C in the first format. A name is relative to the seal's
 * directory, with {@code %25} for a percent sign and {@code %0A} for a line feed. Every line ends
 * with a line feed.
 */
public final class Seal {
  /** Exceeds the longest path with every character escaped. */
  private static final int MAX_LINE_BYTES = 16 << 10;

  private static final Pattern PART_LINE =
      Pattern.compile("(?<size>\\d{1,18}) (?<name>.+)", Pattern.DOTALL);
  private static final Pattern CHECKSUMMED_PART_LINE =
      Pattern.compile("(?<size>\\d{1,18}) (?<checksum>\\p{XDigit}{8}) (?<name>.+)", Pattern.DOTALL);
  private static final Comparator<InputFile> NAME_ORDER = Comparator.comparing(InputFile::location);

  private final MarkerFile marker;
  private final InputStream content;
  private final SealHeader header;
  private final boolean checksummed;
  private @Nullable String partChecksums;

  /**
   * Reads the header from {@code content}. Throws {@code INPUT_NOT_READY} unless it has {@code
   * inputVersion}.
   */
  Seal(MarkerFile marker, InputStream content, String inputVersion) throws IOException {
    this.marker = marker;
    this.content = new BufferedInputStream(content);
    String line = readLine();
    checksummed = SealHeader.hasChecksums(line);
    SealHeader found = SealHeader.parseLine(line).orElse(null);
    if (found == null || !found.inputVersion().equals(inputVersion)) {
      throw SuccessMarker.createNotReady(
          "a seal with --input-version '%s' in %s, which %s"
              .formatted(
                  inputVersion,
                  marker.file().location(),
                  found == null
                      ? "'winnow seal' did not write"
                      : "has '" + found.inputVersion() + "'"));
    }
    header = found;
  }

  /**
   * Returns the seal of {@code parts}, whose locations start with {@code directory} and its slash.
   */
  public static String formatSeal(
      SealHeader header, String directory, List<InputFile> parts, int[] checksums) {
    StringBuilder text = new StringBuilder(header.formatLine(true)).append('\n');
    for (int index = 0; index < parts.size(); index++) {
      InputFile part = parts.get(index);
      String name = part.location().substring(directory.length());
      text.append(part.sizeBytes())
          .append(' ')
          .append(HexFormat.of().toHexDigits(checksums[index]))
          .append(' ')
          .append(name.replace("%", "%25").replace("\n", "%0A"))
          .append('\n');
    }
    return text.toString();
  }

  /**
   * Returns the {@link MarkerIdentity#partChecksums} of the files of {@link #requireEqualParts}.
   */
  @Nullable String getPartChecksums() {
    return partChecksums;
  }

  SealHeader getHeader() {
    return header;
  }

  /**
   * Reads the remaining lines, and throws {@code INPUT_NOT_READY} unless {@code files}, which are
   * in name order, are exactly the sealed parts that the input selects. For n sealed parts it takes
   * O(n log n) time, and 12 bytes of memory for each file.
   */
  void requireEqualParts(List<InputFile> files) throws IOException {
    GlobState selection = GlobState.parseGlob(marker.glob());
    BitSet sealedIndexes = new BitSet(files.size());
    int[] checksums = new int[checksummed ? files.size() : 0];
    long byteCount = 0;
    for (long index = 0; index < header.partCount(); index++) {
      Matcher fields = (checksummed ? CHECKSUMMED_PART_LINE : PART_LINE).matcher(readLine());
      if (!fields.matches()) {
        throw createDamaged();
      }
      String name = fields.group("name").replace("%0A", "\n").replace("%25", "%");
      InputFile part =
          new InputFile(marker.getDirectory() + name, Long.parseLong(fields.group("size")), "");
      byteCount += part.sizeBytes();
      int fileIndex = Collections.binarySearch(files, part, NAME_ORDER);
      if (fileIndex >= 0) {
        requireEqualSize(part, files.get(fileIndex));
        sealedIndexes.set(fileIndex);
        if (checksummed) {
          checksums[fileIndex] = HexFormat.fromHexDigits(fields.group("checksum"));
        }
      } else if (selectsName(selection, name)) {
        throw SuccessMarker.createNotReady("the sealed part " + part.location());
      }
    }
    if (byteCount != header.byteCount() || content.read() >= 0) {
      throw createDamaged();
    }
    int unsealedIndex = sealedIndexes.nextClearBit(0);
    if (unsealedIndex < files.size()) {
      throw SuccessMarker.createNotReady(
          "a seal that lists " + files.get(unsealedIndex).location());
    }
    partChecksums = checksummed ? MarkerIdentity.formatChecksums(checksums) : null;
  }

  private static void requireEqualSize(InputFile part, InputFile file) {
    if (part.sizeBytes() != file.sizeBytes()) {
      throw SuccessMarker.createNotReady(
          "the sealed %d bytes of %s, which has %d"
              .formatted(part.sizeBytes(), part.location(), file.sizeBytes()));
    }
  }

  private static boolean selectsName(GlobState selection, String name) {
    List<String> segments = List.of(name.split("/", -1));
    GlobState state = selection;
    for (String directory : segments.subList(0, segments.size() - 1)) {
      state = directory.isEmpty() ? state : state.enterDirectory(directory);
    }
    return state.selectsFile(segments.getLast());
  }

  /** Returns an empty line in place of one that is too long or has no terminator. */
  private String readLine() throws IOException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    for (int value = content.read(); value != '\n'; value = content.read()) {
      if (value < 0 || line.size() == MAX_LINE_BYTES) {
        return "";
      }
      line.write(value);
    }
    return line.toString(StandardCharsets.UTF_8);
  }

  private WinnowException createDamaged() {
    return SuccessMarker.createNotReady(
        "an intact seal in %s, whose lines differ from its %d parts of %d bytes"
            .formatted(marker.file().location(), header.partCount(), header.byteCount()));
  }
}

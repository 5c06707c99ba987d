package com.bilwater.winnow.core.memory;

import com.bilwater.winnow.core.system.NativeFunctions;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The unmodified pages of the JVM's library and module image. Its start maps 4 MiB of them that it
 * never reads again, such as relocation tables. See journal/worker-memory.md.
 */
public final class JvmImagePages {
  /** These two files are never unmapped, so no other mapping can take their addresses. */
  private static final Pattern READ_ONLY_MAPPING =
      Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) r-.. .*/lib/(server/libjvm\\.so|modules)");

  private static final Pattern NO_MODIFIED_PAGES = Pattern.compile("(Anonymous|Swap): +0 kB");

  private JvmImagePages() {}

  /** Removes them from the resident set. A later access maps a page from the page cache again. */
  @SuppressWarnings("restricted")
  public static void releasePages() throws IOException {
    if (!NativeFunctions.LINUX) {
      return;
    }
    List<String> lines =
        Files.readAllLines(Path.of("/proc/self/smaps"), StandardCharsets.ISO_8859_1);
    for (Range range : listUnmodifiedRanges(lines)) {
      NativeMemory.discardPages(
          MemorySegment.ofAddress(range.start()).reinterpret(range.end() - range.start()));
    }
  }

  record Range(long start, long end) {}

  /** Omits a mapping that the loader wrote to before it became read-only. */
  static List<Range> listUnmodifiedRanges(List<String> smapsLines) {
    List<Range> ranges = new ArrayList<>();
    Range range = null;
    int zeroCount = 0;
    for (String line : smapsLines) {
      Matcher mapping = READ_ONLY_MAPPING.matcher(line);
      if (mapping.matches()) {
        range =
            new Range(Long.parseLong(mapping.group(1), 16), Long.parseLong(mapping.group(2), 16));
        zeroCount = 0;
      } else if (line.startsWith("VmFlags:")) {
        if (range != null && zeroCount == 2) {
          ranges.add(range);
        }
        range = null;
      } else if (NO_MODIFIED_PAGES.matcher(line).matches()) {
        zeroCount++;
      }
    }
    return ranges;
  }
}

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
 * Gives huge pages to the parts of the JVM's heap, code and metadata that are wholly resident.
 * Unlike {@code UseTransparentHugePages}, this adds nothing to the resident set. Message handlers
 * run with cold TLBs, and then take a tenth less CPU time. See journal/night-data-path.md.
 */
public final class JvmHugePages {
  /** A writable private mapping without a file or a name. */
  private static final Pattern ANONYMOUS_MAPPING =
      Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) rw.p \\S+ \\S+ 0 *");

  private JvmHugePages() {}

  /** Has no effect before Linux 6.1, or if the kernel finds no free huge page. */
  @SuppressWarnings("restricted")
  public static void collapseResidentPages() throws IOException {
    if (!NativeFunctions.LINUX) {
      return;
    }
    List<String> lines =
        Files.readAllLines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1);
    NativeMemory.collapseResidentPages(
        listHugePageAddresses(lines).stream()
            .map(
                address ->
                    MemorySegment.ofAddress(address).reinterpret(NativeMemory.HUGE_PAGE_BYTES))
            .toList());
  }

  static List<Long> listHugePageAddresses(List<String> mapsLines) {
    long pageBytes = NativeMemory.HUGE_PAGE_BYTES;
    List<Long> addresses = new ArrayList<>();
    for (String line : mapsLines) {
      Matcher mapping = ANONYMOUS_MAPPING.matcher(line);
      if (mapping.matches()) {
        long address = Math.ceilDiv(Long.parseLong(mapping.group(1), 16), pageBytes) * pageBytes;
        long endAddress = Long.parseLong(mapping.group(2), 16);
        for (; address + pageBytes <= endAddress; address += pageBytes) {
          addresses.add(address);
        }
      }
    }
    return addresses;
  }
}

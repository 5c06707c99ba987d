package com.bilwater.winnow.core.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JvmImagePagesTest {
  private static final String LIBRARY = "/jdk/lib/server/libjvm.so";

  @Test
  void selectsOnlyUnmodifiedReadOnlyMappingsOfTheJvm() {
    List<String> lines =
        Stream.of(
                describeMapping("1000-2000 r-xp", LIBRARY, 0, 0),
                describeMapping("2000-3000 r--p", LIBRARY, 4, 0),
                describeMapping("3000-4000 r--p", LIBRARY, 0, 4),
                describeMapping("4000-5000 rw-p", LIBRARY, 0, 0),
                describeMapping("5000-6000 r--p", "", 0, 0),
                describeMapping("6000-7000 r-xp", "/tmp/libzstd.so", 0, 0),
                describeMapping("7000-a000 r--s", "/jdk/lib/modules", 0, 0))
            .flatMap(String::lines)
            .toList();

    assertThat(JvmImagePages.listUnmodifiedRanges(lines))
        .containsExactly(
            new JvmImagePages.Range(0x1000, 0x2000), new JvmImagePages.Range(0x7000, 0xa000));
  }

  private static String describeMapping(String start, String path, int anonymousKib, int swapKib) {
    return """
    %s 00000000 fe:00 328747      %s
    Rss:                   4 kB
    Anonymous:             %d kB
    Swap:                  %d kB
    SwapPss:               0 kB
    VmFlags: rd mr mw me
    """
        .formatted(start, path, anonymousKib, swapKib);
  }
}

package com.bilwater.winnow.core.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class JvmHugePagesTest {
  @Test
  void selectsTheAlignedRangesOfWritableAnonymousMappings() {
    List<String> lines =
        List.of(
            "001ff000-00601000 rw-p 00000000 00:00 0 ",
            "00800000-00a00000 rwxp 00000000 00:00 0",
            "00a00000-00e00000 ---p 00000000 00:00 0 ",
            "00e00000-01000000 rw-p 00000000 fe:00 328747      /jdk/lib/server/libjvm.so",
            "01000000-01200000 rw-p 00000000 00:00 0           [stack]",
            "01201000-015ff000 rw-p 00000000 00:00 0 ");

    assertThat(JvmHugePages.listHugePageAddresses(lines))
        .containsExactly(0x200000L, 0x400000L, 0x800000L);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void keepsContentsAndMakesNoFurtherPageResident() throws IOException {
    long pageBytes = NativeMemory.HUGE_PAGE_BYTES;
    MemorySegment memory = NativeMemory.allocatePages(256 * pageBytes);
    memory.asSlice(0, pageBytes).fill((byte) 7);
    for (long offset = pageBytes; offset < memory.byteSize(); offset += pageBytes) {
      memory.set(ValueLayout.JAVA_BYTE, offset, (byte) 7);
    }
    long residentBytes = readResidentBytes();

    JvmHugePages.collapseResidentPages();

    assertThat(readResidentBytes() - residentBytes).isLessThan(memory.byteSize() / 2);
    assertThat(memory.get(ValueLayout.JAVA_BYTE, pageBytes - 1)).isEqualTo((byte) 7);
    NativeMemory.discardPages(memory);
  }

  private static long readResidentBytes() throws IOException {
    return 4096 * Long.parseLong(Files.readString(Path.of("/proc/self/statm")).split(" ", -1)[1]);
  }
}

package com.bilwater.winnow.systemtest.faults;

import com.bilwater.winnow.server.node.ProcessInfo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/** Builds the resource {@code disk_faults.c}, which makes a node's disk fail, hang or slow down. */
final class DiskFaultLibrary {
  static final int FAULT_FILE_BYTES = 5 * Long.BYTES;

  private static final Path COMPILER = Path.of("/usr/bin/cc");

  /** The ordinal is the first byte of a node's fault file. */
  enum Mode {
    HEALTHY,
    UNREADABLE,
    HUNG,
    SLOW,
    DEAD,
    INTERMITTENT
  }

  /** The calls in a node that the library has failed, and the successful ones with direct I/O. */
  record CallCounts(
      long failedCount, long failedBlockCount, long directReadCount, long directWriteCount) {
    static CallCounts readCounts(Path faultFile) throws IOException {
      LongBuffer counts =
          ByteBuffer.wrap(Files.readAllBytes(faultFile))
              .order(ByteOrder.nativeOrder())
              .asLongBuffer();
      return new CallCounts(counts.get(1), counts.get(2), counts.get(3), counts.get(4));
    }
  }

  private DiskFaultLibrary() {}

  static boolean isAvailable() {
    return Files.isExecutable(COMPILER);
  }

  /** Returns the path of the library, which is written to {@code directory}. */
  static Path compileLibrary(Path directory, Shell shell) throws IOException {
    Path source = directory.resolve("disk_faults.c").toAbsolutePath();
    Path library = source.resolveSibling("disk_faults.so");
    Files.write(source, ProcessInfo.readResource("/disk_faults.c"));
    shell.runCommand("%s -O2 -shared -fPIC -o '%s' '%s' -ldl".formatted(COMPILER, library, source));
    return library;
  }
}

package com.bilwater.winnow.bench.faults;

import com.bilwater.winnow.server.node.ProcessInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Builds the resource {@code disk_faults.c}, which makes a node's disk fail, hang or slow down. */
final class DiskFaultLibrary {
  private static final Path COMPILER = Path.of("/usr/bin/cc");

  /** The ordinal is the content of a node's fault file. */
  enum Mode {
    HEALTHY,
    UNREADABLE,
    HUNG,
    SLOW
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

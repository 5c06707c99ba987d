package com.bilwater.winnow.core.io;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;

/** File access that bypasses the page cache. */
public final class DirectIo {
  private DirectIo() {}

  /**
   * Opens a channel whose buffer addresses, sizes and offsets must be multiples of the block size.
   *
   * @throws IOException also if the runtime or the file system has no direct I/O
   */
  public static FileChannel openFile(Path file, Set<? extends OpenOption> options)
      throws IOException {
    try {
      Set<OpenOption> directOptions = new HashSet<>(options);
      // A direct reference gives a compiler warning that cannot be suppressed.
      directOptions.add(
          (OpenOption)
              Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null));
      return FileChannel.open(file, directOptions);
    } catch (UnsupportedOperationException | ReflectiveOperationException e) {
      throw new IOException("Cannot open " + file + " for direct I/O: " + e, e);
    }
  }
}

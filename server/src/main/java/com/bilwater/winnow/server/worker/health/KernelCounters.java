package com.bilwater.winnow.server.worker.health;

import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Totals of the machine that Linux keeps. They are 0 on a system that does not report them. */
final class KernelCounters {
  private static final int SECTOR_BYTES = 512;

  /** A total, and the part of it that is of interest. */
  record Ratio(long part, long total) {
    /** Returns the share since {@code earlier}, or 0 if the total is unchanged. */
    double getShareSince(Ratio earlier) {
      long addedTotal = total - earlier.total;
      return addedTotal <= 0 ? 0 : (double) (part - earlier.part) / (double) addedTotal;
    }
  }

  private KernelCounters() {}

  /** Returns the clock ticks in which the cores were in use, of all ticks. */
  static Ratio readBusyTicks() {
    List<String[]> rows = readRows("/proc/stat", "cpu ", 1);
    if (rows.isEmpty()) {
      return new Ratio(0, 0);
    }
    // The columns are user, nice, system, idle, iowait, irq, softirq and steal.
    long[] ticks = Arrays.stream(rows.getFirst(), 1, 9).mapToLong(Long::parseLong).toArray();
    long total = Arrays.stream(ticks).sum();
    return new Ratio(total - ticks[3] - ticks[4], total);
  }

  /** Returns the bytes that each block device has read and written. */
  static Map<String, Long> readDiskBytes() {
    Map<String, Long> bytesByDevice = new HashMap<>();
    for (String[] row : readRows("/proc/diskstats", "", Integer.MAX_VALUE)) {
      if (row.length > 9) {
        bytesByDevice.put(row[2], SECTOR_BYTES * (Long.parseLong(row[5]) + Long.parseLong(row[9])));
      }
    }
    return bytesByDevice;
  }

  private static List<String[]> readRows(String path, String prefix, int maxCount) {
    if (!NodeRuntime.getCurrent().hasNativeAccess()) {
      return List.of();
    }
    try (Stream<String> lines = Files.lines(Path.of(path), StandardCharsets.ISO_8859_1)) {
      return lines
          .filter(line -> line.startsWith(prefix))
          .limit(maxCount)
          .map(
              line ->
                  Arrays.stream(line.split(" "))
                      .filter(field -> !field.isEmpty())
                      .toArray(String[]::new))
          .toList();
    } catch (IOException | UncheckedIOException e) {
      return List.of();
    }
  }
}

package com.bilwater.winnow.server.worker.health;

import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringTokenizer;

/** Totals of the machine that Linux keeps. They are 0 on a system that does not report them. */
final class KernelCounters {
  private static final int SECTOR_BYTES = 512;
  private static final int MAX_CPU_LINE_BYTES = 256;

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
    List<String[]> rows = readRows("/proc/stat", MAX_CPU_LINE_BYTES, 1);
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
    for (String[] row : readRows("/proc/diskstats", Integer.MAX_VALUE, Integer.MAX_VALUE)) {
      if (row.length > 9) {
        bytesByDevice.put(row[2], SECTOR_BYTES * (Long.parseLong(row[5]) + Long.parseLong(row[9])));
      }
    }
    return bytesByDevice;
  }

  private static List<String[]> readRows(String path, int maxBytes, int maxCount) {
    if (!NodeRuntime.getCurrent().hasNativeAccess()) {
      return List.of();
    }
    // This runs every second and is rarely compiled, so it uses little library code.
    try (InputStream input = new FileInputStream(path)) {
      var lines =
          new StringTokenizer(
              new String(input.readNBytes(maxBytes), StandardCharsets.ISO_8859_1), "\n");
      List<String[]> rows = new ArrayList<>();
      while (rows.size() < maxCount && lines.hasMoreTokens()) {
        rows.add(splitFields(lines.nextToken()));
      }
      return rows;
    } catch (IOException e) {
      return List.of();
    }
  }

  private static String[] splitFields(String line) {
    var tokens = new StringTokenizer(line, " ");
    String[] fields = new String[tokens.countTokens()];
    Arrays.setAll(fields, _ -> tokens.nextToken());
    return fields;
  }
}

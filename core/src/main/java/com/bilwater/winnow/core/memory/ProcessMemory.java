package com.bilwater.winnow.core.memory;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;

/** The kernel's account of this process's memory. */
public final class ProcessMemory {
  private static final String PEAK_FIELD = "VmHWM:";

  private ProcessMemory() {}

  /** Returns {@code VmHWM} in bytes, or 0 on a system that does not report it. */
  public static long readPeakResidentBytes() {
    if (!NodeRuntime.getCurrent().hasNativeAccess()) {
      return 0;
    }
    try (InputStream input = new FileInputStream("/proc/self/status")) {
      String status = new String(input.readAllBytes(), ISO_8859_1);
      int start = status.indexOf(PEAK_FIELD);
      if (start < 0) {
        return 0;
      }
      String kibibytes = status.substring(start + PEAK_FIELD.length(), status.indexOf("kB", start));
      return Long.parseLong(kibibytes.strip()) * 1024;
    } catch (IOException e) {
      return 0;
    }
  }
}

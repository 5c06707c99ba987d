package com.bilwater.winnow.simulation;

import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.junit.platform.launcher.LauncherSession;
import org.junit.platform.launcher.LauncherSessionListener;

/**
 * Starts each line that a simulated node logs with the wall time of its machine, and keeps the
 * errors.
 */
public final class VirtualTimeLog implements LauncherSessionListener {
  private static final List<String> ERRORS = new ArrayList<>();

  /** Returns the lines of level {@code ERROR} since the last call. */
  public static List<String> takeErrors() {
    List<String> errors = List.copyOf(ERRORS);
    ERRORS.clear();
    return errors;
  }

  @Override
  public void launcherSessionOpened(LauncherSession session) {
    System.setErr(
        new PrintStream(System.err, true, StandardCharsets.UTF_8) {
          @Override
          public void println(String line) {
            if (line.contains("] ERROR ")) {
              ERRORS.add(line);
            }
            Instant time = Instant.ofEpochMilli(NodeRuntime.getCurrent().getWallTimeMillis());
            super.println(LocalTime.ofInstant(time, ZoneOffset.UTC) + " " + line);
          }
        });
  }
}

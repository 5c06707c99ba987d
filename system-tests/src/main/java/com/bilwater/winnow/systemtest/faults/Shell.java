package com.bilwater.winnow.systemtest.faults;

import java.io.IOException;

/** A long-lived shell, so that a signal is sent without the latency of starting a process. */
final class Shell implements AutoCloseable {
  private final Process process;

  Shell() throws IOException {
    process = new ProcessBuilder("bash").redirectErrorStream(true).start();
  }

  /** Runs {@code command}, and throws with its output unless its exit status is 0. */
  synchronized void runCommand(String command) throws IOException {
    process.outputWriter().append(command).append("\necho \"exit $?\"\n").flush();
    StringBuilder output = new StringBuilder();
    String line;
    while ((line = process.inputReader().readLine()) != null && !line.startsWith("exit ")) {
      output.append(line).append('\n');
    }
    if (!"exit 0".equals(line)) {
      throw new IOException("'%s' failed with %s: %s".formatted(command, line, output));
    }
  }

  @Override
  public void close() {
    process.destroy();
  }
}

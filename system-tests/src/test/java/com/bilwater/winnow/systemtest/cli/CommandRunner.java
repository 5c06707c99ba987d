package com.bilwater.winnow.systemtest.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.api.ApiJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** Runs programs as separate processes in one working directory, which is also their TMPDIR. */
record CommandRunner(Path directory) {
  static final Path REPOSITORY = Path.of("").toAbsolutePath().getParent();
  static final Path EXAMPLES = REPOSITORY.resolve("examples");
  static final Path WINNOW = REPOSITORY.resolve("bin/winnow");
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /** A started process and the files that receive its output. */
  record Execution(Process process, Path stdoutFile, Path stderrFile) {
    Execution expectExit(int expectedStatus) throws Exception {
      if (!process.waitFor(TIMEOUT)) {
        process.destroyForcibly().waitFor();
      }
      assertThat(process.exitValue())
          .as("%s%n%s", readStdout(), readStderr())
          .isEqualTo(expectedStatus);
      return this;
    }

    String readStdout() throws IOException {
      return Files.readString(stdoutFile);
    }

    String readStderr() throws IOException {
      return Files.readString(stderrFile);
    }

    /** Parses standard output, which must be exactly one JSON document. */
    <T> T readJson(Class<T> type) throws IOException {
      return ApiJson.GSON.fromJson(readStdout(), type);
    }
  }

  /** Returns a runner whose directory has a copy of the repository's examples. */
  static CommandRunner create(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(EXAMPLES)) {
      for (Path path : paths.toList()) {
        Files.copy(path, directory.resolve(REPOSITORY.relativize(path)));
      }
    }
    return new CommandRunner(directory);
  }

  Execution runWinnow(int expectedStatus, String arguments) throws Exception {
    return startProgram(WINNOW, arguments, Map.of()).expectExit(expectedStatus);
  }

  /** Starts {@code program} with space-separated {@code arguments}. */
  Execution startProgram(Path program, String arguments, Map<String, String> environment)
      throws IOException {
    Path stdoutFile = Files.createTempFile(directory, "stdout", ".log");
    Path stderrFile = Files.createTempFile(directory, "stderr", ".log");
    ProcessBuilder builder =
        new ProcessBuilder(program.toString())
            .directory(directory.toFile())
            .redirectOutput(stdoutFile.toFile())
            .redirectError(stderrFile.toFile());
    builder.command().addAll(List.of(arguments.split(" ")));
    builder.environment().keySet().removeIf(name -> name.startsWith("WINNOW_"));
    builder.environment().put("TMPDIR", directory.toString());
    builder.environment().put("XDG_CACHE_HOME", directory.resolve("cache").toString());
    builder.environment().putAll(environment);
    return new Execution(builder.start(), stdoutFile, stderrFile);
  }

  void sendSignal(String signal, long pid) throws Exception {
    assertThat(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid).start().waitFor())
        .isZero();
  }

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    Instant deadline = Instant.now().plus(TIMEOUT);
    while (!condition.call()) {
      assertThat(Instant.now()).isBefore(deadline);
      Thread.sleep(20);
    }
  }
}

package com.bilwater.winnow.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.node.WorkThreadName;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class CrashRecordTest {
  private static final long JOB_ID = 1L << 50;

  @TempDir Path directory;

  /** Finishes one task, and ends during another. */
  static final class Crasher {
    public static void main(String[] arguments) {
      new Thread(
              () -> {
                new WorkThreadName(1, "finished").close();
                try (var _ = new WorkThreadName(JOB_ID, "loading task=7")) {
                  Runtime.getRuntime().halt(new byte[Integer.parseInt(arguments[0])].length);
                }
              })
          .start();
    }
  }

  /** Returns what two successive processes report after one that has allocated that much. */
  private List<Message> runAndReport(int byteCount, int expectedStatus) throws Exception {
    Path dataDirectory = Files.createDirectory(directory.resolve("a 'b\"; %p $c"));
    Process process =
        new ProcessBuilder(
                "env",
                CrashRecord.getEnvironmentEntry(dataDirectory),
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx16m",
                "-XX:+ExitOnOutOfMemoryError",
                CrashRecord.JVM_OPTION,
                "-cp",
                System.getProperty("java.class.path"),
                Crasher.class.getName(),
                Integer.toString(byteCount))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectErrorStream(true)
            .start();
    assertThat(process.waitFor()).isEqualTo(expectedStatus);
    List<Message> reports = new ArrayList<>();
    for (long incarnation = 1; incarnation <= 2; incarnation++) {
      CrashRecord.reportCrash(
          dataDirectory,
          incarnation,
          report -> {
            reports.add(report);
            return new Message.Ack();
          });
    }
    return reports;
  }

  @Test
  void reportsTheRunningWorkOnceAfterAnOutOfMemoryError() throws Exception {
    assertThat(runAndReport(64 << 20, 3))
        .singleElement()
        .isInstanceOfSatisfying(
            CatalogMessage.ReportCrash.class,
            report ->
                assertThat(report.work())
                    .extracting(CatalogMessage.JobWork::jobId)
                    .containsExactly(JOB_ID));
  }

  @Test
  void reportsNothingAfterAnotherExit() throws Exception {
    assertThat(runAndReport(9, 9)).isEmpty();
  }
}

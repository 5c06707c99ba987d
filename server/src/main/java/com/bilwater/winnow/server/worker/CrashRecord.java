package com.bilwater.winnow.server.worker;

import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.node.WorkThreadName;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The work that a worker was running when it ran out of heap. No Java code runs then, so the JVM's
 * hook saves the {@link WorkThreadName}s, and the next process reports them. A process that is
 * stopped or killed leaves no record.
 */
public final class CrashRecord {
  /** The JVM option that writes the record. It requires {@link #getEnvironmentEntry}. */
  public static final String JVM_OPTION =
      "-XX:OnOutOfMemoryError=cat /proc/%p/task/*/comm >\"$WINNOW_CRASH_RECORD\"";

  private static final Logger LOG = LoggerFactory.getLogger(CrashRecord.class);
  private static final String FILE_NAME = "crash-record";
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final int MAX_ATTEMPT_COUNT = 60;

  private CrashRecord() {}

  /** Returns the {@code NAME=VALUE} that gives the hook its file without quoting the path. */
  public static String getEnvironmentEntry(Path dataDirectory) {
    return "WINNOW_CRASH_RECORD=" + dataDirectory.toAbsolutePath().resolve(FILE_NAME);
  }

  /** Deletes the record of the previous process, if there is one, and sends it to the leader. */
  static void reportCrash(Path dataDirectory, long incarnation, UnaryOperator<Message> callLeader) {
    Path file = dataDirectory.resolve(FILE_NAME);
    try {
      // A name is cut at 15 bytes, possibly inside a character.
      List<CatalogMessage.JobWork> work =
          Files.readAllLines(file, StandardCharsets.ISO_8859_1).stream()
              .flatMap(name -> WorkThreadName.parseName(name).stream())
              .distinct()
              .toList();
      Files.delete(file);
      LOG.warn(
          "The previous process ran out of memory while it worked for the jobs {}",
          work.stream().map(CatalogMessage.JobWork::jobId).distinct().toList());
      var report = new CatalogMessage.ReportCrash(incarnation, work);
      for (int attempt = 1;
          !(callLeader.apply(report) instanceof Message.Ack) && attempt < MAX_ATTEMPT_COUNT;
          attempt++) {
        NodeRuntime.getCurrent().sleep(RETRY_DELAY);
      }
    } catch (NoSuchFileException _) {
      LOG.debug("The previous process left no crash record");
    } catch (IOException exception) {
      LOG.warn("Cannot read or delete {}: {}", file, exception.toString());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}

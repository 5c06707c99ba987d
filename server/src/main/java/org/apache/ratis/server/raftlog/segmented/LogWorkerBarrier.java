package org.apache.ratis.server.raftlog.segmented;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Waits for the thread that writes Ratis's log. It is in this package because that thread's tasks
 * are package-private; check it when upgrading Ratis.
 */
public final class LogWorkerBarrier {
  private LogWorkerBarrier() {}

  /** Returns when every file operation that {@code log} has queued so far is done. */
  public static void waitForQueuedTasks(RaftLog log, Duration timeout) throws IOException {
    var barrier =
        new SegmentedRaftLog.Task() {
          @Override
          void execute() {}

          @Override
          long getEndIndex() {
            return RaftLog.INVALID_LOG_INDEX;
          }
        };
    try {
      var workerField = SegmentedRaftLog.class.getDeclaredField("fileLogWorker");
      workerField.setAccessible(true);
      var addTask =
          SegmentedRaftLogWorker.class.getDeclaredMethod("addIOTask", SegmentedRaftLog.Task.class);
      addTask.setAccessible(true);
      addTask.invoke(workerField.get(log), barrier);
      barrier.getFuture().get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for the log thread");
    } catch (ReflectiveOperationException | ExecutionException | TimeoutException exception) {
      throw new IOException("The log thread has not finished its queued tasks", exception);
    }
  }
}

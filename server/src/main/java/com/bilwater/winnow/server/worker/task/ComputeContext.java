package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.storage.read.ReadSession;
import com.bilwater.winnow.server.storage.write.TaskOutputWriter;
import java.util.List;
import java.util.function.IntConsumer;

/** Gives an algorithm's task its memory, its stored inputs and its output streams. */
record ComputeContext(
    AttemptContext attempt,
    TaskWork.Compute work,
    TaskMemory memory,
    ReadSession session,
    TaskOutputWriter output,
    ParallelLoops loops,
    List<Run> inputRuns,
    List<Run> broadcastRuns)
    implements TaskContext {

  @Override
  public TaskMemory getMemory() {
    return memory;
  }

  @Override
  public TaskContext withMemory(TaskMemory otherMemory) {
    return new ComputeContext(
        attempt, work, otherMemory, session, output, loops, inputRuns, broadcastRuns);
  }

  @Override
  public List<Run> getInputs() {
    return inputRuns;
  }

  @Override
  public RecordReader openInputs(
      int fromIndex, int toIndex, int bufferBytes, long maxBufferedRecords) {
    // The readers of all threads share the session's prefetch limit.
    synchronized (session) {
      return session.openRuns(
          work.inputs().subList(fromIndex, toIndex),
          memory.allocateBytes("input buffer", bufferBytes),
          maxBufferedRecords);
    }
  }

  @Override
  public List<Run> getBroadcast() {
    return broadcastRuns;
  }

  @Override
  public RecordReader openBroadcast(int fromIndex, int toIndex, int bufferBytes) {
    return session.openBroadcast(
        attempt.getLease(),
        work.broadcast().subList(fromIndex, toIndex),
        work.broadcastRelays(),
        memory.allocateBytes("broadcast buffer", bufferBytes));
  }

  @Override
  public RecordWriter startRun(OutputKind kind, int partition) {
    return output.startRun(kind, partition);
  }

  @Override
  public int getThreadCount() {
    return loops.getThreadCount(attempt.getAttempt().maxThreadCount());
  }

  @Override
  public void runInParallel(int count, IntConsumer body) {
    loops.runLoop(count, getThreadCount(), body);
  }

  @Override
  public void checkCancellation() {
    attempt.checkCancellation();
  }
}

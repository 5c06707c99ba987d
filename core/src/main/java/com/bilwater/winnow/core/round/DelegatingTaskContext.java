package com.bilwater.winnow.core.round;

import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.RecordWriter;
import java.util.List;
import java.util.function.IntConsumer;

/** Passes every call to another context, unless a subclass overrides it. */
public abstract class DelegatingTaskContext implements TaskContext {
  private final TaskContext delegate;

  protected DelegatingTaskContext(TaskContext delegate) {
    this.delegate = delegate;
  }

  protected final TaskContext getDelegate() {
    return delegate;
  }

  @Override
  public TaskMemory getMemory() {
    return delegate.getMemory();
  }

  @Override
  public List<Run> getInputs() {
    return delegate.getInputs();
  }

  @Override
  public RecordReader openInputs(
      int fromIndex, int toIndex, int bufferBytes, long maxBufferedRecords) {
    return delegate.openInputs(fromIndex, toIndex, bufferBytes, maxBufferedRecords);
  }

  @Override
  public List<Run> getBroadcast() {
    return delegate.getBroadcast();
  }

  @Override
  public RecordReader openBroadcast(int fromIndex, int toIndex, int bufferBytes) {
    return delegate.openBroadcast(fromIndex, toIndex, bufferBytes);
  }

  @Override
  public RecordWriter startRun(OutputKind kind, int partition) {
    return delegate.startRun(kind, partition);
  }

  @Override
  public int getThreadCount() {
    return delegate.getThreadCount();
  }

  @Override
  public void runInParallel(int count, IntConsumer body) {
    delegate.runInParallel(count, body);
  }

  @Override
  public void checkCancellation() {
    delegate.checkCancellation();
  }
}

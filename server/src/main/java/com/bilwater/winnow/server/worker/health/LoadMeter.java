package com.bilwater.winnow.server.worker.health;

import com.bilwater.winnow.protocol.message.HealthReport;
import com.bilwater.winnow.runtime.NodeCounter;
import java.util.ArrayDeque;
import java.util.Deque;

/** Measures the recent load of the worker and of its machine. One thread uses it. */
final class LoadMeter {
  private static final long SAMPLE_INTERVAL_MILLIS = 500;
  private static final int SAMPLES_PER_WINDOW = 3;
  private static final long BUSY_AFTER_TASK_MILLIS = 3_000;
  private static final double BUSY_CPU_SHARE = 0.6;

  private record Sample(
      long timeMillis, long sentBytes, long receivedBytes, KernelCounters.Ratio busyTicks) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private HealthReport.Load load = HealthReport.EMPTY.load();
  private long taskMillis = Long.MIN_VALUE / 2;

  HealthReport.Load measureLoad(long nowMillis, boolean runningTasks) {
    taskMillis = runningTasks ? nowMillis : taskMillis;
    if (samples.isEmpty() || nowMillis - samples.getLast().timeMillis() >= SAMPLE_INTERVAL_MILLIS) {
      addSample(nowMillis);
    }
    return new HealthReport.Load(
        load.cpuBusy() || nowMillis - taskMillis <= BUSY_AFTER_TASK_MILLIS,
        load.sentBytesPerSecond(),
        load.receivedBytesPerSecond());
  }

  private void addSample(long nowMillis) {
    Sample sample =
        new Sample(
            nowMillis,
            NodeCounter.TRANSPORT_SENT_BYTES.getTotal(),
            NodeCounter.TRANSPORT_RECEIVED_BYTES.getTotal(),
            KernelCounters.readBusyTicks());
    if (!samples.isEmpty()) {
      Sample first = samples.getFirst();
      long millis = nowMillis - first.timeMillis();
      load =
          new HealthReport.Load(
              sample.busyTicks().getShareSince(samples.getLast().busyTicks()) > BUSY_CPU_SHARE,
              (sample.sentBytes() - first.sentBytes()) * 1_000 / millis,
              (sample.receivedBytes() - first.receivedBytes()) * 1_000 / millis);
    }
    samples.add(sample);
    if (samples.size() > SAMPLES_PER_WINDOW) {
      samples.removeFirst();
    }
  }
}

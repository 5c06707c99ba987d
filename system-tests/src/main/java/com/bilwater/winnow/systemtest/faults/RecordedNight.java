package com.bilwater.winnow.systemtest.faults;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.BatchRun;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Concurrent jobs with one history, and readers that probe them until the night is closed. */
final class RecordedNight implements AutoCloseable {
  private static final int READER_COUNT = 4;
  private static final long PROBE_INTERVAL_MILLIS = 100;

  private final History history = new History();
  private final WinnowClient client;
  private final RawClient rawClient;
  private final List<RecordedJob> jobs = new CopyOnWriteArrayList<>();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Future<?>> readers = new ArrayList<>();

  RecordedNight(ClusterAccess access) throws IOException {
    client = access.createClient(Polling.TIMEOUT);
    rawClient = new RawClient(access);
    for (int index = 0; index < READER_COUNT; index++) {
      Random random = new Random(index);
      readers.add(executor.submit(() -> probeJobs(random)));
    }
  }

  private void probeJobs(Random random) {
    try {
      while (!executor.isShutdown()) {
        Thread.sleep(PROBE_INTERVAL_MILLIS);
        if (!jobs.isEmpty()) {
          FaultSchedule.drawElement(random, jobs).probeJob();
        }
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  History getHistory() {
    return history;
  }

  /** Returns the client of a job that is not submitted yet. */
  RecordedJob addJob(JobSpec spec) {
    RecordedJob job = new RecordedJob(client, rawClient, history, spec);
    jobs.add(job);
    return job;
  }

  /** Submits {@code batchJobs} with one request, and returns their terminal statuses. */
  List<Future<JobStatus>> submitBatch(List<RecordedJob> batchJobs, boolean forceUpload)
      throws InterruptedException {
    List<JobSpec> specs = batchJobs.stream().map(RecordedJob::getSpec).toList();
    Map<String, Consumer<JobStatus>> listenersByName =
        batchJobs.stream()
            .collect(
                Collectors.toMap(job -> job.getSpec().name(), RecordedJob::createBatchListener));
    return client.submitBatch(
        BatchRun.create(UUID.randomUUID().toString(), specs.stream().map(JobSpec::name).toList()),
        specs,
        forceUpload,
        (spec, status) -> requireNonNull(listenersByName.get(spec.name())).accept(status));
  }

  /** Runs {@code clients} concurrently, and returns a violation for each one that fails. */
  List<String> runClients(List<Callable<JobStatus>> clients, Duration timeout)
      throws InterruptedException {
    return executor.invokeAll(clients, timeout.toMillis(), TimeUnit.MILLISECONDS).stream()
        .filter(future -> future.state() != Future.State.SUCCESS)
        .map(
            future ->
                future.isCancelled()
                    ? "liveness: a client did not finish in " + timeout
                    : "liveness: a client failed with " + future.exceptionNow())
        .toList();
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
    for (Future<?> reader : readers) {
      if (reader.state() == Future.State.FAILED) {
        throw new IllegalStateException("A reader failed", reader.exceptionNow());
      }
    }
  }
}

package com.bilwater.winnow.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.runtime.NodeCounter;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.simulation.SimulatedNode;
import com.bilwater.winnow.simulation.Simulation;
import com.bilwater.winnow.simulation.disk.SimulatedDisk;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Kills the driver's host after one event of a real job on real workers. {@code
 * -Dsimulation.eventStride=1} tries every event.
 */
class DriverKillSimulationTest {
  private static final int WORKER_COUNT = 6;
  private static final int ROWS_PER_PART = 1_000;
  private static final int VERTEX_COUNT = 1_000;
  private static final int SAMPLED_EVENT_COUNT = 8;
  private static final double MAX_REPEATED_SHARE = 0.05;

  private static final Duration RESTART_DELAY = Duration.ofSeconds(20);
  private static final List<byte[]> PARTS =
      IntStream.range(0, WORKER_COUNT).mapToObj(DriverKillSimulationTest::generatePart).toList();

  /** One job, with a kill after {@code killEventIndex} events if it lasts that long. */
  private static final class Trial {
    final JobSpec spec;
    final Duration syncLatency;
    final Duration taskDuration;
    final long killEventIndex;
    final List<String> finishedTasks = new ArrayList<>();
    final List<SimulatedNode<?>> finishingWorkers = new ArrayList<>();
    final Set<String> savedTasks = new HashSet<>();
    final Set<String> repeatedTasks = new HashSet<>();
    List<SimulatedNode<?>> workers = List.of();
    @Nullable SimulatedNode<?> killedWorker;
    JobStatus status;
    long eventCount;
    long survivorLoadCount;

    Trial(JobSpec spec, Duration syncLatency, Duration taskDuration, long killEventIndex) {
      this.taskDuration = taskDuration;
      this.spec = spec;
      this.syncLatency = syncLatency;
      this.killEventIndex = killEventIndex;
    }

    void runJob(Simulation simulation) throws Exception {
      SimulatedCluster cluster = new SimulatedCluster(simulation, WORKER_COUNT, Map.of());
      workers = cluster.getNodes().subList(1, WORKER_COUNT + 1);
      for (int index = 0; index < WORKER_COUNT; index++) {
        prepareWorker(index);
      }
      long firstEventIndex = simulation.getEventCount();
      simulation.runAfterEvents(killEventIndex, () -> killDriverHost(simulation, cluster));
      status = cluster.runJob("job", spec);
      eventCount = simulation.getEventCount() - firstEventIndex;
      simulation.runAfterEvents(Long.MAX_VALUE, () -> {});
      for (SimulatedNode<?> worker : workers) {
        if (!worker.equals(killedWorker)) {
          survivorLoadCount +=
              callWorker(worker, NodeCounter.STARTED_ATTEMPTS::getCountsByLabel)
                  .getOrDefault("LoadInput", 0L);
        }
      }
    }

    /** Gives the worker two parts, each of which one other worker has too. */
    private void prepareWorker(int index) throws Exception {
      SimulatedNode<?> worker = workers.get(index);
      SimulatedDisk disk = worker.getMachine().getDisk();
      for (int part : List.of(index, (index + 1) % WORKER_COUNT)) {
        disk.installFile("/input/part-" + part + ".csv", PARTS.get(part), Instant.EPOCH);
      }
      disk.setSpeed(new SimulatedDisk.Speed(Duration.ofNanos(20_000), syncLatency, 500_000_000));
      callWorker(
          worker,
          () -> {
            ObservedAlgorithm.setObserver((_, task) -> runTask(worker, task));
            return true;
          });
    }

    private byte[] runTask(SimulatedNode<?> worker, Supplier<byte[]> task) {
      String name = Thread.currentThread().getName();
      if (savedTasks.contains(name)) {
        repeatedTasks.add(name);
      }
      byte[] summary = task.get();
      finishedTasks.add(name);
      finishingWorkers.add(worker);
      // The task has read its input, and its last block is still open.
      NodeRuntime.getCurrent().parkNanos(taskDuration.toNanos());
      return summary;
    }

    private void killDriverHost(Simulation simulation, SimulatedCluster cluster) {
      SimulatedNode<?> host = cluster.findDriverHost("job");
      if (host == null) {
        return;
      }
      killedWorker = host;
      host.getProcess().kill();
      IntStream.range(0, finishedTasks.size())
          .filter(index -> !finishingWorkers.get(index).equals(host))
          .forEach(index -> savedTasks.add(finishedTasks.get(index)));
      // Until a listing is logged, only the worker itself can prove which parts it has.
      simulation
          .addMachine("operator")
          .startProcess()
          .startAction(
              () -> {
                NodeRuntime.getCurrent().sleep(RESTART_DELAY);
                host.startProcess();
              });
    }
  }

  /**
   * A slow fsync delays the acceptance, so that the rounds run ahead of it. A long task outlasts
   * the change of driver.
   */
  @ParameterizedTest
  @CsvSource({"repartition, 2, 2000", "repartition, 400, 100", "matching, 200, 100"})
  void successorRepeatsUnderFivePercent(String type, int syncMillis, int taskMillis) {
    JobSpec spec = JobSpec.builder(type, "worker:///input").build();
    Duration syncLatency = Duration.ofMillis(syncMillis);
    Duration taskDuration = Duration.ofMillis(taskMillis);
    Trial healthy = new Trial(spec, syncLatency, taskDuration, Long.MAX_VALUE);
    Simulation.runSeed(syncMillis, healthy::runJob);
    long stride = Long.getLong("simulation.eventStride", healthy.eventCount / SAMPLED_EVENT_COUNT);
    int killCount = 0;
    int savedCount = 0;
    int repeatedCount = 0;
    for (long eventIndex = stride / 2; eventIndex < healthy.eventCount; eventIndex += stride) {
      Trial trial = new Trial(spec, syncLatency, taskDuration, eventIndex);
      Simulation.runSeed(syncMillis, trial::runJob);
      String description = "A kill after event " + eventIndex;
      assertThat(trial.status.state()).as(description).isEqualTo(JobState.SUCCEEDED);
      assertThat(trial.status.result().digest())
          .as(description)
          .isEqualTo(healthy.status.result().digest());
      assertThat(trial.repeatedTasks)
          .as(description)
          .hasSizeLessThanOrEqualTo((int) (MAX_REPEATED_SHARE * trial.savedTasks.size()));
      assertThat(trial.survivorLoadCount).as(description).isLessThanOrEqualTo(WORKER_COUNT);
      killCount += trial.killedWorker == null ? 0 : 1;
      savedCount += trial.savedTasks.size();
      repeatedCount += trial.repeatedTasks.size();
    }
    System.out.printf(
        "%s, fsync of %d ms: %d kills within %d events repeat %d of %d finished tasks%n",
        type, syncMillis, killCount, healthy.eventCount, repeatedCount, savedCount);
    assertThat(savedCount).isPositive();
  }

  private static <T> T callWorker(SimulatedNode<?> worker, Callable<T> action) throws Exception {
    return worker.getProcess().submitTask(action).get();
  }

  private static byte[] generatePart(int index) {
    SplittableRandom random = new SplittableRandom(index);
    StringBuilder text = new StringBuilder("source,target,weight\n");
    for (int row = 0; row < ROWS_PER_PART; row++) {
      int source = random.nextInt(VERTEX_COUNT);
      int target = (source + random.nextInt(1, VERTEX_COUNT)) % VERTEX_COUNT;
      text.append("%d,%d,%d\n".formatted(source, target, random.nextInt(1, 1_000)));
    }
    return text.toString().getBytes(StandardCharsets.UTF_8);
  }
}

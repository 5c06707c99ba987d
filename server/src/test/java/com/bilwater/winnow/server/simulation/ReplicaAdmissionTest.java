package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.api.JobState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Admission counts the space of a second zone and of a third input replica. */
class ReplicaAdmissionTest extends ZoneScenario {
  private static final JobShape SMALL_RESULT = new JobShape(1, 8, 2, 1, false, 8);
  private static final long DISK_BYTES = 256 << 20;

  /** The rows that take 40% of one disk. */
  private static final long ROW_COUNT = DISK_BYTES / 8 * 2 / 5;

  private void submitUpload(double fraction) {
    var input = new SimulatedInput(cluster, SimulatedInput.Location.CLIENT, 150_000, 1, 8);
    job = cluster.submitJob(SMALL_RESULT, input, fraction, 0);
  }

  private void assertRefusedWithin(long millis, ErrorCode expectedCode, String expectedText) {
    job.allowedRefusals.add(expectedCode);
    loop.advanceTime(millis);
    assertThat(getEntry().getState()).isEqualTo(JobState.REFUSED);
    assertThat(getEntry().getReason().message()).contains(expectedText);
  }

  @Test
  void refusesAnInputThatExceedsTheSmallerZone() {
    startZones(9, index -> index / 8, DISK_BYTES);
    submitJob(SMALL_RESULT, 3 * ROW_COUNT, 1);

    assertRefusedWithin(30_000, ErrorCode.INSUFFICIENT_DISK, "outside zone zone-0");
  }

  @Test
  void refusesAResultThatExceedsWhatOtherResultsLeaveOfTheSmallerZone() {
    startZones(9, index -> index / 8, DISK_BYTES);
    JobShape shape = new JobShape(1, 8, 8, 400, false, 8);
    for (int count = 0; count < 2; count++) {
      submitJob(shape, ROW_COUNT / 4, 1);
      assertJobSucceeds();
    }
    submitJob(shape, ROW_COUNT / 4, 1);

    assertRefusedWithin(150_000, ErrorCode.INSUFFICIENT_DISK, "outside zone zone-0");
  }

  @Test
  void queuesJobsThatFitTheSmallerZoneOnlyInTurn() {
    startZones(17, index -> index / 16, DISK_BYTES);
    delayTasks(_ -> true, 100_000);
    List<SimulatedJob> jobs = new ArrayList<>();
    for (int count = 0; count < 3; count++) {
      submitJob(SMALL_RESULT, 3 * ROW_COUNT / 2, 1);
      jobs.add(job);
    }

    assertThat(loop.runUntil(cluster::isQuiescent, 1_200_000)).isTrue();
    assertThat(jobs).allMatch(queued -> queued.input.accepted);
  }

  @ParameterizedTest
  @ValueSource(longs = {DISK_BYTES * 8, DISK_BYTES << 12})
  void refusesAJobAfterOtherFilesHaveFilledTheDisks(long initialDiskBytes) {
    startCluster(4, 1, initialDiskBytes);
    resizeDisks(DISK_BYTES / 4);
    // The input fits, but its shuffle does not.
    submitJob(new JobShape(2, 8, 8, 50, false, 8), ROW_COUNT * 9 / 10, 1);

    assertRefusedWithin(150_000, ErrorCode.INSUFFICIENT_DISK, "bytes of disk space");
  }

  @Test
  void acceptsAJobOnceSpaceHasBeenFreed() {
    startCluster(4, 1, DISK_BYTES);
    resizeDisks(DISK_BYTES / 16);
    List.copyOf(cluster.getWorkers()).forEach(worker -> cluster.restartInZone(worker, ""));
    loop.advanceTime(5000);
    resizeDisks(DISK_BYTES);
    submitJob(SMALL_RESULT, ROW_COUNT, 1);

    assertJobSucceeds();
  }

  private void resizeDisks(long diskBytes) {
    cluster.getWorkers().forEach(worker -> worker.disk.capacityBytes = diskBytes);
    loop.advanceTime(5000);
  }

  @Test
  void refusesThreeInputReplicasBesideASmallThirdDisk() {
    startCluster(3, 1, 16 * DISK_BYTES);
    SimulatedWorker worker = cluster.getWorker("worker-2");
    worker.killProcess();
    worker.disk.capacityBytes = DISK_BYTES;
    cluster.restartWorker(worker);
    loop.advanceTime(5000);
    submitJob(SMALL_RESULT, 3 * ROW_COUNT, 1);
    job.spec = job.spec.toBuilder().inputReplicas(3).build();

    assertRefusedWithin(30_000, ErrorCode.INSUFFICIENT_DISK, "on 3 machines each");
  }

  @Test
  void refusesAnUploadWhoseChunksLeaveNoRoomForThreeReplicas() {
    startCluster(6, 1, LARGE_DISK_BYTES);
    submitUpload(0.9);
    job.spec = job.spec.toBuilder().inputReplicas(3).build();

    assertRefusedWithin(30_000, ErrorCode.INPUT_FRACTION_EXCEEDED, "3 replicas of the input");
  }

  @Test
  void refusesAnUploadWhoseChunksLeaveNoRoomInTheSmallerZone() {
    startZones(10, index -> index / 8);
    submitUpload(0.85);

    assertRefusedWithin(30_000, ErrorCode.INPUT_FRACTION_EXCEEDED, "in two zones and its uploaded");
  }
}

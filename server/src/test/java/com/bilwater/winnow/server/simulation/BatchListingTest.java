package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.message.ListingMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.RelayMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Jobs with {@code worker://} parts share their listing messages. The invariant checker compares
 * each result with that of the complete input.
 */
class BatchListingTest extends ScriptedScenario {
  private static final int WORKER_COUNT = 100;
  private static final int JOB_COUNT = 8;
  private static final JobShape SHAPE = new JobShape(1, 4, 1, 20, false, 8);

  @BeforeEach
  void startWorkers() {
    startCluster(WORKER_COUNT, 1, LARGE_DISK_BYTES);
  }

  @Test
  void sendsEachWorkerAtMostTwoMessagesForTheWholeBatch() {
    submitBatch(20);

    assertJobsSucceed();
    assertThat(getMessages(ListingMessage.ListLocations.class))
        .hasSizeLessThanOrEqualTo(2 * WORKER_COUNT);
    assertThat(getMessages(ListingMessage.FetchListing.class)).isEmpty();
    assertThat(findWorkers(TaskWork.ListInput.class)).isEmpty();
  }

  /** Heartbeats ask about a job's end only for the workers on which its lease was used. */
  @Test
  void listingLeavesNothingToCollectOnUnusedWorkers() {
    SimulatedInput input = createInput(2);
    delayTasks(SyntheticTask::isReduceTask, 1000);
    job = cluster.submitJob(SHAPE, input, 1, 0);
    waitForAcceptance();

    assertThat(
            cluster.getWorkers().stream()
                .filter(worker -> !worker.fences.getActiveJobIds().isEmpty()))
        .hasSizeLessThan(WORKER_COUNT / 4);
    assertJobsSucceed();
  }

  @Test
  void listsWithoutAListerThatAcknowledgesButSendsNothing() {
    cluster.network.delayRule =
        (_, _, message) ->
            message instanceof RelayMessage.Scatter scatter
                    && Message.decodeMessage(scatter.envelopes().getFirst().payload())
                        instanceof ListingMessage.ListLocations request
                    && request.queries().size() > 1
                ? 60_000
                : 0;
    submitBatch(20);

    assertJobsSucceedWithin(10_000);
  }

  @Test
  void callsTheWorkersWhoseAnswersAreLost() {
    cluster.network.delayRule =
        (source, _, message) ->
            message instanceof RelayMessage.Distribute && source.endsWith("7") ? 60_000 : 0;
    submitBatch(200);

    assertJobsSucceedWithin(10_000);
    assertThat(getMessages(ListingMessage.FetchListing.class))
        .hasSizeBetween(JOB_COUNT * WORKER_COUNT / 20, JOB_COUNT * WORKER_COUNT / 5);
  }

  @Test
  void fetchesALargeListingDirectly() {
    SimulatedInput input = createInput(2000);
    input.setHolders(List.of("worker-5"));
    cluster.submitJob(SHAPE, input, 1, 0);

    assertJobsSucceed();
    assertThat(sentMessages)
        .filteredOn(sent -> sent.message() instanceof ListingMessage.FetchListing)
        .map(SentMessage::target)
        .containsOnly("worker-5");
  }

  @Test
  void hungMountDelaysOnlyItsOwnJob() {
    SimulatedInput hungInput = createInput(20);
    hungInput.hungAddresses.add("worker-5");
    SimulatedJob hungJob = cluster.submitJob(SHAPE, hungInput, 1, 0);
    submitBatch(20);

    loop.advanceTime(10_000);

    assertThat(cluster.catalog.getJobs().stream().filter(entry -> !entry.isFinished()))
        .map(JobEntry::id)
        .containsExactly(hungJob.id);
    assertThat(hungInput.accepted).isFalse();
    hungInput.hungAddresses.clear();
    assertJobsSucceed();
  }

  private void submitBatch(int partCount) {
    for (int index = 0; index < JOB_COUNT; index++) {
      cluster.submitJob(SHAPE, createInput(partCount), 1, 0);
    }
  }

  private SimulatedInput createInput(int partCount) {
    return new SimulatedInput(cluster, SimulatedInput.Location.WORKERS, 100_000, partCount);
  }

  private void assertJobsSucceedWithin(long timeoutMillis) {
    assertThat(loop.runUntil(cluster::isQuiescent, timeoutMillis)).isTrue();
    assertJobsSucceed();
  }

  private void assertJobsSucceed() {
    cluster.checker.checkTermination();
    assertThat(cluster.catalog.getJobs()).map(JobEntry::getState).containsOnly(JobState.SUCCEEDED);
  }
}

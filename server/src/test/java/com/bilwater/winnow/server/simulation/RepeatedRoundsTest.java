package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.protocol.api.JobEvent;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.ManifestPointer;
import com.bilwater.winnow.server.driver.commit.Manifest;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job repeats its rounds if its result fails the check, or a successor plans other tasks. */
class RepeatedRoundsTest extends ScriptedScenario {
  private static final JobShape SHAPE = new JobShape(3, 6, 2, 50, false, 8);

  private final SyntheticAlgorithm algorithm = new SyntheticAlgorithm(1);

  @BeforeEach
  void startWorkers() {
    startCluster(4, 1, LARGE_DISK_BYTES);
    cluster.algorithms = new AlgorithmRegistry(List.of(algorithm));
  }

  /** Without a delay, the rounds end before the acceptance. */
  @ParameterizedTest
  @ValueSource(longs = {0, 300})
  void rejectedResultIsComputedAgainWithoutAdoption(long taskMillis) {
    algorithm.rejectsResult = () -> listRepetitions().isEmpty();
    delayTasks(_ -> true, taskMillis);
    submitJob(SHAPE, 10_000, 1);
    waitForAcceptance();
    waitUntil("the rounds are repeated", () -> !listRepetitions().isEmpty());
    sentMessages.clear();

    assertJobSucceeds();
    assertThat(listRepetitions()).singleElement().asString().contains("injected defect");
    assertThat(getEntry().execution().counters().adoptedTaskCount()).isZero();
    assertThat(getStartedAttempts(task -> task.roundIndex() == 0)).isNotEmpty();
  }

  @Test
  void secondRejectionFailsTheJobAlsoAfterAReplan() {
    SyntheticAlgorithm rejecting = new SyntheticAlgorithm(1, true);
    rejecting.rejectsResult = () -> true;
    cluster.algorithms = new AlgorithmRegistry(List.of(rejecting));
    delayTasks(_ -> true, 300);
    submitJob(SHAPE, 10_000, 1);
    waitForAcceptance();
    waitUntil("the rounds are repeated", () -> !listRepetitions().isEmpty());
    ReplaySequenceTest.shrinkWorkers(this);

    assertThatThrownBy(this::assertJobSucceeds)
        .hasMessageContainingAll("INTERNAL_ERROR", "twice", "injected defect");
    assertThat(listRepetitions()).hasSize(1);
    assertThat(
            getMessages(CatalogMessage.CommitBatch.class)
                .flatMap(batch -> batch.requests().stream()))
        .noneMatch(CatalogMessage.PublishResult.class::isInstance);
  }

  @Test
  void successorThatPlansOtherTasksRepeatsTheRounds() {
    cluster.checker.allowsChangedTasks = true;
    changeTasksAfterFirstRound();

    assertJobSucceeds();
    assertThat(listRepetitions()).singleElement().asString().startsWith("Round 1 was committed");
  }

  @Test
  void manifestWithoutKeysIsReplayed() {
    SimulatedNetwork.Interceptor recorder = cluster.network.interceptor;
    cluster.network.interceptor =
        (source, target, message) ->
            recorder.interceptMessage(
                source,
                target,
                message instanceof CatalogMessage.CommitBatch batch
                    ? new CatalogMessage.CommitBatch(
                        batch.lease(),
                        batch.requests().stream().map(RepeatedRoundsTest::removeKeys).toList())
                    : message);
    changeTasksAfterFirstRound();

    assertJobSucceeds();
    assertThat(listRepetitions()).isEmpty();
  }

  /** The successor plans as many tasks, with other resources. */
  private void changeTasksAfterFirstRound() {
    delayTasks(_ -> true, 300);
    submitJob(SHAPE, 10_000, 1);
    waitForAcceptance();
    waitUntil("a round is committed", () -> getEntry().execution().rounds().size() == 1);
    algorithm.usesAllTaskMemory = true;
    getDriverHost().drivers.get(getEntry().getLease()).stopDriver();
  }

  private static CatalogMessage.DriverRequest removeKeys(CatalogMessage.DriverRequest request) {
    if (!(request instanceof CatalogMessage.CommitRound commit)) {
      return request;
    }
    var round =
        (Manifest.Round)
            Manifest.decodeManifest(((ManifestPointer.Inline) commit.manifest()).bytes());
    return new CatalogMessage.CommitRound(
        commit.lease(),
        commit.roundIndex(),
        new ManifestPointer.Inline(
            Manifest.encodeManifest(
                new Manifest.Round(round.mapTasks(), round.reduceTasks(), null, null))),
        commit.report(),
        commit.counters());
  }

  private List<String> listRepetitions() {
    return getEntry().events().stream()
        .filter(event -> event.type().equals("ROUNDS_REPEATED"))
        .map(JobEvent::message)
        .toList();
  }
}

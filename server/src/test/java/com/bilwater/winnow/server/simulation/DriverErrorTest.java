package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.protocol.api.JobEvent;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** An unexpected exception replaces a job's driver, and only a repeated one ends the job. */
class DriverErrorTest extends ScriptedScenario {
  @Test
  void thirdDriverFinishesTheJob() {
    startJobThatThrowsWhile(() -> countErrors() < 2);

    assertJobSucceeds();
    assertThat(countErrors()).isEqualTo(2);
  }

  @Test
  void thirdErrorWithoutACommitFailsTheJob() {
    startJobThatThrowsWhile(() -> true);

    assertThatThrownBy(this::assertJobSucceeds)
        .hasMessageContainingAll("INTERNAL_ERROR", "injected exception");
    assertThat(countErrors()).isEqualTo(2);
    assertThat(getEntry().isFinished()).isTrue();
  }

  /** Each driver that gets to the end of the rounds throws while {@code condition} holds. */
  private void startJobThatThrowsWhile(BooleanSupplier condition) {
    startCluster(4, 1, LARGE_DISK_BYTES);
    cluster.checker.allowsDriverErrors = true;
    SyntheticAlgorithm algorithm = new SyntheticAlgorithm(1);
    algorithm.rejectsResult =
        () -> {
          if (condition.getAsBoolean()) {
            throw new IllegalStateException("injected exception");
          }
          return false;
        };
    cluster.algorithms = new AlgorithmRegistry(List.of(algorithm));
    delayTasks(_ -> true, 300);
    submitJob(new JobShape(2, 6, 2, 50, false, 8), 10_000, 1);
    waitForAcceptance();
  }

  private long countErrors() {
    return getEntry().events().stream().map(JobEvent::type).filter("DRIVER_ERROR"::equals).count();
  }
}

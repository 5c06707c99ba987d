package com.bilwater.winnow.algorithms.msf;

import static com.bilwater.winnow.algorithms.testing.JobFixtures.WORKER_TASK_BYTES;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createLimits;
import static com.bilwater.winnow.algorithms.testing.JobFixtures.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.algorithms.msf.GraphShape.Ids;
import com.bilwater.winnow.algorithms.msf.GraphShape.Weights;
import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.JobOutcome;
import com.bilwater.winnow.algorithms.testing.LoadedInput;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.Admission;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.DelegatingAlgorithm;
import com.bilwater.winnow.core.round.DelegatingTaskContext;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Forests of inputs that loading has stored as runs that are sorted by weight. */
class SortedInputTest {
  private static final ClusterLimits TWO_WORKERS = createLimits(2, WORKER_TASK_BYTES, 1);

  private final AtomicLong selectionInputCount = new AtomicLong();
  private final AtomicLong selectionReadCount = new AtomicLong();

  @ParameterizedTest
  @CsvSource({
    "RANDOM, UNIFORM, DENSE",
    "RANDOM, ASCENDING, RANDOM",
    "RANDOM, DESCENDING, NEGATIVE_EVEN",
    "RANDOM, FEW_VALUES, DENSE",
    "SELF_LOOPS, EQUAL, DENSE",
    "CLIQUES, ALL_MAGNITUDES, HIGH_BITS"
  })
  void givesTheSameForestWithAndWithoutAPrefix(GraphShape shape, Weights weights, Ids ids) {
    JobInput input = shape.createGraph(300_000, 10_000, weights, ids, 2);
    LoadedInput loaded = LoadedInput.sortByWeight(input, 1 << 14);
    ExpectedForest expected = ExpectedForest.computeForest(input);

    expected.assertMatches(runJob(createPrefixAlgorithm(), loaded, TWO_WORKERS, Map.of()));
    expected.assertMatches(
        runJob(new MsfAlgorithm(), loaded, createLimits(4, 800 << 10, 1), Map.of()));
  }

  @Test
  void passesOverTheExcludedEdgesThatStartEachRun() {
    JobInput input = GraphShape.RANDOM.createGraph(300_000, 10_000, Weights.UNIFORM, Ids.DENSE, 3);

    JobOutcome outcome =
        runJob(
            createPrefixAlgorithm(),
            LoadedInput.sortByWeight(input, 1 << 14),
            TWO_WORKERS,
            Map.of("min_weight", "0.4", "max_weight", "0.9"));

    ExpectedForest.computeForest(input, 0.4, 0.9).assertMatches(outcome);
  }

  @Test
  void selectsThePrefixFromTheStartsOfTheRuns() {
    JobInput input = GraphShape.RANDOM.createGraph(1 << 20, 6000, Weights.UNIFORM, Ids.DENSE, 4);

    JobOutcome outcome =
        runJob(
            createPrefixAlgorithm(),
            LoadedInput.sortByWeight(input, 1 << 17),
            TWO_WORKERS,
            Map.of());

    ExpectedForest.computeForest(input).assertMatches(outcome);
    assertThat(selectionReadCount.get()).isPositive().isLessThan(selectionInputCount.get() / 4);
  }

  private static JobOutcome runJob(
      Algorithm algorithm,
      LoadedInput input,
      ClusterLimits limits,
      Map<String, String> parameters) {
    JobSpec spec = createSpec("msf", 1, parameters);
    return InProcessEngine.runPlan(
        algorithm,
        spec,
        input,
        Admission.admitJob(algorithm, spec, input.statistics(), limits),
        limits,
        1);
  }

  /** Forces a prefix, and counts the records of the tasks that select it. */
  private Algorithm createPrefixAlgorithm() {
    return new DelegatingAlgorithm(
        new MsfAlgorithm(planner -> planner.listPrefixPlans().getFirst())) {
      @Override
      public byte[] runTask(byte[] arguments, TaskContext context) {
        if (RecordCodec.decode(ForestJobTask.class, arguments) instanceof MsfTask task
            && task.operation() instanceof Operation.Select) {
          selectionInputCount.addAndGet(Runs.countRecords(context.getInputs()));
          return super.runTask(arguments, new CountingContext(context));
        }
        return super.runTask(arguments, context);
      }
    };
  }

  private final class CountingContext extends DelegatingTaskContext {
    CountingContext(TaskContext delegate) {
      super(delegate);
    }

    @Override
    public TaskContext withMemory(TaskMemory memory) {
      return new CountingContext(getDelegate().withMemory(memory));
    }

    @Override
    public RecordReader openInputs(
        int fromIndex, int toIndex, int bufferBytes, long maxBufferedRecords) {
      RecordReader reader = super.openInputs(fromIndex, toIndex, bufferBytes, maxBufferedRecords);
      return new RecordReader() {
        @Override
        public boolean readBatch(RecordBatch batch) {
          boolean read = reader.readBatch(batch);
          selectionReadCount.addAndGet(read ? batch.getRowCount() : 0);
          return read;
        }

        @Override
        public long getBatchOffset() {
          return reader.getBatchOffset();
        }

        @Override
        public void close() {
          reader.close();
        }
      };
    }
  }
}

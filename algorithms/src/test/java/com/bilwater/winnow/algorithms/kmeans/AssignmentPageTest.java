package com.bilwater.winnow.algorithms.kmeans;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.algorithms.testing.InProcessEngine;
import com.bilwater.winnow.algorithms.testing.JobFixtures;
import com.bilwater.winnow.algorithms.testing.JobInput;
import com.bilwater.winnow.algorithms.testing.LoadedInput;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.page.PageEncoder;
import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.core.round.Admission;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.DelegatingAlgorithm;
import com.bilwater.winnow.core.round.DelegatingTaskContext;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Compares the encoded pages of a table of assignments with its plan. */
class AssignmentPageTest {
  private final Map<Long, Integer> pageBytesByFirstRow = new ConcurrentHashMap<>();

  @Test
  void pagesHaveConsecutiveRowsAndFitThePlan() {
    SplittableRandom random = new SplittableRandom(1);
    double[][] points = {random.doubles(200_000).toArray(), random.doubles(200_000).toArray()};

    assertPlanFitsPages(points);
  }

  @Test
  @ExpectedToFail(
      value = "Admission cannot know how well the distances compress",
      withExceptions = AssertionError.class)
  void plansCompressibleDistancesAtTheirSize() {
    double[] coordinates = new double[200_000];
    Arrays.setAll(coordinates, row -> row % 20);

    assertPlanFitsPages(new double[][] {coordinates, coordinates});
  }

  private void assertPlanFitsPages(double[][] points) {
    LoadedInput input = LoadedInput.storeUnchanged(JobInput.createPoints(points, null, false));
    JobSpec spec =
        JobFixtures.createSpec("kmeans", 0, Map.of("k", "20", "list_assignments", "true"));
    ClusterLimits limits = JobFixtures.createLimits(16, JobFixtures.WORKER_TASK_BYTES, 1);
    Algorithm algorithm =
        new DelegatingAlgorithm(KMeansJobs.ALGORITHM) {
          @Override
          public byte[] runTask(byte[] arguments, TaskContext context) {
            return super.runTask(arguments, new RecordingContext(context));
          }
        };
    JobPlan plan = Admission.admitJob(algorithm, spec, input.statistics(), limits);

    var _ = InProcessEngine.runPlan(algorithm, spec, input, plan, limits, 1);

    long tableBytes = pageBytesByFirstRow.values().stream().mapToLong(bytes -> bytes).sum();
    assertThat(plan.resultBytes()).isBetween(tableBytes, tableBytes * 4 / 3);
  }

  private void recordPage(RecordBatch page) {
    long[] rows = page.getLongs(0);
    int rowCount = page.getRowCount();
    assertThat(rows[rowCount - 1] - rows[0]).isEqualTo(rowCount - 1);
    try (Arena arena = Arena.ofConfined()) {
      pageBytesByFirstRow.put(
          rows[0],
          new PageEncoder()
              .encodePage(page, 0, rowCount, arena.allocate(PageFormat.MAX_PAGE_BYTES), 0));
    }
  }

  private final class RecordingContext extends DelegatingTaskContext {
    RecordingContext(TaskContext context) {
      super(context);
    }

    @Override
    public TaskContext withMemory(TaskMemory memory) {
      return new RecordingContext(getDelegate().withMemory(memory));
    }

    @Override
    public RecordWriter startRun(OutputKind kind, int partition) {
      RecordWriter run = super.startRun(kind, partition);
      return page -> {
        if (kind == OutputKind.ROUND_RECORDS && page.getRowCount() > 0) {
          recordPage(page);
        }
        run.writeBatch(page);
      };
    }
  }
}

package com.bilwater.winnow.core.round;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** What a job does next. */
public sealed interface Step {
  /**
   * The map stage of a round.
   *
   * @param mapTasks at least one task; they read the input or earlier rounds' output
   * @param broadcast ROUND_STATE runs of earlier rounds that every task of the round may read
   * @param retained earlier rounds' output that later rounds or the result need; all other earlier
   *     output is retired when this round commits. The job's input is always retained.
   * @param resultPrefixes retained runs with which the result's tables of these names will start.
   *     The engine hashes and replicates them during this and later rounds.
   * @param releasesUnreadRuns whether the rest of the job needs no earlier output but the inputs of
   *     {@code mapTasks}. The commit of the preceding round then retires its other retained runs.
   */
  record Round(
      String name,
      List<TaskPlan> mapTasks,
      List<Run> broadcast,
      List<Run> retained,
      List<ResultTable> resultPrefixes,
      boolean releasesUnreadRuns)
      implements Step {
    public Round(
        String name,
        List<TaskPlan> mapTasks,
        List<Run> broadcast,
        List<Run> retained,
        List<ResultTable> resultPrefixes) {
      this(name, mapTasks, broadcast, retained, resultPrefixes, false);
    }

    /** Creates a round before which no part of the result is final. */
    public Round(String name, List<TaskPlan> mapTasks, List<Run> broadcast, List<Run> retained) {
      this(name, mapTasks, broadcast, retained, List.of());
    }

    public Round withMapTasks(List<TaskPlan> tasks) {
      return new Round(name, tasks, broadcast, retained, resultPrefixes, releasesUnreadRuns);
    }

    /** Returns those of the preceding round's retained {@code runs} that outlive its commit. */
    public List<Run> selectLiveRuns(List<Run> runs) {
      if (!releasesUnreadRuns) {
        return runs;
      }
      // An input may be a slice of a run, so runs are compared by the task that wrote them.
      Set<List<Integer>> producers =
          mapTasks.stream()
              .flatMap(task -> task.inputs().stream())
              .map(run -> List.of(run.stage(), run.task()))
              .collect(Collectors.toSet());
      return runs.stream()
          .filter(run -> producers.contains(List.of(run.stage(), run.task())))
          .toList();
    }
  }

  /**
   * Discards the finished rounds, whose assumption was wrong, and starts a new program within the
   * same plan. A job restarts at most once.
   *
   * @param cause the reason in the job's events
   * @param parameters what the rounds have found, in a few KiB. The spec of each later program of
   *     the job has them.
   */
  record Restart(String cause, Map<String, String> parameters) implements Step {}

  /**
   * The end of the job.
   *
   * @param internalCounts totals for {@link Algorithm#findResultDefect}, which are not published
   */
  record Finish(List<ResultTable> tables, ResultMetrics metrics, Map<String, Long> internalCounts)
      implements Step {
    public Finish(List<ResultTable> tables, ResultMetrics metrics) {
      this(tables, metrics, Map.of());
    }
  }
}

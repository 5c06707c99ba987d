package com.bilwater.winnow.algorithms.msf;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** A kind of task, or a fallback, that a plan can contain. */
enum PlanFeature {
  SINGLE_TASK,
  MERGE_TREE,
  LOCAL_FORESTS_THEN_GROUPS,
  GROUPS_ALONE,
  SEVERAL_FORESTS_PER_SCAN,
  DENSE_LEVEL_OF_FEWER_GROUPS,
  SPARSE_LEVEL_OF_FEWER_GROUPS,
  SERIAL_RANGES,
  DENSE_PARALLEL_RANGES,
  SPARSE_PARALLEL_RANGES,
  PARALLEL_MERGE_OF_A_GROUP_PAIR,
  PARALLEL_MERGE_OF_A_CONTRACTION,
  JOIN_RUNS,
  PARALLEL_SELECTION,
  PARALLEL_JOIN_RUNS,
  PREFIX_MERGE_LEVEL,
  SERIAL_LABELS,
  DENSE_PARALLEL_LABELS,
  SPARSE_PARALLEL_LABELS,
  SERIAL_CONTRACTION_SCAN,
  SHARED_RANKED_TABLE,
  SHARED_DENSE_TABLE,
  SHARED_SPARSE_TABLE,
  SHARED_PACKED_TABLE,
  WHOLE_GRAPH_AFTER_A_PREFIX;

  /** Returns the features of a job's tasks, which are in the order of their stages. */
  static Set<PlanFeature> findFeatures(List<MsfTask> tasks) {
    Set<PlanFeature> features = EnumSet.noneOf(PlanFeature.class);
    for (MsfTask task : tasks) {
      Arrays.stream(values())
          .filter(feature -> feature.isShownBy(task, tasks.getFirst()))
          .forEach(features::add);
    }
    return features;
  }

  private boolean isShownBy(MsfTask task, MsfTask first) {
    boolean dense = task.groups().domain().isDense();
    boolean parallel = task.operation().threadCount() > 1;
    boolean merge = task.operation() instanceof Operation.Merge;
    boolean joins = merge && task.splits().getSplitCount() > 0;
    int groupCount = task.groups().groupCount();
    boolean fewerGroups = groupCount > 1 && groupCount < first.outputGroupCount();
    Operation.Scan scan = task.operation() instanceof Operation.Scan value ? value : null;
    Scope.Contraction contraction = task.scope() instanceof Scope.Contraction value ? value : null;
    Scope.Contraction shared = task.operation() instanceof Operation.SplitScan ? contraction : null;
    return switch (this) {
      case SINGLE_TASK -> first.isLastStage();
      case MERGE_TREE ->
          merge
              && groupCount == 1
              && !task.isLastStage()
              && first.scope() instanceof Scope.WholeGraph;
      case LOCAL_FORESTS_THEN_GROUPS -> scan != null && scan.partitioned() && scan.pruned();
      case GROUPS_ALONE -> scan != null && !scan.pruned();
      case SEVERAL_FORESTS_PER_SCAN ->
          scan != null && scan.pruned() && !scan.carriesForest(task.groups());
      case DENSE_LEVEL_OF_FEWER_GROUPS -> fewerGroups && dense;
      case SPARSE_LEVEL_OF_FEWER_GROUPS -> fewerGroups && !dense;
      case SERIAL_RANGES -> joins && !parallel;
      case DENSE_PARALLEL_RANGES -> joins && parallel && dense;
      case SPARSE_PARALLEL_RANGES -> joins && parallel && !dense && contraction == null;
      case PARALLEL_MERGE_OF_A_GROUP_PAIR -> merge && parallel && groupCount > 1;
      case PARALLEL_MERGE_OF_A_CONTRACTION -> merge && parallel && contraction != null;
      case JOIN_RUNS ->
          joins
              && task.scope() instanceof Scope.Prefix
              && first.operation() instanceof Operation.Select select
              && select.writesJoinRun();
      case PARALLEL_SELECTION ->
          parallel
              && task.operation() instanceof Operation.Select select
              && !select.writesJoinRun();
      case PARALLEL_JOIN_RUNS ->
          parallel && task.operation() instanceof Operation.Select select && select.writesJoinRun();
      case PREFIX_MERGE_LEVEL ->
          merge && !task.isLastStage() && task.scope() instanceof Scope.Prefix;
      case SERIAL_LABELS -> task.writesLabels() && !parallel;
      case DENSE_PARALLEL_LABELS -> task.writesLabels() && parallel && dense;
      case SPARSE_PARALLEL_LABELS -> task.writesLabels() && parallel && !dense;
      case SERIAL_CONTRACTION_SCAN -> scan != null && contraction != null;
      case SHARED_RANKED_TABLE -> shared != null && RankedVertexTable.suitsContraction(shared);
      case SHARED_DENSE_TABLE ->
          shared != null
              && shared.domain().isDense()
              && !RankedVertexTable.suitsContraction(shared);
      case SHARED_SPARSE_TABLE -> shared != null && !shared.domain().isDense() && !shared.packed();
      case SHARED_PACKED_TABLE -> shared != null && shared.packed();
      case WHOLE_GRAPH_AFTER_A_PREFIX ->
          first.scope() instanceof Scope.Prefix && task.scope() instanceof Scope.WholeGraph;
    };
  }
}

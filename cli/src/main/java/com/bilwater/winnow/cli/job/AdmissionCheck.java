package com.bilwater.winnow.cli.job;

import com.bilwater.winnow.algorithms.kmeans.planning.KMeansParameters;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.names.VertexIdEncoder;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.Parameter;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.core.statistics.InputStatisticsCollector;
import com.bilwater.winnow.core.statistics.OmittedRows;
import com.bilwater.winnow.core.statistics.SketchOptions;
import com.bilwater.winnow.formats.InputLayout;
import com.bilwater.winnow.formats.schema.LatencyCheck;
import java.util.List;
import java.util.Set;

/** The checks of admission that depend on the records and the options, but not on the cluster. */
final class AdmissionCheck {
  private static final ClusterLimits LIMITS = new ClusterLimits(8, 8, 8, 1L << 36, 1L << 36, 1);
  private static final Set<ErrorCode> RESOURCE_CODES =
      Set.of(
          ErrorCode.ROUND_LIMIT_EXCEEDED,
          ErrorCode.MEMORY_LIMIT_EXCEEDED,
          ErrorCode.INPUT_FRACTION_EXCEEDED);

  private final Algorithm algorithm;
  private final JobSpec spec;
  private final List<String> sourceColumns;
  private final InputStatisticsCollector collector;

  /** Has the id 0 for every string id, because the vertex count affects only the resources. */
  private final RecordBatch encodedEdges;

  AdmissionCheck(Algorithm algorithm, JobSpec spec, InputLayout layout) {
    InputSchema schema = layout.schema();
    sourceColumns = layout.sourceColumns();
    this.algorithm = algorithm;
    this.spec = spec;
    collector =
        new InputStatisticsCollector(
            schema, new SketchOptions(spec.seed(), false, algorithm.getWeightLimits(spec, schema)));
    encodedEdges = new RecordBatch(VertexIdEncoder.getEncodedTypes(schema.getTypes()));
  }

  void addBatch(RecordBatch batch) {
    if (!collector.getSchema().hasStringIds()) {
      collector.addBatch(batch);
      return;
    }
    if (collector.getSchema().weighted()) {
      System.arraycopy(batch.getDoubles(2), 0, encodedEdges.getDoubles(2), 0, batch.getRowCount());
    }
    encodedEdges.setRowCount(batch.getRowCount());
    collector.addBatch(encodedEdges);
  }

  /**
   * Throws the job's refusal, if any. Call it after the last batch.
   *
   * @param complete whether the batches had all records; if not, the checks that further records
   *     can change are skipped
   */
  void checkJob(OmittedRows omittedRows, int fileCount, long byteCount, boolean complete) {
    collector.addOmittedRows(omittedRows);
    InputStatistics statistics = collector.getStatistics(byteCount);
    if (complete) {
      spec.checkRowCounts(statistics, fileCount);
    }
    LatencyCheck.checkWeights(spec, statistics, sourceColumns);
    boolean hasPoints = algorithm.getInputShape() == InputShape.POINTS;
    if (hasPoints && !spec.parameters().containsKey(KMeansParameters.CENTER_COUNT)) {
      // --k is optional for an inspection.
      Parameter.checkDeclarations(algorithm, spec);
      return;
    }
    algorithm.validateSpec(spec);
    if (hasPoints && !complete) {
      // That planner checks the row count and the sum of the weights.
      return;
    }
    try {
      var _ = algorithm.planJob(spec, statistics, LIMITS);
    } catch (WinnowException e) {
      if (!RESOURCE_CODES.contains(e.getCode())) {
        throw e;
      }
    }
  }
}

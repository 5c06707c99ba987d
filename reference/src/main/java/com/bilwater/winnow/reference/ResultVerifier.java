package com.bilwater.winnow.reference;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputSchema;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.formats.source.InputStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Checks a result file against the input files and options of its job. */
public final class ResultVerifier {
  private ResultVerifier() {}

  /**
   * Returns the report of the job type's checker.
   *
   * @throws InvalidResultException if the result is not a valid answer
   */
  public static Record verifyResult(InputStore store, JobSpec job, String resultLocation) {
    InputShape shape = job.type().equals("kmeans") ? InputShape.POINTS : InputShape.EDGES;
    return verifyResult(
        store, job, new FileInput(store, job.input(), shape, job.inputOptions()), resultLocation);
  }

  /** Checks a result against {@code input} instead of the job's files. */
  public static Record verifyResult(
      InputStore store, JobSpec job, BatchInput input, String resultLocation) {
    return switch (job.type()) {
      case "msf" -> {
        GraphFiles files = new GraphFiles(store, job, input, resultLocation);
        yield ForestChecker.checkForest(files.getInput(), files.getResult());
      }
      case "matching" -> {
        GraphFiles files = new GraphFiles(store, job, input, resultLocation);
        yield MatchingChecker.checkMatching(files.getInput(), files.getResult());
      }
      case "kmeans" -> verifyCenters(store, job, input, resultLocation);
      default ->
          throw new WinnowException(
              ErrorCode.INVALID_PARAMETER, "Job type '" + job.type() + "' has no checker");
    };
  }

  /**
   * Checks the unmatched list of a matching that {@link #verifyResult} accepted.
   *
   * @throws InvalidResultException if {@code listFile} is not exactly the unmatched vertices
   */
  public static void verifyUnmatchedList(
      InputStore store, JobSpec job, String resultLocation, Path listFile) {
    FileInput input = new FileInput(store, job.input(), InputShape.EDGES, job.inputOptions());
    GraphFiles files = new GraphFiles(store, job, input, resultLocation);
    long[] listedIds =
        VertexListFile.readVertices(store, listFile, input.getSchema().getTypes().getFirst())
            .stream()
            .mapToLong(files::registerVertex)
            .toArray();
    UnmatchedListChecker.checkList(files.getAllRows(), files.getResult(), listedIds);
  }

  private static ClusteringChecker.Report verifyCenters(
      InputStore store, JobSpec job, BatchInput input, String resultLocation) {
    InputSchema schema = input.getSchema();
    int dimensionCount = schema.columns().size() - (schema.weighted() ? 1 : 0);
    List<ClusteringChecker.Center> centers = readCenters(store, resultLocation, dimensionCount);
    RecordSource<PointConsumer> points =
        input.createSource(
            consumer ->
                batch -> {
                  double[] coordinates = new double[dimensionCount];
                  for (int row = 0; row < batch.getRowCount(); row++) {
                    copyCoordinates(batch, row, 0, coordinates);
                    consumer.acceptPoint(
                        coordinates, schema.weighted() ? batch.getDoubles(dimensionCount)[row] : 1);
                  }
                });
    String k = job.parameters().get("k");
    return ClusteringChecker.checkCenters(
        points, centers, k == null ? centers.size() : Long.parseLong(k), schema.geographic());
  }

  /** Reads the leading columns of a result: center, the coordinates and point_count. */
  private static List<ClusteringChecker.Center> readCenters(
      InputStore store, String resultLocation, int dimensionCount) {
    List<String> columns =
        IntStream.rangeClosed(1, dimensionCount + 2).mapToObj(Integer::toString).toList();
    InputOptions options =
        new InputOptions(null, null, null, columns, null, null, "euclidean", null, "doubled", null);
    List<ClusteringChecker.Center> centers = new ArrayList<>();
    new FileInput(store, resultLocation, InputShape.POINTS, options)
        .readRecords(
            batch -> {
              for (int row = 0; row < batch.getRowCount(); row++) {
                double number = batch.getDoubles(0)[row];
                double pointCount = batch.getDoubles(dimensionCount + 1)[row];
                if (number != centers.size() || pointCount != Math.rint(pointCount)) {
                  throw new InvalidResultException(
                      "Expected center %d with an integer point_count, but found center %s with %s"
                          .formatted(centers.size(), number, pointCount));
                }
                double[] coordinates = new double[dimensionCount];
                copyCoordinates(batch, row, 1, coordinates);
                centers.add(new ClusteringChecker.Center(coordinates, (long) pointCount));
              }
            });
    return centers;
  }

  private static void copyCoordinates(
      RecordBatch batch, int row, int firstColumn, double[] coordinates) {
    for (int axis = 0; axis < coordinates.length; axis++) {
      coordinates[axis] = batch.getDoubles(firstColumn + axis)[row];
    }
  }
}

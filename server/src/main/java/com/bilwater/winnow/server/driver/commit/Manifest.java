package com.bilwater.winnow.server.driver.commit;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.protocol.message.TaskKey;
import com.bilwater.winnow.server.driver.input.LoadedSource;
import com.bilwater.winnow.server.driver.schedule.TaskRecord;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a successor driver needs to know about the input or about one committed round. */
public sealed interface Manifest {
  int FORMAT_VERSION = 1;

  /**
   * The loaded input, and the arguments that fix the job's plan.
   *
   * @param sources empty in the manifests of release 1.0.0
   */
  record Input(
      InputStatistics statistics,
      ClusterLimits limits,
      List<TaskRecord> tasks,
      List<LoadedSource> sources)
      implements Manifest {}

  /**
   * The limits of the rounds that follow, in a job that was planned again.
   *
   * @param resultRejected whether a result of the job has contradicted the input's statistics
   * @param restartParameters those of the job's {@code Step.Restart}, or none
   */
  record Limits(ClusterLimits limits, boolean resultRejected, Map<String, String> restartParameters)
      implements Manifest {}

  /**
   * The outputs of a round. Replaying the job's program restores the plans of its tasks.
   *
   * @param mapWorkKey covers the arguments and inputs of the map tasks; null before release 5.0.0
   * @param reduceWorkKey the same for the reduce tasks
   */
  record Round(
      List<TaskRecord> mapTasks,
      List<TaskRecord> reduceTasks,
      @Nullable TaskKey mapWorkKey,
      @Nullable TaskKey reduceWorkKey)
      implements Manifest {}

  /** Returns the format version, followed by the encoded manifest. */
  static byte[] encodeManifest(Manifest manifest) {
    byte[] body = RecordCodec.encode(Manifest.class, manifest);
    byte[] bytes = new byte[body.length + 1];
    bytes[0] = FORMAT_VERSION;
    System.arraycopy(body, 0, bytes, 1, body.length);
    return bytes;
  }

  static Manifest decodeManifest(byte[] bytes) {
    if (bytes[0] != FORMAT_VERSION) {
      throw new WinnowException(
          ErrorCode.INCOMPATIBLE_VERSION,
          "Manifest has format version %d, but this worker reads version %d"
              .formatted(bytes[0], FORMAT_VERSION));
    }
    return RecordCodec.decode(Manifest.class, Arrays.copyOfRange(bytes, 1, bytes.length));
  }
}

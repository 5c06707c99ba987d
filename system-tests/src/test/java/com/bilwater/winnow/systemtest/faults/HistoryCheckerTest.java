package com.bilwater.winnow.systemtest.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shows that the checkers accept valid histories and report each kind of violation. */
class HistoryCheckerTest {
  private static final JobSpec SPEC =
      JobSpec.createWithDefaults("job", "kmeans", "/input", 0, Map.of("k", "2"));
  private static final String RUNNING =
      """
      {"id": "1", "name": "job", "state": "RUNNING", "planned_rounds": 3, "committed_rounds": 1,
       "max_input_fraction": 0.1, "peak_held_records": 10000, "input": {"record_count": 100000},
       "task_memory_bytes": 100, "rounds": [{"seconds": 1, "max_task_memory_bytes": 99}]}\
      """;
  private static final String SUCCEEDED =
      RUNNING.replace(
          "\"RUNNING\"",
          """
          "SUCCEEDED", "result": {"record_count": 2, "digest": "aa", "tables": [],
           "candidate_count": 7, "planned_candidate_count": 8}\
          """);

  @Test
  void acceptsConcurrentReadsUnknownOutcomesAndDeletion() {
    assertThat(
            checkHistory(
                createStatus(0, 30, RUNNING),
                createError(Operation.Type.DOWNLOAD, 5, ErrorCode.JOB_NOT_FINISHED),
                createStatus(10, 20, SUCCEEDED),
                createError(Operation.Type.STATUS, 40, ErrorCode.CLUSTER_UNAVAILABLE),
                createDownload(50, "aa"),
                createError(Operation.Type.DELETE, 60, ErrorCode.CLUSTER_UNAVAILABLE),
                createError(Operation.Type.STATUS, 70, ErrorCode.JOB_NOT_FOUND)))
        .isEmpty();
  }

  @Test
  void acceptsAResultBeforeSuccessOnlyDuringAnExport() {
    Operation exporting = createStatus(2, 3, SUCCEEDED.replace("SUCCEEDED", "EXPORTING"));
    Operation succeeded = createStatus(8, 9, SUCCEEDED);

    assertThat(checkExport(createDownload(1, "aa"), exporting, succeeded)).isEmpty();
    assertThat(checkHistory(exporting, succeeded)).anyMatch(text -> text.contains("has a result"));
    assertThat(checkExport(createDownload(1, "aa"), createStatus(5, 6, RUNNING), succeeded))
        .anyMatch(text -> text.contains("went back"));
    assertThat(checkExport(createStatus(0, 1, SUCCEEDED), exporting, succeeded))
        .anyMatch(text -> text.contains("went back"));
  }

  @Test
  void reportsWhatContradictsAnEarlierSuccess() {
    Map.of(
            "went back", createStatus(5, 6, RUNNING),
            "not found", createError(Operation.Type.STATUS, 5, ErrorCode.JOB_NOT_FOUND),
            "no result", createError(Operation.Type.DOWNLOAD, 5, ErrorCode.JOB_NOT_FINISHED),
            "downloaded as", createDownload(5, "bb"),
            "changed its outcome", createStatus(5, 6, SUCCEEDED.replace("aa", "bb")),
            "several job ids", createStatus(5, 6, SUCCEEDED.replace("\"1\"", "\"2\"")),
            "more than once", createStatus(5, 6, SUCCEEDED.replace("seconds\": 1", "seconds\": 2")))
        .forEach(
            (message, operation) ->
                assertThat(checkHistory(createStatus(0, 1, SUCCEEDED), operation))
                    .singleElement()
                    .asString()
                    .contains(message));
  }

  @ParameterizedTest
  @CsvSource({
    "P2, aa, bb",
    "P3, 'record_count\": 2', 'record_count\": 1'",
    "P4, 'planned_rounds\": 3', 'planned_rounds\": 7'",
    "P4, 'committed_rounds\": 1', 'committed_rounds\": 4'",
    "P4, 'records\": 10000', 'records\": 10001'",
    "S1, 99, 101",
    "S3, 7, 9"
  })
  void reportsInvalidOutcome(String promise, String validText, String invalidText) {
    assertThat(checkHistory(createStatus(0, 1, SUCCEEDED.replace(validText, invalidText))))
        .singleElement()
        .asString()
        .startsWith(promise);
  }

  @ParameterizedTest
  @ValueSource(strings = {"RUNNING", "FAILED"})
  void reportsJobThatDoesNotSucceed(String state) {
    assertThat(checkHistory(createStatus(0, 1, RUNNING.replace("RUNNING", state))))
        .singleElement()
        .asString()
        .startsWith("P1");
  }

  @ParameterizedTest
  @CsvSource({
    "committed round 3, resumes after round 3, 0",
    "committed round 3, resumes after round 2, 1",
    "accepted with 5 records, resumes after round 0, 0",
    "accepted with 5 records, loaded 5 records, 1"
  })
  void reportsDriverThatStartsBeforeCommit(String first, String second, int violationCount) {
    assertThat(
            DriverLogChecker.checkLines(
                List.of(
                    new ClusterLog.Line("worker-1", "job=1 epoch=2 " + second),
                    new ClusterLog.Line("worker-0", "job=1 epoch=1 " + first))))
        .hasSize(violationCount);
  }

  private static List<String> checkHistory(Operation... operations) {
    return HistoryChecker.checkHistory(List.of(operations), List.of(SPEC), Map.of("job", "aa"));
  }

  private static List<String> checkExport(Operation... operations) {
    JobSpec spec = SPEC.toBuilder().output("s3://bucket/result.csv").build();
    return HistoryChecker.checkHistory(List.of(operations), List.of(spec), Map.of("job", "aa"));
  }

  private static Operation createStatus(long startMicros, long endMicros, String json) {
    JobStatus status = ApiJson.GSON.fromJson(json, JobStatus.class);
    return new Operation(
        Operation.Type.STATUS, "request", "job", startMicros, endMicros, status, null, null);
  }

  private static Operation createDownload(long timeMicros, String digest) {
    return new Operation(
        Operation.Type.DOWNLOAD, "request", "job", timeMicros, timeMicros, null, digest, null);
  }

  private static Operation createError(Operation.Type type, long timeMicros, ErrorCode code) {
    return new Operation(
        type, "request", "job", timeMicros, timeMicros, null, null, new Reason(code, ""));
  }
}

package com.bilwater.winnow.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.security.ClientCredentials;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SubmissionEvidenceTest {
  /** The digest is the SHA-256 of "abc". */
  private static final String JOB_TEMPLATE =
      """
      {"id": "7", "request_id": "night", "state": "%s",
       "result": {"record_count": 0, "digest": "", "tables": [{"name": "result",
       "byte_count": 3, "segment_byte_counts": [],
       "digest": "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"}]}}
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"SUCCEEDED", "EXPORTING", "FAILED", "CANCELLED"})
  void recognizesAPublishedResultInEveryState(String state) throws Exception {
    ClusterCredentials.generate(directory);
    WinnowClient client =
        new WinnowClient(
            List.of(URI.create("http://127.0.0.1:1")),
            ClientCredentials.load(directory),
            Duration.ZERO);
    JobStatus job = ApiJson.GSON.fromJson(JOB_TEMPLATE.formatted(state), JobStatus.class);
    Path previousFile = Files.writeString(directory.resolve("previous.csv"), "abc");
    JobSpec spec =
        JobSpec.builder("msf", "worker:///edges")
            .sideInput("previous", previousFile.toString())
            .build();
    SubmitRequest request = new SubmitRequest("night", spec, null);

    assertThat(SubmissionEvidence.addDiscardedResult(client, job, request).sideInputResultJobId())
        .isEqualTo("7");
    assertThat(SubmissionEvidence.listOverwrittenSideInputs(client, job, spec))
        .containsExactly("previous");
    Files.writeString(previousFile, "abd");
    assertThat(SubmissionEvidence.addDiscardedResult(client, job, request).sideInputResultJobId())
        .isEmpty();
  }
}

package com.bilwater.winnow.systemtest.faults;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.reference.InvalidResultException;
import com.bilwater.winnow.reference.ResultVerifier;
import com.bilwater.winnow.stores.InputStores;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The results of a fault-free run, as {@code NAME.csv} in {@code directory}. */
record ExpectedResults(Path directory) {
  Path getFile(String jobName) {
    return directory.resolve(jobName + ".csv");
  }

  /** Returns the digest of each of {@code jobs} that has a result. */
  Map<String, String> computeDigests(List<JobSpec> jobs) throws IOException {
    Map<String, String> digests = new HashMap<>();
    for (JobSpec job : jobs) {
      String name = job.name();
      if (Files.exists(getFile(name))) {
        digests.put(name, computeDigest(getFile(name)));
      }
    }
    return digests;
  }

  /** Checks P3 with the reference solvers. Equal digests extend the outcome to every other run. */
  List<String> verifyResults(List<JobSpec> jobs) {
    List<String> violations = new ArrayList<>();
    for (JobSpec job : jobs) {
      try {
        ResultVerifier.verifyResult(
            InputStores.createUnrestricted(Map.of()), job, getFile(job.name()).toString());
      } catch (InvalidResultException | WinnowException e) {
        violations.add("P3: " + job.name() + ": " + e.getMessage());
      }
    }
    return violations;
  }

  static String computeDigest(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return RawClient.computeDigest(input, 0);
    }
  }
}

package com.bilwater.winnow.systemtest.faults;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.reference.InvalidResultException;
import com.bilwater.winnow.reference.ResultVerifier;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.source.InputStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The results of a run, as {@code NAME.csv} and {@code NAME.TABLE.csv} in {@code directory}. */
record ExpectedResults(Path directory) {
  /** A job {@code NAME-as-FORMAT} reads the rows of the job {@code NAME} in another format. */
  static final String ALIAS_INFIX = "-as-";

  Path getFile(String jobName) {
    return directory.resolve(jobName + ".csv");
  }

  Path getTableFile(String jobName, String tableName) {
    return Path.of(ResultTable.formatLocation(getFile(jobName).toString(), tableName));
  }

  private List<String> listExtraTables(String jobName) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> directory.relativize(file).toString().split("\\.", -1))
          .filter(names -> names.length == 3 && names[0].equals(jobName) && names[2].equals("csv"))
          .map(names -> names[1])
          .toList();
    }
  }

  /** Returns the digest of each table of {@code jobs}, by {@code NAME} or {@code NAME.TABLE}. */
  Map<String, String> computeDigests(List<JobSpec> jobs) throws IOException {
    Map<String, String> digests = new HashMap<>();
    for (JobSpec job : jobs) {
      String name = job.name();
      if (Files.exists(getFile(name))) {
        digests.put(name, computeDigest(getFile(name)));
      }
      for (String table : listExtraTables(name)) {
        digests.put(name + "." + table, computeDigest(getTableFile(name, table)));
      }
    }
    return digests;
  }

  /** Checks P3 with the reference solvers. Equal digests extend the outcome to every other run. */
  List<String> verifyResults(List<JobSpec> jobs) throws IOException {
    List<String> violations = new ArrayList<>();
    InputStore store = InputStores.createUnrestricted(Map.of());
    for (JobSpec job : jobs) {
      String name = job.name();
      try {
        ResultVerifier.verifyResult(store, job, getFile(name).toString());
        for (String table : listExtraTables(name)) {
          ResultVerifier.verifyTable(
              store, job, getFile(name).toString(), table, getTableFile(name, table));
        }
      } catch (InvalidResultException | WinnowException e) {
        violations.add("P3: " + name + ": " + e.getMessage());
      }
      Path originalFile = getFile(name.replaceFirst(ALIAS_INFIX + ".*", ""));
      if (Files.exists(originalFile) && Files.mismatch(originalFile, getFile(name)) >= 0) {
        violations.add("P2: " + name + " differs from " + originalFile);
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

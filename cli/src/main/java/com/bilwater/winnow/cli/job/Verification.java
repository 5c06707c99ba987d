package com.bilwater.winnow.cli.job;

import com.bilwater.winnow.cli.console.TextTable;
import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.cli.options.Algorithms;
import com.bilwater.winnow.cli.output.ResultFiles;
import com.bilwater.winnow.client.download.InputMatcher;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.reference.InvalidResultException;
import com.bilwater.winnow.reference.ResultVerifier;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.source.InputStore;
import com.google.gson.JsonObject;
import java.nio.file.Path;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of checking one result.
 *
 * @param error a counterexample, or why a file could not be read; null if the result is valid
 */
public record Verification(String name, @Nullable String error, JsonObject statistics) {
  /** Throws if {@code resultFile} has replaced the previous result that its check requires. */
  public static void requireSeparatePrevious(JobSpec job, Path resultFile) {
    String previous = job.getSideInputs().get(JobSpec.PREVIOUS_SIDE_INPUT);
    if (previous != null
        && InputMatcher.createWithTimeout(previous)
            .canSelect(InputMatcher.listAliases(resultFile.toString()))) {
      throw new UsageException(
          "Job '%s' cannot be verified, because its previous result %s is now the result itself; pass a copy from before the job as previous"
              .formatted(job.name(), previous));
    }
  }

  public static Verification verifyJob(JobSpec job, Path resultFile) {
    try {
      InputStore store = InputStores.createUnrestricted(System.getenv());
      String resultLocation = resultFile.toAbsolutePath().toString();
      LongAdder skippedCount = new LongAdder();
      Record report = ResultVerifier.verifyResult(store, job, resultLocation, skippedCount::add);
      for (String table :
          Algorithms.createRegistry().getAlgorithm(job.type()).listExtraTables(job)) {
        ResultVerifier.verifyTable(
            store, job, resultLocation, table, ResultFiles.getTableFile(resultFile, table));
      }
      JsonObject statistics = ApiJson.GSON.toJsonTree(report).getAsJsonObject();
      if (job.inputOptions().maxInvalidFraction() != null) {
        statistics.addProperty("skipped_record_count", skippedCount.sum());
      }
      return new Verification(job.name(), null, statistics);
    } catch (InvalidResultException | WinnowException e) {
      return new Verification(job.name(), String.valueOf(e.getMessage()), new JsonObject());
    }
  }

  public boolean isValid() {
    return error == null;
  }

  public JsonObject toJson() {
    JsonObject json = new JsonObject();
    json.addProperty("name", name);
    json.addProperty("valid", isValid());
    json.addProperty("error", error);
    statistics.asMap().forEach(json::add);
    return json;
  }

  public String formatText() {
    if (error != null) {
      return name + ": INVALID. " + TextTable.escapeControlCharacters(error);
    }
    return statistics.entrySet().stream()
        .map(entry -> entry.getKey() + " " + entry.getValue())
        .collect(Collectors.joining(", ", name + ": valid; ", ""));
  }
}

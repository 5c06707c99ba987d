package com.bilwater.winnow.protocol.api;

import com.bilwater.winnow.core.job.JobSpec;
import com.google.gson.JsonElement;
import java.nio.file.Path;

/** Converts one element of a manifest's {@code jobs} to a job. Implementations are thread-safe. */
@FunctionalInterface
public interface ManifestEntryParser {
  /**
   * Returns the job, with relative paths resolved against {@code baseDirectory}.
   *
   * @throws com.bilwater.winnow.core.error.WinnowException if a key or value is invalid
   */
  JobSpec parseEntry(JsonElement entry, Path baseDirectory);
}

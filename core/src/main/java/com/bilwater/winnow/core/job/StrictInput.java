package com.bilwater.winnow.core.job;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.util.ArrayList;
import java.util.List;

/** What {@code --strict-input} requires, so that no job infers completeness or column roles. */
public final class StrictInput {
  private StrictInput() {}

  /**
   * Throws unless {@code spec} declares its input.
   *
   * @param text whether the input is known to be text
   */
  public static void requireDeclarations(JobSpec spec, boolean text) {
    List<String> missingOptions = new ArrayList<>();
    if (spec.inputVersion() == null && spec.inputOptions().snapshot() == null) {
      missingOptions.add(
          "--input-version with the token of 'winnow seal' (or --snapshot for a table)");
    }
    List<String> columns = spec.inputOptions().columns();
    if (columns == null || columns.isEmpty()) {
      missingOptions.add("--columns");
    }
    if (text && spec.inputOptions().header() == null) {
      missingOptions.add("--header or --header=false, because the input is text");
    }
    if (!missingOptions.isEmpty()) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          "%s requires %s"
              .formatted(
                  spec.strictInput() ? "--strict-input" : "The cluster's setting strict-input",
                  String.join(" and ", missingOptions)));
    }
  }
}

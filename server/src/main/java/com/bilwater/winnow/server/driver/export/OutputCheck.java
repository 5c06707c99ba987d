package com.bilwater.winnow.server.driver.export;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.message.ExportDescriptor;
import com.bilwater.winnow.protocol.message.ObjectOperation;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.stores.listing.InputSelection;
import java.util.List;

/**
 * Rejects an export that would leave the copy of an earlier result's table beside its own objects.
 * No export deletes a copy, because a delayed deletion could remove that of a later result.
 */
public final class OutputCheck {
  public final Stage stage;
  private final JobSpec spec;
  private final ExportDescriptor export;

  public OutputCheck(
      String stageName, DriverContext context, ObjectOperation.CheckOutput operation) {
    spec = context.assignment.spec();
    export = operation.export();
    stage = ObjectTask.createStage(stageName, context, export.output(), operation);
  }

  /**
   * Returns whether the check has passed, and throws if it has failed. An input is not obsolete.
   */
  public boolean checkPassed() {
    if (!stage.checkFinished()) {
      return false;
    }
    List<String> obsoleteLocations =
        stage
            .tasks
            .getFirst()
            .decodeSummary(ObjectOperation.StoredCopies.class)
            .tableNames()
            .stream()
            .filter(name -> !export.listExtraTableNames().contains(name))
            .map(export::formatLocation)
            .filter(location -> !isInput(location))
            .toList();
    if (!obsoleteLocations.isEmpty()) {
      throw new WinnowException(
          ErrorCode.OUTPUT_NOT_ALLOWED,
          "%s of an earlier result would stay beside the new %s, whose job has no such table; delete it, add the option that writes it, or choose another --output"
              .formatted(String.join(" and ", obsoleteLocations), export.output()));
    }
    return true;
  }

  private boolean isInput(String location) {
    return spec.listInputLocations().stream()
        .anyMatch(input -> InputSelection.canSelect(input, location));
  }
}

package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.error.ParameterChecks;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.protocol.message.ExportDescriptor;
import com.bilwater.winnow.protocol.message.ObjectOperation;
import com.bilwater.winnow.server.driver.export.LeaseRequest;
import com.bilwater.winnow.server.driver.export.OutputCheck;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.stores.listing.InputSelection;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Refuses a job whose output cannot be written, before it loads anything. */
public final class OutputCheckPhase implements Phase {
  private final Supplier<Phase> nextPhase;
  private final OutputCheck check;

  /** {@code knownTableNames} are the extra tables that a job of any type can have. */
  public OutputCheckPhase(
      JobServices job,
      Algorithm algorithm,
      List<String> knownTableNames,
      Supplier<Phase> nextPhase) {
    JobSpec spec = job.context.assignment.spec();
    ExportDescriptor export =
        new ExportDescriptor(
            Objects.requireNonNull(spec.output()),
            LeaseRequest.createExportId(),
            Stream.concat(
                    Stream.of(ResultTable.PRIMARY_NAME), algorithm.listExtraTables(spec).stream())
                .map(name -> new ExportDescriptor.Table(name, "none"))
                .toList());
    export.listReusableLocations().forEach(location -> requireOutsideInput(spec, location));
    this.nextPhase = nextPhase;
    check =
        new OutputCheck(
            "checking output",
            job.context,
            new ObjectOperation.CheckOutput(export, knownTableNames, true));
    job.scheduler.submitStage(check.stage);
  }

  private static void requireOutsideInput(JobSpec spec, String location) {
    boolean primary = location.equals(spec.output());
    for (String input :
        JobSpec.listProtectedLocations(spec.input(), spec.getSideInputs(), primary)) {
      ParameterChecks.requireValid(
          !InputSelection.canSelect(input, location),
          "output",
          "'" + location + "'",
          "outside the input " + input);
    }
  }

  @Override
  public Phase advancePhase() {
    return check.checkPassed() ? nextPhase.get() : this;
  }

  @Override
  public boolean hasReplicaTargets() {
    return false;
  }

  @Override
  public Stage getCurrentStage() {
    return check.stage;
  }
}

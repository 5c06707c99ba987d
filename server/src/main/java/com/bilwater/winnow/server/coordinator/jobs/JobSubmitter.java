package com.bilwater.winnow.server.coordinator.jobs;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.protocol.api.BatchRun;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.server.coordinator.admission.CatalogBudget;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks submissions, logs them with the hosts of their first drivers, and starts the drivers. */
public final class JobSubmitter {
  /** A submission that holds its charge of the {@link CatalogBudget} and its driver slot. */
  private record Submission(
      CatalogRecord.SubmitJob record, long chargedBytes, DriverPlacement.@Nullable Slot slot) {}

  private final Catalog catalog;
  private final AlgorithmRegistry algorithms;
  private final CatalogBudget budget;
  private final DriverPlacement placement;
  private final DriverSupervisor supervisor;

  public JobSubmitter(
      Catalog catalog,
      AlgorithmRegistry algorithms,
      CatalogBudget budget,
      DriverPlacement placement,
      DriverSupervisor supervisor) {
    this.catalog = catalog;
    this.algorithms = algorithms;
    this.budget = budget;
    this.placement = placement;
    this.supervisor = supervisor;
  }

  /**
   * Logs a job, which is REFUSED at once if its parameters are invalid, and starts its driver. If
   * {@code onApplied} receives null, {@link Catalog#findRepeatedJob} returns the job.
   *
   * @throws WinnowException if the request exceeds a limit or the cluster is not ready
   */
  public void submitJob(SubmitRequest request, Consumer<@Nullable Reason> onApplied) {
    requireInitialized();
    Submission submission = prepareSubmission(request, 0);
    appendRecord(submission.record(), 0, List.of(submission), onApplied);
  }

  /**
   * Logs the start of {@code run} and its {@code requests} as one record. A request that exceeds a
   * limit is omitted, and {@code onOmitted} receives its index before this returns.
   *
   * @throws WinnowException if {@code run} exceeds a limit or the cluster is not ready
   */
  public void submitBatch(
      BatchRun run,
      List<SubmitRequest> requests,
      BiConsumer<Integer, Reason> onOmitted,
      Consumer<@Nullable Reason> onApplied) {
    requireInitialized();
    SubmissionChecks.requireStorable(run);
    long runBytes = budget.chargeBatchRun(run);
    List<Submission> submissions = new ArrayList<>();
    for (int index = 0; index < requests.size(); index++) {
      try {
        submissions.add(prepareSubmission(requests.get(index), submissions.size()));
      } catch (WinnowException rejection) {
        onOmitted.accept(index, rejection.getReason());
      }
    }
    appendRecord(
        new CatalogRecord.SubmitBatch(
            runBytes == 0 ? null : run, submissions.stream().map(Submission::record).toList()),
        runBytes,
        submissions,
        onApplied);
  }

  private void requireInitialized() {
    if (!catalog.isInitialized()) {
      throw new WinnowException(
          ErrorCode.CLUSTER_UNAVAILABLE, "The cluster is initializing; retry");
    }
  }

  private Submission prepareSubmission(SubmitRequest received, int precedingJobCount) {
    SubmitRequest request =
        catalog
            .getConsumedMarkers()
            .removeConsumedFiles(received, catalog.findRepeatedJob(received));
    SubmissionChecks.requireStorable(request, catalog, precedingJobCount);
    budget.requireRoom(request);
    int algorithmVersion;
    try {
      Algorithm algorithm = algorithms.getAlgorithm(request.job().type());
      SubmissionChecks.validateSpec(request.job(), algorithm, catalog.getMaxInputFraction());
      SubmissionChecks.validateDeclarations(request.job(), catalog.getSettings());
      algorithmVersion = algorithm.getVersion();
    } catch (WinnowException refusal) {
      var record = new CatalogRecord.SubmitJob(request, 0, refusal.getReason(), null);
      return new Submission(record, budget.chargeSubmission(record), null);
    }

    boolean othersQueued =
        catalog.getJobs().stream()
            .anyMatch(
                job ->
                    !job.isFinished() && !job.isWaitingForInput() && job.driver().host() == null);
    DriverPlacement.Slot slot =
        othersQueued || request.job().waitForInputSeconds() != null
            ? null
            : placement.reserveSlot(DriverPlacement.measureOffer(request.upload()));
    var record =
        new CatalogRecord.SubmitJob(
            request, algorithmVersion, null, slot == null ? null : slot.host());
    return new Submission(record, budget.chargeSubmission(record), slot);
  }

  private void appendRecord(
      CatalogRecord record,
      long runBytes,
      List<Submission> submissions,
      Consumer<@Nullable Reason> onApplied) {
    budget.appendCharged(
        record,
        runBytes + submissions.stream().mapToLong(Submission::chargedBytes).sum(),
        rejection -> {
          for (Submission submission : submissions) {
            placement.releaseSlot(submission.slot());
            JobEntry job = catalog.findRepeatedJob(submission.record().request());
            if (job != null) {
              supervisor.startDriver(job.id());
            }
          }
          onApplied.accept(rejection);
        });
  }
}

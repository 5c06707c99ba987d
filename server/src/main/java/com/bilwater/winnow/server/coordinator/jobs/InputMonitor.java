package com.bilwater.winnow.server.coordinator.jobs;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.InputPolicy;
import com.bilwater.winnow.protocol.message.MarkerSet;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.RequestHistory;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.term.LeaderEnvironment;
import com.bilwater.winnow.server.coordinator.term.RecordAppender;
import com.bilwater.winnow.server.policy.WorkerEligibility;
import com.bilwater.winnow.stores.listing.SuccessMarker;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Schedules the listings of the jobs that wait for their input. Only a driver's listing decides
 * that an export is complete; otherwise it returns the job to its wait. A job is released for a
 * listing:
 *
 * <ul>
 *   <li>as soon as a {@link MarkerPoll} finds a marker that no listing has seen;
 *   <li>with a growing delay while the markers stay the same;
 *   <li>at its deadline. That listing is the last, and refuses the job instead of returning it. If
 *       a listing was running at the deadline, the last one follows only for a new marker.
 * </ul>
 *
 * <p>It keeps nothing that a new leader needs. See journal/sealed-inputs.md.
 */
public final class InputMonitor {
  private static final long MAX_LISTING_DELAY_MILLIS = 60_000;

  /** The time that a client has to offer side files that appeared just before the marker. */
  private static final long SIDE_OFFER_TIMEOUT_MILLIS = 5_000;

  /** What this leader has observed of one job's wait. */
  private static final class WaitState {
    final SideInputProbe sideInputProbe;
    @Nullable MarkerPoll poll;

    /** The marker files that the poll before the latest listing found. */
    Set<Long> listedFingerprints = Set.of();

    /** The driver epoch that the job had when this leader last saw it waiting. */
    int epoch = -1;

    CatalogRecord.@Nullable ReleaseJob release;
    long releaseMillis;
    long listingDelayMillis = MarkerPoll.INTERVAL_MILLIS;
    long nextListingMillis;
    long nextSideProbeMillis = Long.MIN_VALUE;
    boolean listedAtDeadline;

    WaitState(SideInputProbe sideInputProbe) {
      this.sideInputProbe = sideInputProbe;
    }
  }

  private final Catalog catalog;
  private final LeaderEnvironment environment;
  private final RecordAppender appender;
  private final Map<Long, WaitState> statesByJobId = new HashMap<>();

  public InputMonitor(Catalog catalog, LeaderEnvironment environment, RecordAppender appender) {
    this.catalog = catalog;
    this.environment = environment;
    this.appender = appender;
  }

  public void checkInputs() {
    statesByJobId.keySet().removeIf(jobId -> !isUndecided(catalog.findJob(jobId)));
    for (JobEntry job : catalog.getJobs()) {
      if (isUndecided(job)) {
        WaitState state =
            statesByJobId.computeIfAbsent(
                job.id(), _ -> new WaitState(new SideInputProbe(environment, appender)));
        boolean expired = job.submission().isWaitExpired(appender.getClusterMillis());
        if (job.isWaitingForInput()) {
          checkInput(job, state, expired);
        } else {
          state.listedAtDeadline = expired;
        }
      }
    }
  }

  private static boolean isUndecided(@Nullable JobEntry job) {
    return job != null
        && job.getState() == JobState.LOADING
        && job.submission().spec().waitForInputSeconds() != null;
  }

  private void checkInput(JobEntry job, WaitState state, boolean expired) {
    long nowMillis = environment.getTimeMillis();
    if (state.epoch != job.driver().epoch()) {
      state.epoch = job.driver().epoch();
      state.release = null;
      state.nextListingMillis = nowMillis + state.listingDelayMillis;
      state.listingDelayMillis = Math.min(2 * state.listingDelayMillis, MAX_LISTING_DELAY_MILLIS);
      // After a listing, the delay bounds the log entries for a marker that keeps changing.
      startPoll(job, state, state.epoch == 0 ? 0 : MarkerPoll.INTERVAL_MILLIS);
    }
    if (nowMillis >= state.nextSideProbeMillis) {
      state.nextSideProbeMillis = nowMillis + MarkerPoll.INTERVAL_MILLIS;
      state.sideInputProbe.sendProbes(
          job,
          catalog.getWorkers().getEntries().stream()
              .map(WorkerEntry::getInfo)
              .filter(WorkerEligibility::isInService)
              .toList());
    }
    if (isUploadForced(job)) {
      if (expired) {
        refuseJob(job);
      }
    } else if (state.release == null) {
      scheduleListing(job, state, expired);
    }
    if (state.release != null && (nowMillis >= state.releaseMillis || !awaitsSideOffer(job))) {
      appender.proposeRecord(state.release);
    }
  }

  private void scheduleListing(JobEntry job, WaitState state, boolean expired) {
    MarkerPoll poll = Objects.requireNonNull(state.poll);
    if (expired && !state.listedAtDeadline) {
      releaseJob(job, state, CatalogRecord.ReleaseJob.DEADLINE);
    } else if (!poll.pollWorkers(catalog.getWorkers().getEntries())) {
      if (expired && poll.getMissingSubject() != null) {
        refuseJob(job);
      }
    } else if (!state.listedFingerprints.containsAll(poll.getFileFingerprints())
        || (!expired && environment.getTimeMillis() >= state.nextListingMillis)) {
      state.listedFingerprints = poll.getFileFingerprints();
      releaseJob(job, state, "the workers");
    } else if (expired) {
      refuseJob(job);
    } else {
      startPoll(job, state, poll.getRepetitionDelayMillis());
    }
  }

  private void startPoll(JobEntry job, WaitState state, long delayMillis) {
    state.poll =
        new MarkerPoll(
            environment,
            job,
            marker -> describeConsumption(job, marker),
            environment.getTimeMillis() + delayMillis);
  }

  private void releaseJob(JobEntry job, WaitState state, String observer) {
    state.release = new CatalogRecord.ReleaseJob(job.id(), observer);
    state.releaseMillis = environment.getTimeMillis() + SIDE_OFFER_TIMEOUT_MILLIS;
  }

  private void refuseJob(JobEntry job) {
    appender.proposeRecord(
        new CatalogRecord.EndJob(
            job.id(), SuccessMarker.createRefusal(job.submission().spec(), describeWait(job))));
  }

  /** The sum of no files is 0, so the client has looked for them. */
  private static boolean awaitsSideOffer(JobEntry job) {
    UploadOffer offer = job.execution().upload();
    return offer != null
        && job.submission().spec().getSideInputs().entrySet().stream()
            .anyMatch(
                side ->
                    !side.getValue().contains("://")
                        && Objects.equals(offer.getSideOffer(side.getKey()).changeTimeSum(), 0L));
  }

  private static boolean isUploadForced(JobEntry job) {
    UploadOffer offer = job.execution().upload();
    return offer != null && offer.forced() && !job.submission().spec().input().contains("://");
  }

  static InputPolicy createPolicy(Catalog catalog, JobEntry job) {
    JobEntry.Submission submission = job.submission();
    JobEntry owner = catalog.findJobByRequestId(submission.requestId());
    return new InputPolicy(
        submission.spec().strictInput() || catalog.getSettings().strictInput(),
        submission.isWaitExpired(submission.getStartTime().clusterMillis()),
        Math.max(
            Objects.requireNonNullElse(submission.spec().inputReplicas(), 0),
            catalog.getSettings().inputReplicas()),
        submission.snapshotSelectsSchema(),
        owner == null || job.execution().acceptance() != null
            ? Set.of()
            : RequestHistory.hashDisks(owner));
  }

  private @Nullable String describeConsumption(JobEntry job, MarkerIdentity marker) {
    return catalog
        .getConsumedMarkers()
        .describeConsumption(job, MarkerSet.create(job.submission().spec(), List.of(marker)));
  }

  /** Returns what a waiting job waits for. */
  public String describeWait(JobEntry job) {
    String location = job.submission().spec().input();
    UploadOffer offer = job.execution().upload();
    MarkerIdentity clientMarker = offer == null ? null : offer.marker();
    WaitState state = statesByJobId.get(job.id());
    return Optional.ofNullable(clientMarker)
        .map(marker -> describeConsumption(job, marker))
        .or(
            () ->
                Optional.ofNullable(state == null ? null : state.poll)
                    .map(MarkerPoll::getMissingSubject))
        .or(() -> findListingSubject(job))
        .orElse(
            "the %s of %s%s"
                .formatted(
                    SuccessMarker.NAME, location, isUploadForced(job) ? " at the client" : ""));
  }

  private static Optional<String> findListingSubject(JobEntry job) {
    return job.events().reversed().stream()
        .filter(event -> event.type().equals(ErrorCode.INPUT_NOT_READY.name()))
        .map(event -> event.message().replaceFirst("^" + SuccessMarker.NOT_READY_PREFIX, ""))
        .findFirst();
  }
}

package com.bilwater.winnow.client;

import com.bilwater.winnow.client.http.CoordinatorConnection;
import com.bilwater.winnow.client.http.CoordinatorConnection.Request;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.JobWait;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows many jobs with one request at a time. A job leaves the poll when it ends, is absent or
 * requires an upload, because it would then end every wait at once.
 */
final class BatchPoll {
  private final CoordinatorConnection coordinators;
  private final Set<String> polledIds;
  private final Map<String, JobStatus> unreadStatusesById = new HashMap<>();
  private @Nullable RuntimeException failure;

  BatchPoll(CoordinatorConnection coordinators, Collection<String> jobIds) {
    this.coordinators = coordinators;
    polledIds = new LinkedHashSet<>(jobIds);
  }

  /** Polls until every job has left, or a request fails. */
  void runPoll() {
    long nextReportNanos = System.nanoTime() + WinnowClient.POLL_MILLIS * 1_000_000L;
    try {
      for (List<String> ids = listPolledIds(); !ids.isEmpty(); ids = listPolledIds()) {
        // A reply omits the running jobs if others have ended, unless the wait is 0.
        int waitMillis = (int) Math.max(0, (nextReportNanos - System.nanoTime()) / 1_000_000);
        JobWait.Statuses reply =
            coordinators.requestJson(
                new Request("POST", "/v1/jobs/wait", new JobWait(ids, waitMillis), waitMillis),
                JobWait.Statuses.class);
        if (reply.jobs().size() + reply.absentJobIds().size() == ids.size()) {
          nextReportNanos = System.nanoTime() + WinnowClient.POLL_MILLIS * 1_000_000L;
        }
        addStatuses(reply);
      }
    } catch (InterruptedException e) {
      setFailure(new IllegalStateException("The poll of the batch was interrupted", e));
    } catch (RuntimeException e) {
      setFailure(e);
    }
  }

  private synchronized List<String> listPolledIds() {
    return List.copyOf(polledIds);
  }

  private synchronized void addStatuses(JobWait.Statuses reply) {
    reply.absentJobIds().forEach(polledIds::remove);
    for (JobStatus status : reply.jobs()) {
      unreadStatusesById.put(status.id(), status);
      if (status.state().isTerminal() || JobSubmission.isUploadRequired(status)) {
        polledIds.remove(status.id());
      }
    }
    notifyAll();
  }

  private synchronized void setFailure(RuntimeException exception) {
    failure = exception;
    notifyAll();
  }

  synchronized void removeJob(String jobId) {
    polledIds.remove(jobId);
  }

  /** Waits for the job's next status. Returns null if the caller must poll that job itself. */
  synchronized @Nullable JobStatus takeStatus(String jobId) throws InterruptedException {
    while (polledIds.contains(jobId) && !unreadStatusesById.containsKey(jobId)) {
      if (failure != null) {
        throw failure;
      }
      wait();
    }
    return unreadStatusesById.remove(jobId);
  }
}

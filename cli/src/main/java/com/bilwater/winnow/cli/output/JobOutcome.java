package com.bilwater.winnow.cli.output;

import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.google.gson.JsonObject;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How one job of a batch ended.
 *
 * @param status the last status received, if any
 * @param error why the client could not submit the job, follow it or download its result
 * @param retainedJobId the job that {@code --retry-failed} has kept because its input is unchanged,
 *     although {@code spec} has other options
 */
public record JobOutcome(
    JobSpec spec,
    @Nullable JobStatus status,
    @Nullable Reason error,
    @Nullable String retainedJobId) {
  /** Stands for the job's state when the client failed; the job itself may still succeed. */
  private static final String ERROR_STATE = "ERROR";

  public JobOutcome(JobSpec spec, @Nullable JobStatus status, @Nullable Reason error) {
    this(spec, status, error, null);
  }

  JobOutcome withError(Reason reason) {
    return new JobOutcome(spec, status, reason);
  }

  public String getState() {
    if (status == null && error != null && error.code() == ErrorCode.CANCELLED) {
      return JobState.CANCELLED.name();
    }
    return error != null || status == null ? ERROR_STATE : status.state().name();
  }

  /** After any other client error the job may be active, and still need its initial centers. */
  boolean hasEndedWithoutResult() {
    return getState().equals(ERROR_STATE)
        ? error != null && error.code() == ErrorCode.INPUT_CHANGED
        : findDeliveredResult() == null;
  }

  public @Nullable Reason getReason() {
    return error != null || status == null ? error : status.reason();
  }

  /** Returns the result if it has reached its file or object. */
  JobStatus.@Nullable Result findDeliveredResult() {
    return error == null && status != null && status.state() == JobState.SUCCEEDED
        ? status.result()
        : null;
  }

  public int getExitStatus() {
    return error != null
        ? ExitStatus.fromErrorCode(error.code())
        : ExitStatus.fromJobState(Objects.requireNonNull(status).state());
  }

  /** Returns the job's JSON, in which a client error replaces the state, reason and result. */
  public JsonObject toJson() {
    JsonObject json =
        status == null ? new JsonObject() : ApiJson.GSON.toJsonTree(status).getAsJsonObject();
    if (error != null) {
      json.addProperty("id", status == null ? null : status.id());
      json.addProperty("name", spec.name());
      json.addProperty("type", spec.type());
      json.addProperty("state", getState());
      json.add("reason", ApiJson.GSON.toJsonTree(error));
      json.add("result", null);
    }
    return json;
  }
}

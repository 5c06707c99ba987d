package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.protocol.api.JobExplanation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The steps and reruns that a job's drivers have recorded. It stays encoded in the catalog's heap.
 */
@SuppressWarnings("ArrayRecordComponent")
public record JobTimeline(byte[] encoded) {
  /** Beyond this count, the last step grows instead. */
  private static final int MAX_STEP_COUNT = 48;

  /** The decoded form. */
  public record Contents(List<JobExplanation.Step> steps, List<JobExplanation.Rerun> reruns) {
    public static final Contents EMPTY = new Contents(List.of(), List.of());

    public Contents addStep(JobExplanation.Step step) {
      List<JobExplanation.Step> newSteps = new ArrayList<>(steps);
      newSteps.add(
          steps.size() < MAX_STEP_COUNT
              ? step
              : JobExplanation.Step.createWait(
                  "further steps",
                  step.activity(),
                  newSteps.removeLast().seconds() + step.seconds()));
      return new Contents(newSteps, reruns);
    }

    /**
     * Adds a step that lasts until {@code elapsedMillis} after the submission, if that is later.
     */
    public Contents extendTo(long elapsedMillis, String name, JobExplanation.Activity activity) {
      return extendTo(elapsedMillis, name, activity, null);
    }

    /** Like {@link #extendTo(long, String, JobExplanation.Activity)}, naming {@code workerId}. */
    public Contents extendTo(
        long elapsedMillis,
        String name,
        JobExplanation.Activity activity,
        @Nullable String workerId) {
      long millis =
          elapsedMillis - steps.stream().mapToLong(step -> Math.round(1000 * step.seconds())).sum();
      return millis > 0
          ? addStep(new JobExplanation.Step(name, activity, millis / 1e3, workerId, 0, 0, 0, 0))
          : this;
    }

    public JobTimeline encodeTimeline() {
      return new JobTimeline(RecordCodec.encode(Contents.class, this));
    }
  }

  public static Contents decodeTimeline(@Nullable JobTimeline timeline) {
    return timeline == null ? Contents.EMPTY : RecordCodec.decode(Contents.class, timeline.encoded);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof JobTimeline timeline && Arrays.equals(encoded, timeline.encoded);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(encoded);
  }
}

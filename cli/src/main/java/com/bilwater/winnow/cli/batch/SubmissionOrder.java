package com.bilwater.winnow.cli.batch;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Paces the submissions of a batch in manifest order: the first alone, then a few at a time. A
 * leader that is busy with every job's TLS handshake at once delays the start of the first job by
 * seconds.
 */
final class SubmissionOrder {
  private static final int MAX_CONCURRENT_SUBMISSIONS = 4;

  /** Counted from the start of the batch, so that retries during an outage do not add up. */
  private static final Duration MAX_DELAY = Duration.ofSeconds(3);

  private final List<CountDownLatch> submissionEnds;
  private final long deadlineNanos = System.nanoTime() + MAX_DELAY.toNanos();

  SubmissionOrder(int jobCount) {
    submissionEnds = Stream.generate(() -> new CountDownLatch(1)).limit(jobCount).toList();
  }

  /** Returns when the job at {@code jobIndex} may be submitted. */
  void awaitPredecessor(int jobIndex) throws InterruptedException {
    if (jobIndex > 0) {
      CountDownLatch predecessor =
          submissionEnds.get(Math.max(0, jobIndex - MAX_CONCURRENT_SUBMISSIONS));
      var _ = predecessor.await(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  /** Records that the job has a status, or that its submission has failed. */
  void finishSubmission(int jobIndex) {
    submissionEnds.get(jobIndex).countDown();
  }
}

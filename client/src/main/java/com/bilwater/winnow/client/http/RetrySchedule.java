package com.bilwater.winnow.client.http;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.io.IOException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.security.cert.CertificateException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The delays and timeouts of one operation's attempts.
 *
 * <p>The first timeout is short, so that a paused node costs little. Each timeout doubles the next,
 * so that a slow node is eventually given enough time.
 */
public final class RetrySchedule {
  private static final int INITIAL_TIMEOUT_MILLIS = 2_000;
  public static final int MAX_TIMEOUT_MILLIS = 32_000;
  private static final long MAX_DELAY_MILLIS = 200;

  private long firstFailureNanos;
  private int failureCount;
  private @Nullable IOException lastReply;

  /** Until then a pending reply restarts the retry timeout. Slow work may fail every time. */
  private boolean pendingWorkFailed;

  private int timeoutMillis = INITIAL_TIMEOUT_MILLIS;

  public int getTimeoutMillis() {
    return timeoutMillis;
  }

  /** Sleeps until the next attempt, or throws if attempts have failed for {@code retryTimeout}. */
  public void awaitRetry(IOException failure, Duration retryTimeout, String operation)
      throws InterruptedException {
    // A running node's reply names the cause and the remedy, and a stopped node must not hide it.
    boolean unreachable =
        failure instanceof SocketException
            || failure instanceof SocketTimeoutException
            || failure instanceof UnknownHostException;
    boolean pending = failure instanceof RequestPendingException;
    if (!unreachable) {
      pendingWorkFailed |= lastReply instanceof RequestPendingException && !pending;
      lastReply = failure;
    }
    if (failureCount == 0 || (pending && !pendingWorkFailed)) {
      firstFailureNanos = System.nanoTime();
    } else if (System.nanoTime() - firstFailureNanos >= retryTimeout.toNanos()) {
      requireAcceptedToken();
      throw new WinnowException(
          ErrorCode.CLUSTER_UNAVAILABLE,
          "%s failed for %d s; last error: %s%s"
              .formatted(
                  operation,
                  retryTimeout.toSeconds(),
                  describeFailure(failure),
                  unreachable && lastReply != null
                      ? "; last reply: " + lastReply.getMessage()
                      : ""),
          failure);
    }
    if (failure instanceof SocketTimeoutException) {
      timeoutMillis = Math.min(2 * timeoutMillis, MAX_TIMEOUT_MILLIS);
    }
    Thread.sleep(Math.min(5L * failureCount++, MAX_DELAY_MILLIS));
  }

  /** Throws {@code UNAUTHENTICATED} if the last node that replied rejected the token. */
  void requireAcceptedToken() {
    if (lastReply instanceof TokenRejectedException rejection) {
      throw rejection.createRefusal();
    }
  }

  private static String describeFailure(IOException failure) {
    String message = String.valueOf(failure.getMessage());
    return failure.getCause() instanceof CertificateException
        ? message + "; copy the cluster's current ca.pem, or rotate an expired certificate"
        : message;
  }
}

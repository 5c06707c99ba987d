package com.bilwater.winnow.stores.s3;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The buckets whose reads have timed out. Their objects are rejected at once until a probe gets a
 * response, because a task that waits for a read holds memory that other jobs need. Thread-safe.
 */
final class S3Outages {
  private static final S3Request PROBE = new S3Request("HEAD", "", Map.of(), Map.of(), null);

  private final Set<String> buckets = ConcurrentHashMap.newKeySet();

  void requireResponsive(String bucket) {
    if (buckets.contains(bucket)) {
      throw new WinnowException(
          ErrorCode.INPUT_UNRESPONSIVE,
          "%s%s does not respond; check the S3 endpoint and the workers' network"
              .formatted(S3Location.SCHEME, bucket));
    }
  }

  /** Records that the last retry of a read has timed out. */
  void recordTimeout(String bucket, S3Client client) {
    if (buckets.add(bucket)) {
      Thread.startVirtualThread(
          () -> {
            try {
              boolean timedOut = true;
              while (timedOut) {
                timedOut = isProbeTimedOut(client);
              }
            } finally {
              buckets.remove(bucket);
            }
          });
    }
  }

  private static boolean isProbeTimedOut(S3Client client) {
    try {
      client.openResponse(PROBE, Set.of()).close();
      return false;
    } catch (IOException | WinnowException e) {
      return e instanceof SocketTimeoutException;
    }
  }
}

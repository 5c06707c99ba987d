package com.bilwater.winnow.stores.s3;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Opens the objects under a worker's output roots for writing. Thread-safe. */
public final class S3OutputStore {
  private final List<String> roots;
  private final Map<String, String> environment;
  private final Map<String, String> regionsByBucket = new ConcurrentHashMap<>();

  /**
   * Creates the store.
   *
   * @param roots {@code s3://BUCKET/PREFIX} locations
   * @param environment the process environment, which has the S3 endpoint and credentials
   */
  public S3OutputStore(List<String> roots, Map<String, String> environment) {
    this.roots = roots;
    this.environment = environment;
  }

  /**
   * Returns the writer of the object at {@code location}.
   *
   * @param cancellationCheck runs before each request, and throws to prevent it
   */
  public S3ObjectWriter openObject(String location, Runnable cancellationCheck) {
    if (!location.startsWith(S3Location.SCHEME)
        || !S3Location.parseLocation(location).isWellFormed()
        || !S3Location.isUnderRoots(location, roots)) {
      throw new WinnowException(
          ErrorCode.OUTPUT_NOT_ALLOWED,
          "Output %s is not under the worker's output-roots %s; choose another --output, or add a root on every worker"
              .formatted(location, roots));
    }
    S3Location object = S3Location.parseLocation(location);
    return new S3ObjectWriter(
        () -> new S3Client(environment, object.bucket(), regionsByBucket),
        object,
        cancellationCheck);
  }
}

package com.bilwater.winnow.stores.s3;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.stores.source.InputErrors;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The S3 configuration, which comes only from environment variables.
 *
 * @param endpoint the base URL of an S3-compatible server, or the empty string for AWS
 * @param region the region to try first
 */
public record S3Settings(String endpoint, String region, int maxAttemptCount) {
  static final Pattern REGION = Pattern.compile("[a-z0-9-]+");

  private static final int DEFAULT_MAX_ATTEMPT_COUNT = 10;
  private static final Pattern ENDPOINT =
      Pattern.compile("https?://([\\w.-]+|\\[[0-9a-fA-F:]+])(:[0-9]{1,5})?(/[\\w./-]*)?");

  /** It would be signed as part of the Host header, from which the JDK omits it. */
  private static final Pattern DEFAULT_PORT =
      Pattern.compile("^(?:(http://[^/]+):80|(https://[^/]+):443)(?=/|$)");

  public static boolean hasAddress(Map<String, String> environment) {
    String endpoint = getEndpoint(environment);
    return (endpoint.isEmpty()
            ? REGION.matcher(getRegion(environment))
            : ENDPOINT.matcher(endpoint))
        .matches();
  }

  private static String getEndpoint(Map<String, String> environment) {
    return getVariable(environment, "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")
        .replaceAll("/+$", "");
  }

  private static String getRegion(Map<String, String> environment) {
    return getVariable(environment, "AWS_REGION", "AWS_DEFAULT_REGION");
  }

  static S3Settings parseEnvironment(Map<String, String> environment) {
    String region = getRegion(environment);
    String maxAttempts = getVariable(environment, "AWS_MAX_ATTEMPTS");
    if (!hasAddress(environment)) {
      throw new WinnowException(
          ErrorCode.INPUT_NOT_ALLOWED,
          "An s3:// location needs the environment variable AWS_REGION, or an http(s) URL in"
              + " AWS_ENDPOINT_URL; set it for every process that uses S3");
    }
    if (!maxAttempts.matches("|[1-9][0-9]{0,8}")) {
      throw InputErrors.createInvalidParameter(
          "AWS_MAX_ATTEMPTS is %s, but must be a positive integer"
              .formatted(InputErrors.quoteText(maxAttempts)));
    }
    return new S3Settings(
        DEFAULT_PORT.matcher(getEndpoint(environment)).replaceFirst("$1$2"),
        region.isEmpty() ? "us-east-1" : region,
        maxAttempts.isEmpty() ? DEFAULT_MAX_ATTEMPT_COUNT : Integer.parseInt(maxAttempts));
  }

  /** Returns the first of the variables that is set, or else the empty string. */
  static String getVariable(Map<String, String> environment, String... names) {
    return Stream.of(names)
        .map(name -> environment.getOrDefault(name, "").strip())
        .filter(value -> !value.isEmpty())
        .findFirst()
        .orElse("");
  }

  /** Returns the URL of an object or, with an empty {@code key}, of the bucket. */
  String formatUrl(String bucketRegion, String bucket, String key) {
    String path = S3Signer.encodeText(key).replace("%2F", "/");
    if (!endpoint.isEmpty()) {
      return "%s/%s/%s".formatted(endpoint, bucket, path);
    }
    String host =
        "s3." + bucketRegion + ".amazonaws.com" + (bucketRegion.startsWith("cn-") ? ".cn" : "");
    // The wildcard certificate of virtual-hosted URLs covers only names that are one DNS label.
    return bucket.matches("[a-z0-9-]+")
        ? "https://%s.%s/%s".formatted(bucket, host, path)
        : "https://%s/%s/%s".formatted(host, bucket, path);
  }
}

package com.bilwater.winnow.stores.s3;

import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * AWS Signature Version 4. The signer of aws-lightweight-client-java encodes "~" and "*" in a query
 * wrongly, so that servers reject prefixes and continuation tokens with them.
 */
final class S3Signer {
  private static final String ALGORITHM = "AWS4-HMAC-SHA256";
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

  private S3Signer() {}

  /** Percent-encodes all but the unreserved characters of RFC 3986. */
  static String encodeText(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8)
        .replace("+", "%20")
        .replace("*", "%2A")
        .replace("%7E", "~");
  }

  /** Returns the canonical query with its "?", or the empty string. */
  static String formatQuery(Map<String, String> parameters) {
    return new TreeMap<>(parameters)
        .entrySet().stream()
            .map(parameter -> parameter.getKey() + "=" + encodeText(parameter.getValue()))
            .collect(Collectors.joining("&", parameters.isEmpty() ? "" : "?", ""));
  }

  /**
   * Returns the headers of {@code request} with those that authenticate it.
   *
   * @param uri the request's URI in canonical form
   */
  static Map<String, String> signRequest(
      S3Request request, URI uri, String region, S3Credentials credentials) {
    try {
      String time = TIME_FORMAT.format(Instant.now());
      String scope = time.substring(0, time.indexOf('T')) + "/" + region + "/s3/aws4_request";
      Map<String, String> headers = new TreeMap<>();
      request.headers().forEach((name, value) -> headers.put(name.toLowerCase(Locale.ROOT), value));
      String payloadHash = request.payload() == null ? hashText("") : request.payload().digest();
      headers.put("host", uri.getRawAuthority());
      headers.put("x-amz-content-sha256", payloadHash);
      headers.put("x-amz-date", time);
      if (!credentials.sessionToken().isEmpty()) {
        headers.put("x-amz-security-token", credentials.sessionToken());
      }
      String names = String.join(";", headers.keySet());
      String canonicalRequest =
          String.join(
              "\n",
              request.method(),
              uri.getRawPath(),
              Objects.toString(uri.getRawQuery(), ""),
              headers.entrySet().stream()
                  .map(header -> header.getKey() + ":" + header.getValue() + "\n")
                  .collect(Collectors.joining()),
              names,
              payloadHash);
      byte[] key = ("AWS4" + credentials.secretKey()).getBytes(StandardCharsets.UTF_8);
      for (String part : scope.split("/", 0)) {
        key = computeMac(key, part);
      }
      byte[] signature =
          computeMac(key, String.join("\n", ALGORITHM, time, scope, hashText(canonicalRequest)));
      headers.put(
          "authorization",
          "%s Credential=%s/%s, SignedHeaders=%s, Signature=%s"
              .formatted(
                  ALGORITHM,
                  credentials.accessKey(),
                  scope,
                  names,
                  HexFormat.of().formatHex(signature)));
      // The connection sets this one.
      headers.remove("host");
      return headers;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("The JDK lacks SHA-256 or its HMAC", e);
    }
  }

  private static String hashText(String text) throws GeneralSecurityException {
    return HexFormat.of()
        .formatHex(
            MessageDigest.getInstance("SHA-256").digest(text.getBytes(StandardCharsets.UTF_8)));
  }

  private static byte[] computeMac(byte[] key, String text) throws GeneralSecurityException {
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(key, mac.getAlgorithm()));
    return mac.doFinal(text.getBytes(StandardCharsets.UTF_8));
  }
}

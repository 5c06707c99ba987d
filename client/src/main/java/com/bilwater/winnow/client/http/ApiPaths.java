package com.bilwater.winnow.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;

/** Builds the paths and queries of the API. */
public final class ApiPaths {
  private ApiPaths() {}

  public static String getJobPath(String jobId) {
    return "/v1/jobs/" + encodeComponent(jobId);
  }

  public static String encodeComponent(String value) {
    return URLEncoder.encode(value, UTF_8).replace("+", "%20");
  }
}

package com.bilwater.winnow.server.http;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A URL path in which a segment of the form <code>{name}</code> matches any non-empty segment. */
final class PathTemplate {
  private final String[] templateSegments;

  PathTemplate(String template) {
    templateSegments = template.split("/", -1);
  }

  /** Returns the parameters of {@code path} by name, or null if it does not match. */
  @Nullable Map<String, String> matchPath(String path) {
    String[] segments = path.split("/", -1);
    if (segments.length != templateSegments.length) {
      return null;
    }
    Map<String, String> parameters = new HashMap<>();
    for (int index = 0; index < segments.length; index++) {
      String expected = templateSegments[index];
      if (expected.startsWith("{") && !segments[index].isEmpty()) {
        parameters.put(expected.substring(1, expected.length() - 1), segments[index]);
      } else if (!expected.equals(segments[index])) {
        return null;
      }
    }
    return parameters;
  }
}

package com.bilwater.winnow.server.node;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** Facts about the running release. */
public final class ProcessInfo {
  private ProcessInfo() {}

  /** Returns the project version, which the build writes into a resource. */
  public static String getVersion() {
    return new String(readResource("/winnow-version.txt"), StandardCharsets.UTF_8).strip();
  }

  /** Returns a resource of the server module. */
  public static byte[] readResource(String name) {
    try (InputStream input = ProcessInfo.class.getResourceAsStream(name)) {
      return Objects.requireNonNull(input, name).readAllBytes();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}

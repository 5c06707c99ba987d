package com.bilwater.winnow.protocol.api;

/** The names of the API's own HTTP headers. */
public final class ApiHeaders {
  /**
   * {@code http} or {@code https}: the scheme of the cluster's own ports, which differs from the
   * client's if a proxy terminates TLS.
   */
  public static final String NODE_SCHEME = "Winnow-Node-Scheme";

  private ApiHeaders() {}
}

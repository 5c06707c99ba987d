package com.bilwater.winnow.protocol.api;

/** The names of the API's own HTTP headers. */
public final class ApiHeaders {
  /**
   * {@code http} or {@code https}: the scheme of the cluster's own ports, which differs from the
   * client's if a proxy terminates TLS.
   */
  public static final String NODE_SCHEME = "Winnow-Node-Scheme";

  /** Marks a status 503 for a request on which the cluster is still working, and a retry joins. */
  public static final String PENDING = "Winnow-Pending";

  /** The node's release, such as {@code 5.0.0}. Releases before 4.0.0 do not send it. */
  public static final String VERSION = "Winnow-Version";

  /** The major version of the nodes that this release's clients work with. */
  public static final String MAJOR_VERSION = "5";

  private ApiHeaders() {}
}

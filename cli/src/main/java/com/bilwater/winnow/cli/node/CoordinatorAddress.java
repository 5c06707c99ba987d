package com.bilwater.winnow.cli.node;

import com.bilwater.winnow.protocol.transport.Addresses;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A coordinator's host and its three consecutive ports: HTTP, node transport and Raft. */
public record CoordinatorAddress(String host, int nodePort) {
  private static final int DEFAULT_NODE_PORT = 7401;
  private static final Pattern ADDRESS =
      Pattern.compile("([\\w.-]+|\\[[\\p{XDigit}:.]+])(?::(\\d+))?");

  static CoordinatorAddress parseAddress(String text) {
    Matcher matcher = ADDRESS.matcher(text);
    if (matcher.matches()) {
      int port = matcher.group(2) == null ? DEFAULT_NODE_PORT : Integer.parseInt(matcher.group(2));
      if (port >= 2 && port <= 65_534) {
        return new CoordinatorAddress(matcher.group(1), port);
      }
    }
    throw new IllegalArgumentException(
        "'" + text + "' is not HOST or HOST:PORT with a port from 2 to 65534");
  }

  public int getHttpPort() {
    return nodePort - 1;
  }

  public int getRaftPort() {
    return nodePort + 1;
  }

  public String getNodeAddress() {
    return Addresses.formatAddress(host, nodePort);
  }

  String getRaftAddress() {
    return Addresses.formatAddress(host, getRaftPort());
  }

  public String getUrl(boolean tls) {
    return (tls ? "https://" : "http://") + Addresses.formatAddress(host, getHttpPort());
  }
}

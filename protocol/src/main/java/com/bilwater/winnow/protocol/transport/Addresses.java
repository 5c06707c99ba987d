package com.bilwater.winnow.protocol.transport;

import java.net.InetSocketAddress;

/** Converts between socket addresses and "host:port" strings; an IPv6 host is in brackets. */
public final class Addresses {
  private Addresses() {}

  /** Parses {@code address} and resolves its host; an unknown host gives an unresolved address. */
  public static InetSocketAddress parseAddress(String address) {
    InetSocketAddress parsed = parseUnresolvedAddress(address);
    return new InetSocketAddress(parsed.getHostString(), parsed.getPort());
  }

  /** Parses {@code address} without a name lookup. */
  static InetSocketAddress parseUnresolvedAddress(String address) {
    int colonIndex = address.lastIndexOf(':');
    try {
      return InetSocketAddress.createUnresolved(
          address.substring(0, colonIndex), Integer.parseInt(address.substring(colonIndex + 1)));
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "Address '" + address + "' must have the form host:port, with a port from 0 to 65535", e);
    }
  }

  /** Returns whether the host of {@code address} is a literal IPv4 loopback address. */
  public static boolean isLoopback(String address) {
    return address.startsWith("127.");
  }

  /** Returns "host:port". */
  public static String formatAddress(String host, int port) {
    return (host.contains(":") && !host.startsWith("[") ? "[" + host + "]" : host) + ":" + port;
  }
}

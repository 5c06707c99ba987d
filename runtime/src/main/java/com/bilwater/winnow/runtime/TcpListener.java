package com.bilwater.winnow.runtime;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.UnresolvedAddressException;

/** A listening socket of the operating system. */
final class TcpListener implements StreamListener {
  private static final int ACCEPT_BACKLOG = 4096;

  private final ServerSocketChannel channel;
  private final int port;

  private TcpListener(ServerSocketChannel channel) {
    this.channel = channel;
    port = channel.socket().getLocalPort();
  }

  static TcpListener bindAddress(InetSocketAddress address) throws IOException {
    ServerSocketChannel channel = ServerSocketChannel.open();
    try {
      channel.setOption(StandardSocketOptions.SO_REUSEADDR, true);
      return new TcpListener(channel.bind(address, ACCEPT_BACKLOG));
    } catch (IOException | UnresolvedAddressException e) {
      channel.close();
      throw e;
    }
  }

  @Override
  public int getPort() {
    return port;
  }

  @Override
  public boolean isOpen() {
    return channel.isOpen();
  }

  @Override
  public StreamSocket acceptSocket() throws IOException {
    SocketChannel accepted = channel.accept();
    return TcpSocket.wrapChannel(accepted, (InetSocketAddress) accepted.getRemoteAddress());
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}

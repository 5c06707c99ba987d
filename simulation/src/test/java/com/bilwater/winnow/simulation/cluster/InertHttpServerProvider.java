package com.bilwater.winnow.simulation.cluster;

import com.sun.net.httpserver.HttpContext;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsServer;
import com.sun.net.httpserver.spi.HttpServerProvider;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;

/**
 * Gives simulated workers an HTTP server that opens no socket and receives no request. The JDK's
 * server owns its threads and sockets, so uploads and downloads are not simulated.
 */
public final class InertHttpServerProvider extends HttpServerProvider {
  @Override
  public HttpServer createHttpServer(InetSocketAddress address, int backlog) {
    return new InertServer();
  }

  @Override
  public HttpsServer createHttpsServer(InetSocketAddress address, int backlog) {
    throw new UnsupportedOperationException("Simulated workers have no HTTPS");
  }

  private static final class InertServer extends HttpServer {
    private InetSocketAddress address;
    private Executor executor;

    @Override
    public void bind(InetSocketAddress address, int backlog) {
      this.address = address;
    }

    @Override
    public InetSocketAddress getAddress() {
      return address;
    }

    @Override
    public void setExecutor(Executor executor) {
      this.executor = executor;
    }

    @Override
    public Executor getExecutor() {
      return executor;
    }

    @Override
    public void start() {}

    @Override
    public void stop(int delaySeconds) {}

    @Override
    public HttpContext createContext(String path, HttpHandler handler) {
      return null;
    }

    @Override
    public HttpContext createContext(String path) {
      return null;
    }

    @Override
    public void removeContext(String path) {}

    @Override
    public void removeContext(HttpContext context) {}
  }
}

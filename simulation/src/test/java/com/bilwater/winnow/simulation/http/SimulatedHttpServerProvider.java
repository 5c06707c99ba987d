package com.bilwater.winnow.simulation.http;

import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.runtime.StreamListener;
import com.bilwater.winnow.runtime.StreamSocket;
import com.sun.net.httpserver.HttpContext;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsServer;
import com.sun.net.httpserver.spi.HttpServerProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;

/**
 * Replaces the JDK's HTTP server, which owns its threads and sockets, with one that serves an
 * {@link HttpMessage} per simulated connection.
 */
public final class SimulatedHttpServerProvider extends HttpServerProvider {
  @Override
  public HttpServer createHttpServer(InetSocketAddress address, int backlog) throws IOException {
    HttpServer server = new Server();
    if (address != null) {
      server.bind(address, backlog);
    }
    return server;
  }

  @Override
  public HttpsServer createHttpsServer(InetSocketAddress address, int backlog) {
    throw new UnsupportedOperationException("Simulated nodes have no HTTPS");
  }

  private static final class Server extends HttpServer {
    private StreamListener listener;
    private InetSocketAddress address;
    private Executor executor;
    private HttpHandler handler;

    @Override
    public void bind(InetSocketAddress requested, int backlog) throws IOException {
      listener = NodeRuntime.getCurrent().openListener(requested);
      address = InetSocketAddress.createUnresolved(requested.getHostString(), listener.getPort());
    }

    @Override
    public void start() {
      NodeRuntime.getCurrent().startThread("http-listener", this::acceptConnections);
    }

    private void acceptConnections() {
      try {
        while (true) {
          StreamSocket socket = listener.acceptSocket();
          executor.execute(() -> serveConnection(socket));
        }
      } catch (IOException _) {
        // The server has stopped.
      }
    }

    private void serveConnection(StreamSocket socket) {
      try (socket) {
        SimulatedExchange exchange = new SimulatedExchange(HttpMessage.readFrom(socket));
        boolean failed = false;
        try {
          handler.handle(exchange);
        } catch (IOException _) {
          failed = true;
        }
        if (exchange.getResponseCode() >= 0) {
          exchange.createResponse(failed).writeTo(socket);
        }
      } catch (IOException _) {
        // The client has gone.
      }
    }

    @Override
    public void stop(int delaySeconds) {
      try {
        if (listener != null) {
          listener.close();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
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

    /** Passes every request to {@code newHandler}, and returns no context. */
    @Override
    public HttpContext createContext(String path, HttpHandler newHandler) {
      handler = newHandler;
      return null;
    }

    @Override
    public HttpContext createContext(String path) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void removeContext(String path) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void removeContext(HttpContext context) {
      throw new UnsupportedOperationException();
    }
  }
}

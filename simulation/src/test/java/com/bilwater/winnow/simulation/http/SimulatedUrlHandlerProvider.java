package com.bilwater.winnow.simulation.http;

import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.runtime.StreamSocket;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.net.spi.URLStreamHandlerProvider;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Sends the requests of every {@code http:} URL through the calling node's simulated sockets. */
public final class SimulatedUrlHandlerProvider extends URLStreamHandlerProvider {
  @Override
  public URLStreamHandler createURLStreamHandler(String protocol) {
    return !protocol.equals("http")
        ? null
        : new URLStreamHandler() {
          @Override
          protected URLConnection openConnection(URL url) {
            return new Connection(url);
          }

          @Override
          protected URLConnection openConnection(URL url, Proxy proxy) {
            return new Connection(url);
          }
        };
  }

  /** Its read timeout limits the whole exchange. It follows no redirect. */
  private static final class Connection extends HttpURLConnection {
    private final ByteArrayOutputStream requestBody = new ByteArrayOutputStream();
    private HttpMessage response;

    Connection(URL url) {
      super(url);
    }

    @Override
    public void connect() throws IOException {
      if (response != null) {
        return;
      }
      Map<String, List<String>> headers = new TreeMap<>(getRequestProperties());
      headers.put("Content-Length", List.of(Integer.toString(requestBody.size())));
      NodeRuntime runtime = NodeRuntime.getCurrent();
      try (StreamSocket socket =
          runtime.openSocket(InetSocketAddress.createUnresolved(url.getHost(), url.getPort()))) {
        socket.setDeadline(runtime.getTimeNanos() + Duration.ofMillis(getReadTimeout()).toNanos());
        socket.connect();
        new HttpMessage(List.of(method, url.getFile()), headers, requestBody.toByteArray(), false)
            .writeTo(socket);
        response = HttpMessage.readFrom(socket);
      }
    }

    @Override
    public OutputStream getOutputStream() {
      return requestBody;
    }

    @Override
    public int getResponseCode() throws IOException {
      connect();
      return Integer.parseInt(response.subject().getFirst());
    }

    @Override
    public InputStream getInputStream() throws IOException {
      connect();
      return getErrorStream();
    }

    @Override
    public InputStream getErrorStream() {
      InputStream end =
          new InputStream() {
            @Override
            public int read() throws IOException {
              if (response.truncated()) {
                throw new EOFException("The response from " + url + " is truncated");
              }
              return -1;
            }
          };
      return new SequenceInputStream(new ByteArrayInputStream(response.body()), end);
    }

    @Override
    public String getHeaderField(String name) {
      return response.parseHeaders().getFirst(name);
    }

    @Override
    public Map<String, List<String>> getHeaderFields() {
      return response.parseHeaders();
    }

    @Override
    public void disconnect() {}

    @Override
    public boolean usingProxy() {
      return false;
    }
  }
}

package com.bilwater.winnow.server.http;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.ApiHeaders;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.security.TlsSettings;
import com.bilwater.winnow.protocol.transport.Addresses;
import com.bilwater.winnow.server.node.ProcessInfo;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's HTTP or HTTPS port: routing, the bearer check, limits and error responses. Each request
 * runs on its own virtual thread.
 */
public final class HttpEndpoint implements AutoCloseable {
  /** The option that the JVM of an endpoint needs. */
  public static final String JVM_OPTION =
      "--add-opens=jdk.httpserver/sun.net.httpserver=ALL-UNNAMED";

  private static final String MAX_CONNECTIONS_PROPERTY = "jdk.httpserver.maxConnections";
  private static final String VERSION = ProcessInfo.getVersion();
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpEndpoint.class);
  private static final int ACCEPT_BACKLOG = 1024;

  static {
    // The JDK reads these once, when its first server is created.
    Map.of(
            "sun.net.httpserver.nodelay",
            "true",
            "sun.net.httpserver.maxReqHeaderSize",
            "16384",
            "sun.net.httpserver.maxIdleConnections",
            "64",
            MAX_CONNECTIONS_PROPERTY,
            // A TLS connection holds about 100 KiB of buffers; allow a third of the heap.
            Long.toString(Math.min(4096, Runtime.getRuntime().maxMemory() / (300 << 10))))
        .forEach(System.getProperties()::putIfAbsent);
  }

  /** Serves one request. A {@link WinnowException} becomes an error response with its reason. */
  @FunctionalInterface
  public interface Handler {
    void handleCall(HttpCall call) throws IOException;
  }

  private record Route(String method, PathTemplate path, boolean authenticated, Handler handler) {}

  private final HttpServer server;
  private final ClusterCredentials credentials;
  private final List<Route> routes = new CopyOnWriteArrayList<>();
  private final StallWatchdog watchdog = new StallWatchdog();
  private final ConnectionEvictor evictor = new ConnectionEvictor();

  private HttpEndpoint(HttpServer server, ClusterCredentials credentials) {
    this.server = server;
    this.credentials = credentials;
    evictor.watchServer(server, Integer.parseInt(System.getProperty(MAX_CONNECTIONS_PROPERTY)));
  }

  /** Listens on "host:port", where port 0 selects a free one. Requests wait for {@link #start}. */
  public static HttpEndpoint bind(
      String address, ClusterCredentials credentials, boolean tlsEnabled) throws IOException {
    HttpServer server = tlsEnabled ? createHttpsServer(credentials) : HttpServer.create();
    try {
      server.bind(Addresses.parseAddress(address), ACCEPT_BACKLOG);
    } catch (IOException e) {
      server.stop(0);
      throw new IOException("Cannot listen on " + address + ": " + e.getMessage(), e);
    }
    return new HttpEndpoint(server, credentials);
  }

  /** Adds a route, such as {@code /v1/jobs/{job}}, that requires the bearer token. */
  public void addRoute(String method, String pathTemplate, Handler handler) {
    routes.add(new Route(method, new PathTemplate(pathTemplate), true, handler));
  }

  /** Adds a route that requires no credential. It must reveal nothing about jobs or nodes. */
  public void addPublicRoute(String method, String pathTemplate, Handler handler) {
    routes.add(new Route(method, new PathTemplate(pathTemplate), false, handler));
  }

  /** Starts serving requests. */
  public void start() {
    server.createContext("/", this::handleExchange);
    server.setExecutor(request -> evictor.startRequest(request, watchdog::startRequestThread));
    server.start();
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  /** Returns the base URL of this endpoint for clients that reach it at {@code host}. */
  public String getUrl(String host) {
    return getScheme() + "://" + Addresses.formatAddress(host, getPort());
  }

  private String getScheme() {
    return server instanceof HttpsServer ? "https" : "http";
  }

  @Override
  public void close() {
    watchdog.close();
    server.stop(0);
  }

  private static HttpsServer createHttpsServer(ClusterCredentials credentials) throws IOException {
    HttpsConfigurator configurator =
        new HttpsConfigurator(credentials.getSslContext()) {
          @Override
          public void configure(HttpsParameters parameters) {
            parameters.setSSLParameters(TlsSettings.createHttpsParameters());
          }
        };
    HttpsServer server = HttpsServer.create();
    server.setHttpsConfigurator(configurator);
    return server;
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    StallWatchdog.Deadline deadline = watchdog.getCurrentDeadline();
    deadline.disarm();
    HttpCall call = new HttpCall(exchange, deadline);
    call.setHeader(ApiHeaders.NODE_SCHEME, getScheme());
    call.setHeader(ApiHeaders.VERSION, VERSION);
    try {
      dispatchCall(call);
    } catch (ResultAbsentException e) {
      call.sendError(409, e.getReason());
    } catch (WinnowException e) {
      call.sendError(e.getReason());
    } catch (RuntimeException e) {
      LOGGER.error("{} failed", exchange.getRequestURI().getRawPath(), e);
      call.sendError(new Reason(ErrorCode.INTERNAL_ERROR, "Request failed: " + e));
    }
    // Not in a finally block: an exception must drop the connection, not end the body normally.
    deadline.arm();
    // The exchange's own close hides a failure, after which the JDK counts the connection for ever.
    exchange.getResponseBody().close();
  }

  private void dispatchCall(HttpCall call) throws IOException {
    String method = call.isHeadRequest() ? "GET" : call.getExchange().getRequestMethod();
    String path = call.getExchange().getRequestURI().getPath();
    boolean pathExists = false;
    for (Route route : routes) {
      Map<String, String> parameters = route.path().matchPath(path);
      pathExists |= parameters != null;
      if (parameters != null && route.method().equals(method)) {
        if (route.authenticated()) {
          requireBearerToken(call);
        }
        call.setPathParameters(parameters);
        route.handler().handleCall(call);
        return;
      }
    }
    requireBearerToken(call);
    call.sendError(
        pathExists ? 405 : 404,
        new Reason(ErrorCode.INVALID_PARAMETER, "This API has no " + method + " " + path));
  }

  private void requireBearerToken(HttpCall call) throws IOException {
    String prefix = "Bearer ";
    String header = call.getExchange().getRequestHeaders().getFirst("Authorization");
    String token =
        header != null && header.regionMatches(true, 0, prefix, 0, prefix.length())
            ? header.substring(prefix.length()).strip()
            : "";
    if (!credentials.isClientToken(token)) {
      call.setHeader("WWW-Authenticate", "Bearer");
      throw new WinnowException(
          ErrorCode.UNAUTHENTICATED,
          "The request lacks the cluster's current client.token; send it as 'Authorization: Bearer"
              + " TOKEN'");
    }
    evictor.protectRequest();
    call.setAccessCheck(
        () -> {
          if (!credentials.isClientToken(token)) {
            throw new IOException("The request's client.token has been revoked");
          }
        });
  }
}

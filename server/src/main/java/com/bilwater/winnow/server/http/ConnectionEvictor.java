package com.bilwater.winnow.server.http;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;

/**
 * Keeps the JDK's server below its connection limit, at which it rejects every new connection, by
 * closing the oldest one that has not shown a token.
 *
 * <p>No public interface reveals a connection before its first byte, so this replaces a field of
 * JDK 25's {@code ServerImpl}. It needs {@link HttpEndpoint#JVM_OPTION}.
 */
final class ConnectionEvictor {
  /** So few silent connections or unauthenticated requests are not what fills a server. */
  private static final int MIN_GROUP_SIZE = 8;

  /** The room for connections that are accepted before an interrupted request has ended. */
  private static final int SPARE_CONNECTION_COUNT = 4;

  /** The threads of requests that have shown no token, oldest first. Guarded by this. */
  private final SequencedSet<Thread> unauthenticatedThreads = new LinkedHashSet<>();

  /** Must precede the start of {@code httpServer}, and ignores one that is not the JDK's. */
  void watchServer(HttpServer httpServer, int maxConnectionCount) {
    if (httpServer.getClass().getModule() != HttpServer.class.getModule()) {
      return;
    }
    try {
      Object server = openField(httpServer, "server").get(httpServer);
      openField(server, "newlyAcceptedConnections")
          .set(
              server,
              Collections.synchronizedSet(new SilentConnections(server, maxConnectionCount)));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("The HTTP server of this JDK is not that of JDK 25", e);
    }
  }

  private static Field openField(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  /** Starts {@code request}, which can be evicted until it calls {@link #protectRequest}. */
  synchronized void startRequest(Runnable request, Function<Runnable, Thread> threadStarter) {
    unauthenticatedThreads.add(
        threadStarter.apply(
            () -> {
              try {
                request.run();
              } finally {
                var _ = removeCurrentThread();
              }
            }));
  }

  /** Exempts the calling thread's request, which has shown a token, or throws if it is evicted. */
  void protectRequest() throws IOException {
    if (!removeCurrentThread()) {
      throw new IOException("The connection was evicted before its token was checked");
    }
  }

  private synchronized boolean removeCurrentThread() {
    return unauthenticatedThreads.remove(Thread.currentThread());
  }

  /** Evicts a request if requests are the larger group, so that either flood spares the other. */
  private synchronized boolean tryEvictRequest(int silentCount) {
    if (unauthenticatedThreads.size() <= Math.max(silentCount, MIN_GROUP_SIZE)) {
      return false;
    }
    unauthenticatedThreads.removeFirst().interrupt();
    return true;
  }

  /** The connections that have sent nothing, oldest first. The dispatcher adds each new one. */
  @SuppressWarnings("serial")
  private final class SilentConnections extends LinkedHashSet<Object> {
    private final Object server;
    private final Set<?> allConnections;
    private final Method closeMethod;
    private final int maxConnectionCount;

    SilentConnections(Object server, int maxConnectionCount) throws ReflectiveOperationException {
      this.server = server;
      this.maxConnectionCount = maxConnectionCount;
      allConnections = (Set<?>) openField(server, "allConnections").get(server);
      Class<?> connectionClass = Class.forName("sun.net.httpserver.HttpConnection");
      closeMethod = server.getClass().getDeclaredMethod("closeConnection", connectionClass);
      closeMethod.setAccessible(true);
    }

    @Override
    public boolean add(Object connection) {
      if (allConnections.size() >= maxConnectionCount - SPARE_CONNECTION_COUNT
          && !tryEvictRequest(size())
          && size() > MIN_GROUP_SIZE) {
        try {
          closeMethod.invoke(server, getFirst());
        } catch (ReflectiveOperationException e) {
          throw new IllegalStateException("Cannot close a silent connection", e);
        }
      }
      return super.add(connection);
    }
  }
}

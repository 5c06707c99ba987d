package com.bilwater.winnow.server.storage.read;

import com.bilwater.winnow.protocol.transport.ElasticExecutor;
import com.bilwater.winnow.runtime.NodeLocal;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts one session's fetches in order, at most {@link #MAX_CONCURRENT_FETCHES} at once, on
 * threads that all sessions share. A fetch must not throw.
 */
final class FetchExecutor implements Executor {
  /** A merge has one request per run, and the first to each worker includes a handshake. */
  static final int MAX_CONCURRENT_FETCHES = 48;

  private static final int MAX_PLATFORM_THREADS = 16;

  /** A handshake takes about as long as this many small fetches. */
  private static final int FETCHES_PER_CONNECTION = 4;

  private static final NodeLocal<ElasticExecutor> THREADS =
      new NodeLocal<>(() -> new ElasticExecutor("block-fetch"));

  private final Queue<Runnable> queuedFetches = new ArrayDeque<>();
  private final Map<String, Peer> peersByAddress = new HashMap<>();
  private int threadCount;

  private static final class Peer {
    final Queue<Runnable> queuedFetches = new ArrayDeque<>(FETCHES_PER_CONNECTION);
    int connectionCount;
  }

  /** Runs the fetches of {@code address} one after another, unless many of them wait. */
  void executeForPeer(String address, Runnable fetch) {
    Peer peer;
    synchronized (this) {
      peer = peersByAddress.computeIfAbsent(address, _ -> new Peer());
      peer.queuedFetches.add(fetch);
      if (peer.queuedFetches.size() <= FETCHES_PER_CONNECTION * peer.connectionCount) {
        return;
      }
      peer.connectionCount++;
    }
    execute(
        () ->
            runFetches(
                takeFetchOrReleaseConnection(peer), () -> takeFetchOrReleaseConnection(peer)));
  }

  @Override
  public void execute(Runnable fetch) {
    synchronized (this) {
      if (threadCount == MAX_CONCURRENT_FETCHES) {
        queuedFetches.add(fetch);
        return;
      }
      threadCount++;
    }
    THREADS
        .getValue()
        .executeAction(
            () -> runFetches(fetch, this::takeFetchOrReleaseThread), MAX_PLATFORM_THREADS);
  }

  private static void runFetches(
      @Nullable Runnable firstFetch, Supplier<@Nullable Runnable> nextFetch) {
    for (Runnable fetch = firstFetch; fetch != null; fetch = nextFetch.get()) {
      fetch.run();
      // The interrupt that cancelled one fetch must not cancel the next.
      var _ = Thread.interrupted();
    }
  }

  private synchronized @Nullable Runnable takeFetchOrReleaseConnection(Peer peer) {
    if (peer.queuedFetches.isEmpty()) {
      peer.connectionCount--;
    }
    return peer.queuedFetches.poll();
  }

  private synchronized @Nullable Runnable takeFetchOrReleaseThread() {
    if (queuedFetches.isEmpty()) {
      threadCount--;
    }
    return queuedFetches.poll();
  }
}

package com.bilwater.winnow.server.migration;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.MigrationMessage;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.node.MonotonicClock;
import com.bilwater.winnow.server.storage.StorageService;
import java.lang.foreign.Arena;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs a worker's {@link ChecksumSearch}es, one at a time. A search changes nothing and ends when
 * its caller stops asking, so any worker can repeat it. Thread-safe.
 */
public final class ChecksumService implements AutoCloseable {
  /** How long a request waits for its search. */
  static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private static final Duration ABANDONMENT_TIMEOUT = Duration.ofSeconds(10);

  private record SearchKey(JobLease lease, long searchId) {}

  private record Search(Future<Message> reply, AtomicLong lastPollMillis) {}

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final StorageService storage;
  private final RpcClient<Message> client;
  private final Map<SearchKey, Search> searches = new ConcurrentHashMap<>();
  private final ExecutorService executor =
      runtime.createFixedPool(runtime.createThreadFactory("migration"), 1, Duration.ofMinutes(1));

  public ChecksumService(StorageService storage, RpcClient<Message> client) {
    this.storage = storage;
    this.client = client;
  }

  public Message handleRequest(MigrationMessage.FindChecksums request) throws InterruptedException {
    searches.values().removeIf(search -> isAbandoned(search.lastPollMillis()));
    SearchKey key = new SearchKey(request.lease(), request.searchId());
    Search search = searches.computeIfAbsent(key, _ -> startSearch(request));
    search.lastPollMillis().set(MonotonicClock.getTimeMillis());
    try {
      Message reply = runtime.awaitResult(search.reply(), POLL_INTERVAL);
      searches.remove(key);
      return reply;
    } catch (TimeoutException _) {
      return new MigrationMessage.SearchPending();
    } catch (ExecutionException e) {
      searches.remove(key);
      throw new WinnowException(
          ErrorCode.INTERNAL_ERROR,
          "The migration of job %d failed: %s".formatted(request.lease().jobId(), e.getCause()),
          e);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private Search startSearch(MigrationMessage.FindChecksums request) {
    AtomicLong lastPollMillis = new AtomicLong(MonotonicClock.getTimeMillis());
    Runnable cancellationCheck =
        () -> {
          if (isAbandoned(lastPollMillis) || executor.isShutdown()) {
            throw new WinnowException(ErrorCode.CANCELLED, "No caller awaits the search");
          }
        };
    Callable<Message> search =
        () -> {
          try (Arena arena = Arena.ofShared()) {
            return new ChecksumSearch(
                    request,
                    storage,
                    client,
                    cancellationCheck,
                    arena.allocate(DigestChecker.BUFFER_BYTES))
                .findChecksums();
          }
        };
    return new Search(executor.submit(search), lastPollMillis);
  }

  private static boolean isAbandoned(AtomicLong lastPollMillis) {
    return MonotonicClock.getTimeMillis() - lastPollMillis.get() > ABANDONMENT_TIMEOUT.toMillis();
  }
}

package com.bilwater.winnow.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.BlockMessage.BlockList;
import com.bilwater.winnow.protocol.message.BlockMessage.ListBlocks;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.DelegatingStreamHandler;
import com.bilwater.winnow.protocol.transport.FrameHandler;
import com.bilwater.winnow.protocol.transport.MessageStream;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.RpcServer;
import com.bilwater.winnow.protocol.transport.StreamHandler;
import com.bilwater.winnow.server.storage.store.StorageEnvironment;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A storage service behind a loopback server, with injectable faults. */
public final class TestNode implements StorageEnvironment, AutoCloseable {
  public final Path directory;
  public final Set<String> suspectAddresses = ConcurrentHashMap.newKeySet();

  /** The record limit of each credit that a reader has granted. */
  public final List<Long> creditedRecordCounts = Collections.synchronizedList(new ArrayList<>());

  /** Replaces the holder's end of each stream. */
  public volatile UnaryOperator<MessageStream<Message>> streamFilter = stream -> stream;

  /** The record count of each group of pages that a writer has sent. */
  public final List<Long> writtenRecordCounts = new CopyOnWriteArrayList<>();

  /** Replaces or delays replies. */
  public volatile ReplyFilter replyFilter = (_, reply) -> reply;

  private final List<Message> requests = Collections.synchronizedList(new ArrayList<>());
  private final Map<Long, Integer> epochs = new ConcurrentHashMap<>();
  private final List<Runnable> delayedCredits = new ArrayList<>();
  private final CountDownLatch resumed = new CountDownLatch(1);
  private final Semaphore receivedRequests = new Semaphore(0);
  private final RpcClient<Message> client;
  private final RpcServer<Message> server;
  private volatile boolean paused;
  private volatile StorageService storage;

  /** Replaces or delays the replies of this node. */
  public interface ReplyFilter {
    Message filterReply(Message request, Message reply) throws IOException;
  }

  TestNode(Path directory, RpcServer<Message> server, RpcClient<Message> client)
      throws IOException {
    this.directory = directory;
    this.server = server;
    this.client = client;
    storage = new StorageService(directory, Long.MAX_VALUE, 1, 0, this, client);
    server.start(
        request -> {
          requests.add(request);
          receivedRequests.release();
          if (paused) {
            resumed.await();
          }
          return replyFilter.filterReply(request, storage.handleRequest((BlockMessage) request));
        },
        new FrameHandler<>() {
          @Override
          public StreamHandler<Message> acceptStream(
              Message request, MessageStream<Message> stream) {
            requests.add(request);
            receivedRequests.release();
            return delayCredits(storage.acceptStream(request, streamFilter.apply(stream)));
          }
        });
  }

  private StreamHandler<Message> delayCredits(StreamHandler<Message> handler) {
    return new DelegatingStreamHandler<>(handler) {
      @Override
      public void handlePages(MemorySegment pages, long recordCount) {
        writtenRecordCounts.add(recordCount);
        handler.handlePages(pages, recordCount);
      }

      @Override
      public void handleCredit(long byteCount, long recordCount) {
        creditedRecordCounts.add(recordCount);
        synchronized (delayedCredits) {
          if (paused && resumed.getCount() > 0) {
            delayedCredits.add(() -> handler.handleCredit(byteCount, recordCount));
          } else {
            handler.handleCredit(byteCount, recordCount);
          }
        }
      }
    };
  }

  public StorageService getStorage() {
    return storage;
  }

  public void restartStorage(long maxDiskBytes) throws IOException {
    restartStorage(maxDiskBytes, 0);
  }

  public void restartStorage(long maxDiskBytes, long spareBytes) throws IOException {
    storage.close();
    storage = new StorageService(directory, maxDiskBytes, 1, spareBytes, this, client);
  }

  public int getConnectionCount() {
    return server.getConnectionCount();
  }

  public void pauseRequests() {
    receivedRequests.drainPermits();
    paused = true;
  }

  public void awaitPausedRequest() throws InterruptedException {
    assertThat(receivedRequests.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
  }

  public void resumeRequests() {
    synchronized (delayedCredits) {
      resumed.countDown();
      delayedCredits.forEach(Runnable::run);
      delayedCredits.clear();
    }
  }

  public <T> List<T> getRequests(Class<T> type) {
    return List.copyOf(requests).stream().filter(type::isInstance).map(type::cast).toList();
  }

  public Message sendRequest(Message request) {
    return sendAsync(request).join();
  }

  public CompletableFuture<Message> sendAsync(Message request) {
    return client.callAsync(getAddress(), request, Duration.ofMinutes(1));
  }

  /** Lists the replicas, and asks for the checksums that the listing omits. */
  public List<BlockInfo> listBlocks() {
    return getListing().blocks().stream().map(this::addChecksum).toList();
  }

  public BlockList getListing() {
    return (BlockList) sendRequest(new ListBlocks(StorageFixture.LEASE));
  }

  private BlockInfo addChecksum(BlockInfo block) {
    var request =
        new BlockMessage.CheckBlock(
            StorageFixture.LEASE.jobId(), block.blockId(), BlockInfo.UNKNOWN_CHECKSUM);
    return !block.hasChecksum() && sendRequest(request) instanceof BlockMessage.BlockVerified reply
        ? block.withChecksum(reply.checksum())
        : block;
  }

  public List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }

  @Override
  public String getAddress() {
    return "127.0.0.1:" + server.getPort();
  }

  @Override
  public void checkLease(JobLease lease) {
    if (epochs.merge(lease.jobId(), lease.epoch(), Math::max) > lease.epoch()) {
      throw new WinnowException(ErrorCode.STALE_EPOCH, lease + " is fenced");
    }
  }

  @Override
  public boolean isSuspect(String address) {
    return suspectAddresses.contains(address);
  }

  @Override
  public void close() {
    server.close();
    resumeRequests();
    storage.close();
  }
}

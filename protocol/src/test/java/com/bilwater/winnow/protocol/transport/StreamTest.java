package com.bilwater.winnow.protocol.transport;

import static com.bilwater.winnow.protocol.transport.TransportFixture.TIMEOUT;
import static com.bilwater.winnow.protocol.transport.TransportFixture.getAddress;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "tlsEnabled={0}")
@ValueSource(booleans = {false, true})
@Timeout(120)
class StreamTest {
  private static final Reason REFUSAL = new Reason(ErrorCode.INSUFFICIENT_DISK, "full");
  private static ClusterCredentials credentials;

  private final TransportOptions options;
  private final Node first;
  private final Node second;

  StreamTest(boolean tlsEnabled) throws IOException {
    options = TransportOptions.createDefault(tlsEnabled);
    first = new Node();
    second = new Node();
  }

  @BeforeAll
  static void generateCredentials(@TempDir Path directory) throws IOException {
    credentials = ClusterCredentials.generateWithCertificates(directory, List.of());
  }

  @AfterEach
  void closeNodes() {
    first.server.close();
    second.server.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 16_384, 5_000_003})
  void deliversHeadersPagesAndTrailerInOrder(int byteCount) throws Exception {
    byte[] content = new byte[byteCount];
    new Random(1).nextBytes(content);
    End reader = openStream("read", byteCount);
    reader.stream.grantCredit(MemorySegment.ofArray(new byte[byteCount + 7]), 10);
    End holder = second.accepted.take();
    assertThat(holder.events.take()).isEqualTo(List.of(byteCount + 7L, 10L));

    Semaphore sent = new Semaphore(0);
    holder.stream.sendHeader("before");
    assertThat(holder.stream.trySendPages(MemorySegment.ofArray(content), 9, sent::release))
        .isTrue();
    holder.stream.sendHeader("after");
    holder.stream.endStream("end");

    assertThat(reader.takeEvents(4))
        .containsExactly("before", List.of(ByteBuffer.wrap(content), 9L), "after", "end");
    sent.acquire();
  }

  @Test
  void refusesPagesBeyondTheCredit() throws Exception {
    End reader = openStream("read", 0);
    End holder = second.accepted.take();
    assertThat(holder.trySendBytes(0, 0)).isFalse();
    reader.stream.grantCredit(MemorySegment.ofArray(new byte[100]), 10);
    holder.events.take();

    assertThat(holder.trySendBytes(101, 10)).isFalse();
    assertThat(holder.trySendBytes(100, 11)).isFalse();
    assertThat(holder.trySendBytes(1, 1)).isTrue();
    assertThat(holder.trySendBytes(1, 1)).isFalse();
  }

  @Test
  void joinsThePartsOfOneCredit() throws Exception {
    End reader = openStream("read", 0);
    reader.stream.grantCredit(MemorySegment.ofArray(new byte[100]), 10);
    End holder = second.accepted.take();
    holder.events.take();

    assertThat(holder.stream.trySendPart(MemorySegment.ofArray(new byte[60]), () -> {})).isTrue();
    assertThat(holder.trySendBytes(41, 10)).isFalse();
    assertThat(holder.trySendBytes(40, 10)).isTrue();

    assertThat(reader.events.take()).isEqualTo(List.of(ByteBuffer.allocate(100), 10L));
  }

  @Test
  void answersTheTrailerOfTheOpener() throws Exception {
    End writer = openStream("write", 0);
    writer.stream.endStream("finished");
    End holder = second.accepted.take();
    assertThat(holder.events.take()).isEqualTo("finished");

    holder.stream.endStream("stored");

    assertThat(writer.events.take()).isEqualTo("stored");
  }

  @Test
  void reportsRefusalsAndNetworkFailuresAsResets() throws Exception {
    BlockingQueue<String> disconnected = new LinkedBlockingQueue<>();
    first.client.addDisconnectListener(disconnected::add);
    assertThat(openStream("refuse", 0).events.take()).isEqualTo(REFUSAL);
    End open = openStream("read", 0);
    second.accepted.take();

    second.server.close();

    assertThat(((Reason) open.events.take()).code()).isEqualTo(ErrorCode.CLUSTER_UNAVAILABLE);
    assertThat(disconnected.take()).isEqualTo(second.address);
    assertThat(((Reason) openStream("read", 0).events.take()).message()).contains("refused");
  }

  @Test
  void leavesGrantedBufferUntouchedAfterReset() throws Exception {
    byte[] buffer = new byte[32 << 20];
    byte[] content = new byte[buffer.length];
    Arrays.fill(content, (byte) 1);
    End reader = openStream("read", buffer.length);
    reader.stream.grantCredit(MemorySegment.ofArray(buffer), 1);
    End holder = second.accepted.take();
    holder.events.take();
    Semaphore sent = new Semaphore(0);
    assertThat(holder.stream.trySendPages(MemorySegment.ofArray(content), 1, sent::release))
        .isTrue();

    reader.stream.resetStream(REFUSAL);
    Arrays.fill(buffer, (byte) 0);

    assertThat(holder.events.take()).isEqualTo(REFUSAL);
    sent.acquire();
    assertThat(openStream("refuse", buffer.length).events.take()).isEqualTo(REFUSAL);
    assertThat(Arrays.mismatch(buffer, new byte[buffer.length])).isEqualTo(-1);
  }

  @Test
  void passesDeclinedMessagesAndCallsToTheRequestHandler() throws Exception {
    String large = "x".repeat(200_000);
    for (String message : List.of("loop", "thread", large)) {
      first.client.sendMessage(second.address, message);
    }

    assertThat(List.of(second.messages.take(), second.messages.take(), second.messages.take()))
        .containsExactlyInAnyOrder("loop on loop", "thread", large);
    assertThat(first.client.call(second.address, "loop", TIMEOUT)).isEqualTo("loop on loop");
  }

  @Test
  void usesOneConnectionInBothDirections() throws Exception {
    first.client.call(second.address, "loop", TIMEOUT);
    second.client.call(first.address, "loop", TIMEOUT);

    assertThat(first.server.getConnectionCount()).isZero();
    assertThat(second.server.getConnectionCount()).isOne();
  }

  @Test
  void opensNoControlConnectionForASmallStreamBesideABulkOne() throws Exception {
    for (long expectedBytes : new long[] {1 << 20, 0}) {
      End opened = openStream("write", expectedBytes);
      second.accepted.take().stream.endStream("stored");
      assertThat(opened.events.take()).isEqualTo("stored");
    }

    assertThat(second.server.getConnectionCount()).isOne();
  }

  @Test
  void keepsOneOfTwoSimultaneousConnectionsAndLosesNothing() throws Exception {
    first.client.sendMessage(second.address, "one");
    second.client.sendMessage(first.address, "two");
    End opened = openStream("write", 0);
    assertThat(second.messages.take()).isEqualTo("one");
    assertThat(first.messages.take()).isEqualTo("two");
    second.accepted.take().stream.endStream("stored");
    assertThat(opened.events.take()).isEqualTo("stored");

    while (first.server.getConnectionCount() + second.server.getConnectionCount() != 1) {
      Thread.sleep(1);
    }
  }

  @Test
  void rejectsBlockingCallOnTheLoop() {
    assertThatThrownBy(() -> first.client.call(second.address, "nested", TIMEOUT))
        .hasMessageContaining("not allowed on an event loop");
  }

  private End openStream(String request, long expectedBytes) {
    End end = new End();
    first.client.openStream(second.address, request, StreamPriority.TASK, expectedBytes, end);
    return end;
  }

  private final class Node implements FrameHandler<String> {
    final BlockingQueue<End> accepted = new LinkedBlockingQueue<>();
    final BlockingQueue<String> messages = new LinkedBlockingQueue<>();
    final RpcServer<String> server =
        RpcServer.bind("127.0.0.1:0", String.class, credentials, options);
    final String address = getAddress(server);
    final RpcClient<String> client = server.getClient(address);

    Node() throws IOException {
      server.start(
          request -> {
            messages.add(request);
            return request;
          },
          this);
    }

    @Override
    public boolean handleMessage(String message, int encodedBytes) {
      return message.equals("loop") && messages.add("loop on loop");
    }

    @Override
    public CompletableFuture<String> startCall(String request) {
      try {
        return CompletableFuture.completedFuture(
            request.equals("nested") ? client.call(address, "loop", TIMEOUT) : "loop on loop");
      } catch (TransportException e) {
        return CompletableFuture.failedFuture(e);
      }
    }

    @Override
    public StreamHandler<String> acceptStream(String request, MessageStream<String> stream) {
      if (request.equals("refuse")) {
        throw new WinnowException(REFUSAL.code(), REFUSAL.message());
      }
      End end = new End();
      end.handleOpen(stream);
      accepted.add(end);
      return end;
    }
  }

  private static final class End implements StreamHandler<String> {
    final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    MessageStream<String> stream;

    boolean trySendBytes(int byteCount, long recordCount) {
      return stream.trySendPages(MemorySegment.ofArray(new byte[byteCount]), recordCount, () -> {});
    }

    List<Object> takeEvents(int count) throws InterruptedException {
      List<Object> taken = new ArrayList<>();
      while (taken.size() < count) {
        taken.add(events.take());
      }
      return taken;
    }

    @Override
    public void handleOpen(MessageStream<String> opened) {
      stream = opened;
    }

    @Override
    public void handleHeader(String header) {
      events.add(header);
    }

    @Override
    public void handleCredit(long byteCount, long recordCount) {
      events.add(List.of(byteCount, recordCount));
    }

    @Override
    public void handlePages(MemorySegment pages, long recordCount) {
      events.add(List.of(pages.asByteBuffer(), recordCount));
    }

    @Override
    public void handleEnd(String trailer) {
      events.add(trailer);
    }

    @Override
    public void handleReset(Reason reason) {
      events.add(reason);
    }
  }
}

package com.bilwater.winnow.server.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.core.memory.HeapUse;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.transport.MessageStream;
import com.bilwater.winnow.protocol.transport.StreamHandler;
import com.bilwater.winnow.protocol.transport.StreamPriority;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.source.InputStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class PartStreamHandlerTest {
  private static final int PART_BYTES = 128 << 10;

  private final HeapAccount heap = new HeapAccount(36 << 20);
  private final InputStore store = InputStores.createUnrestricted(Map.of());
  @AutoClose private final InputCallExecutor calls = new InputCallExecutor(1, 0);
  private final PartStreamHandler handler = new PartStreamHandler(store, calls, heap);
  private final BlockingQueue<Send> sends = new LinkedBlockingQueue<>();
  private final List<Reason> resets = new CopyOnWriteArrayList<>();
  private InputFile part;

  private record Send(int connectionId, Runnable onSent) {}

  @BeforeEach
  void writePart(@TempDir Path directory) throws IOException {
    Path path = Files.write(directory.resolve("part.csv"), new byte[PART_BYTES]);
    part = store.listFiles(path.toString()).getFirst();
  }

  @Test
  void queuesOrRefusesTheReadsThatExceedTheAccount() throws InterruptedException {
    int readCount = 3200;
    for (int index = 0; index < readCount; index++) {
      startRead(index % 100);
    }
    assertThat(resets).extracting(Reason::code).containsOnly(ErrorCode.CLUSTER_UNAVAILABLE);
    assertThat(readCount - resets.size()).isGreaterThan(2000);

    for (int index = resets.size(); index < readCount; index++) {
      assertThat((long) PART_BYTES * sends.size())
          .isLessThanOrEqualTo(heap.getMaxBytes(HeapUse.PART_BUFFERS));
      sends.take().onSent().run();
    }
    waitUntilReleased();
  }

  @Test
  void stoppedReaderDelaysNoOtherAndItsResetReadsAreSkipped() throws InterruptedException {
    List<StreamHandler<Message>> stoppedReads = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      stoppedReads.add(startRead(0));
    }
    List<Send> stoppedSends = new ArrayList<>();
    while (stoppedSends.size() < PartStreamHandler.MAX_READS_PER_CONNECTION) {
      stoppedSends.add(sends.take());
    }

    startRead(1);

    Send other = sends.take();
    assertThat(other.connectionId()).isEqualTo(1);
    other.onSent().run();
    stoppedReads.forEach(read -> read.handleReset(new Reason(ErrorCode.CANCELLED, "closed")));
    stoppedSends.forEach(send -> send.onSent().run());
    waitUntilReleased();
    assertThat(sends).isEmpty();
  }

  private void waitUntilReleased() throws InterruptedException {
    while (heap.getReservedBytes(HeapUse.PART_BUFFERS)
            + heap.getReservedBytes(HeapUse.PART_REQUESTS)
        > 0) {
      Thread.sleep(1);
    }
  }

  private StreamHandler<Message> startRead(int connectionId) {
    StreamHandler<Message> read =
        handler.acceptStream(new TaskMessage.ReadPart(part, 0), new RecordingStream(connectionId));
    read.handleCredit(PART_BYTES, 0);
    return read;
  }

  private final class RecordingStream implements MessageStream<Message> {
    private final int connectionId;

    RecordingStream(int connectionId) {
      this.connectionId = connectionId;
    }

    @Override
    public StreamPriority getPriority() {
      return StreamPriority.TASK;
    }

    @Override
    public Object getConnectionKey() {
      return connectionId;
    }

    @Override
    public void sendHeader(Message header) {}

    @Override
    public void grantCredit(MemorySegment buffer, long recordCount) {}

    @Override
    public boolean trySendPages(MemorySegment pages, long recordCount, Runnable onSent) {
      return trySendPart(pages, onSent);
    }

    @Override
    public boolean trySendPart(MemorySegment bytes, Runnable onSent) {
      return sends.add(new Send(connectionId, onSent));
    }

    @Override
    public void endStream(Message trailer) {}

    @Override
    public void resetStream(Reason reason) {
      resets.add(reason);
    }

    @Override
    public void batchFrames(Runnable action) {
      action.run();
    }
  }
}

package com.bilwater.winnow.server.worker.task;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.memory.MemoryPool;
import com.bilwater.winnow.core.memory.MemoryReservation;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.FrameHandler;
import com.bilwater.winnow.protocol.transport.MessageStream;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.RpcServer;
import com.bilwater.winnow.protocol.transport.StreamHandler;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import com.bilwater.winnow.server.node.ResourceStack;
import com.bilwater.winnow.stores.listing.MarkerFile;
import com.bilwater.winnow.stores.source.BufferSource;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.ByteSourceOpener;
import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.InputStore;
import com.bilwater.winnow.stores.source.SourceInputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class RemotePartSourceTest {
  private final ResourceStack resources = new ResourceStack();
  private final List<TaskMessage.ReadPart> requests = new CopyOnWriteArrayList<>();
  private final byte[] content = new byte[3_000_017];

  /** The first offset at which a read finds the file changed, by the version of the copy. */
  private final Map<String, Long> changeOffsetsByVersion = new ConcurrentHashMap<>();

  @AutoClose private final InputCallExecutor calls = new InputCallExecutor(1, 0);
  private final TransportOptions options = TransportOptions.createDefault(false);
  private ClusterCredentials credentials;
  private RpcClient<Message> client;
  private String address;

  @BeforeEach
  void startNodes(@TempDir Path directory) throws IOException {
    new Random(1).nextBytes(content);
    credentials = ClusterCredentials.generateWithCertificates(directory, List.of());
    address = startHolder(0);
    client = resources.add(RpcClient.create(Message.class, credentials, options));
  }

  /** Returns the address of a holder whose files start at {@code contentOffset} of the content. */
  private String startHolder(int contentOffset) throws IOException {
    RpcServer<Message> server =
        resources.add(RpcServer.bind("127.0.0.1:0", Message.class, credentials, options));
    PartStreamHandler parts = new PartStreamHandler(new MemoryStore(contentOffset), calls);
    server.start(
        _ -> new Message.Ack(),
        new FrameHandler<>() {
          @Override
          public StreamHandler<Message> acceptStream(
              Message request, MessageStream<Message> stream) {
            requests.add((TaskMessage.ReadPart) request);
            return parts.acceptStream((TaskMessage.ReadPart) request, stream);
          }
        });
    return "127.0.0.1:" + server.getPort();
  }

  @AfterEach
  void stopNodes() {
    resources.close();
  }

  @Test
  void readsASplitOnceAndAnyOtherRange() throws IOException {
    try (RemotePartSource source = openSource(2_000_000, "a")) {
      assertRange(source, 1_001, 2_000_100);
      assertThat(requests).as("one for each 128 KiB, and none beyond the split").hasSize(16);
      assertRange(source, 5, 200_000);
      assertRange(source, 2_700_000, content.length);
    }
  }

  @Test
  void continuesOnTheNextCopyAndReportsAChangeOfTheLast() throws IOException {
    changeOffsetsByVersion.put("a", 1_000_000L);
    try (RemotePartSource source = openSource(content.length, "a", "b")) {
      assertRange(source, 0, content.length);
    }
    try (RemotePartSource source = openSource(content.length, "a")) {
      assertThatThrownBy(() -> assertRange(source, 0, content.length))
          .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_CHANGED);
    }
  }

  @Test
  void cacheFetchesEachSmallPartOnceAndLeavesAChangedOneToTheReader() throws IOException {
    changeOffsetsByVersion.put("3", 0L);
    List<TaskWork.SourceFile> parts =
        IntStream.range(0, 20)
            .mapToObj(
                index ->
                    new TaskWork.SourceFile(
                        new InputFile("/part-" + index, 300_000 + index, ""),
                        null,
                        true,
                        List.of(new TaskWork.PartCopy(address, "" + index))))
            .toList();
    try (Arena arena = Arena.ofShared()) {
      MemorySegment buffer = arena.allocate(RemotePartCache.getBufferBytes(parts));
      RemotePartCache cache = new RemotePartCache(parts, buffer, true, client);
      for (TaskWork.SourceFile part : parts) {
        ByteSource source = cache.openPart(part);
        int byteCount = (int) part.file().sizeBytes();
        assertThat(requests.size()).as("the parts that fit 4 MiB").isIn(13, 20);
        if (part.equals(parts.get(3))) {
          assertThat(source).isNull();
        } else {
          assertThat(new SourceInputStream(part.file(), source, 0, byteCount).readAllBytes())
              .isEqualTo(Arrays.copyOf(content, byteCount));
        }
      }
    }
    assertThat(requests).hasSameSizeAs(parts);
  }

  @Test
  void cacheSeparatesDistinctPartsWithEqualPathSizeAndVersion() throws IOException {
    InputFile file = new InputFile("/part", 1000, "a");
    List<TaskWork.SourceFile> parts = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      String holderAddress = startHolder(1000 * index);
      parts.add(
          new TaskWork.SourceFile(
              file, null, true, List.of(new TaskWork.PartCopy(holderAddress, file.version()))));
    }
    try (Arena arena = Arena.ofShared()) {
      MemorySegment buffer = arena.allocate(RemotePartCache.getBufferBytes(parts));
      RemotePartCache cache = new RemotePartCache(parts, buffer, true, client);
      for (int index = 0; index < parts.size(); index++) {
        ByteSource source = cache.openPart(parts.get(index));
        assertThat(new SourceInputStream(file, source, 0, 1000).readAllBytes())
            .isEqualTo(Arrays.copyOfRange(content, 1000 * index, 1000 * (index + 1)));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inspectsTheFirstOfDistinctPartsWithEqualPathSizeAndVersion(boolean namesFirst)
      throws IOException {
    TaskWork.SourceFile numbers = createTextPart(0, "1,2,3\n4,5,6\n");
    TaskWork.SourceFile names = createTextPart(100, "a,b,3\nb,c,6\n");

    TaskWork.InspectionSummary summary =
        inspectParts(namesFirst ? List.of(names, numbers) : List.of(numbers, names), "");

    assertThat(summary.inspection().schema().hasStringIds()).isEqualTo(namesFirst);
  }

  @Test
  void countsALocalPartInsteadOfItsRemoteNamesake() throws IOException {
    TaskWork.SourceFile remote = createTextPart(0, "1,2,3\n4,5,6\n");
    TaskWork.SourceFile local = new TaskWork.SourceFile(remote.file(), null, true, null);

    TaskWork.InspectionSummary summary = inspectParts(List.of(local, remote), "100,200,300\n");

    assertThat(summary.count()).isEqualTo(new TaskWork.FileCount(12, 1));
  }

  private TaskWork.SourceFile createTextPart(int contentOffset, String text) throws IOException {
    System.arraycopy(text.getBytes(UTF_8), 0, content, contentOffset, text.length());
    return new TaskWork.SourceFile(
        new InputFile("/part.csv", text.length(), "a"),
        null,
        true,
        List.of(new TaskWork.PartCopy(startHolder(contentOffset), "a")));
  }

  private TaskWork.InspectionSummary inspectParts(
      List<TaskWork.SourceFile> parts, String localText) {
    TaskWork.InspectInput work =
        new TaskWork.InspectInput(
            parts,
            InputShape.EDGES,
            InputOptions.DEFAULTS,
            null,
            null,
            null,
            Long.MAX_VALUE,
            0,
            true);
    Attempt attempt = new Attempt(1, "inspect", 0, 0, 0, 0, true, 0, 0, 1, null, work);
    AttemptContext context =
        new AttemptContext(new JobLease(1, 1), address, attempt, () -> false, () -> {});
    try (MemoryPool pool = new MemoryPool(80 << 20);
        MemoryReservation memory = pool.tryReserve(pool.getCapacityBytes())) {
      ByteSourceOpener opener = _ -> new BufferSource(ByteBuffer.wrap(localText.getBytes(UTF_8)));
      return RecordCodec.decode(
          TaskWork.InspectionSummary.class,
          new InputTask(context, opener, client, null, memory).inspectInput(work));
    }
  }

  private RemotePartSource openSource(long endByte, String... versions) {
    List<TaskWork.PartCopy> copies =
        Stream.of(versions).map(version -> new TaskWork.PartCopy(address, version)).toList();
    return new RemotePartSource(describeFile(), copies, endByte, client);
  }

  private InputFile describeFile() {
    return new InputFile("/part", content.length, "");
  }

  private void assertRange(RemotePartSource source, int startByte, int endByte) throws IOException {
    assertThat(new SourceInputStream(describeFile(), source, startByte, endByte).readAllBytes())
        .isEqualTo(Arrays.copyOfRange(content, startByte, endByte));
  }

  private final class MemoryStore implements InputStore {
    private final int contentOffset;

    MemoryStore(int contentOffset) {
      this.contentOffset = contentOffset;
    }

    @Override
    public List<InputFile> listFiles(String location, long maxListingBytes) {
      throw new AssertionError("A read listed " + location);
    }

    @Override
    public MarkerFile requireMarker(String location, boolean partsCompared) {
      throw new AssertionError("A read required the marker of " + location);
    }

    @Override
    public ByteSource openFile(InputFile file) {
      return new ByteSource() {
        private long endByte;

        @Override
        public int readBytes(long position, ByteBuffer target) {
          int byteCount = target.remaining();
          target.put(content, contentOffset + (int) position, byteCount);
          endByte = position + byteCount;
          return byteCount;
        }

        @Override
        public void checkUnchanged() {
          if (endByte > changeOffsetsByVersion.getOrDefault(file.version(), Long.MAX_VALUE)) {
            throw InputErrors.createChanged(file);
          }
        }

        @Override
        public void close() {}
      };
    }
  }
}

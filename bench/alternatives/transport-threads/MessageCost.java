import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.Reply;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.RpcServer;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * One node of a group whose members send each other small plaintext notifications at a low rate. It
 * prints its mode, received notifications, CPU microseconds and peak resident KiB. See {@code run}.
 */
public final class MessageCost {
  private static final long INTERVAL_NANOS = 20_000_000;
  private static final int WARM_UP_COUNT = 250;
  private static final int MEASURED_COUNT = 750;
  private static final AtomicLong RECEIVED_COUNT = new AtomicLong();
  private static final BlockingQueue<byte[]> HANDLER_QUEUE = new LinkedBlockingQueue<>();

  /** About the size and shape of an attempt's report. */
  public record Notification(long jobId, String label, List<Long> blockIds) {}

  private enum Mode {
    /** The sender's loop alone, without a socket. */
    NONE,
    /** A call and its reply in the transport of release 3.0.0. */
    RPC,
    /** One-way frames. Each connection has a virtual thread that reads and handles them. */
    VIRTUAL,
    /** The same, but each frame is passed to one virtual handler thread. */
    VIRTUAL_QUEUE,
    /** Each connection has a platform thread. */
    PLATFORM,
    /** One platform thread selects, reads and handles. */
    SELECTOR,
    /** The same, but each frame is passed to one platform handler thread. */
    SELECTOR_QUEUE
  }

  private interface Sender {
    void sendNotification(Notification notification) throws Exception;
  }

  private interface Action {
    void runAction() throws Exception;
  }

  private MessageCost() {}

  /** The arguments are the mode, node index, node count, first port, and credentials directory. */
  public static void main(String[] arguments) throws Exception {
    Mode mode = Mode.valueOf(arguments[0]);
    int index = Integer.parseInt(arguments[1]);
    int nodeCount = Integer.parseInt(arguments[2]);
    int firstPort = Integer.parseInt(arguments[3]);
    RpcClient<Notification> client = null;
    if (mode == Mode.RPC) {
      client = startRpc(firstPort + index, Path.of(arguments[4]));
    } else if (mode != Mode.NONE) {
      startServer(mode, firstPort + index);
    }
    Thread.sleep(5000);
    List<Sender> senders = new ArrayList<>();
    for (int peer = 0; peer < nodeCount; peer++) {
      senders.add(createSender(mode, client, firstPort + peer));
    }
    SplittableRandom random = new SplittableRandom(index);
    sendNotifications(senders, random, WARM_UP_COUNT);
    long startCount = RECEIVED_COUNT.get();
    long startMicros = getCpuMicros();
    sendNotifications(senders, random, MEASURED_COUNT);
    long cpuMicros = getCpuMicros() - startMicros;
    long receivedCount = RECEIVED_COUNT.get() - startCount;
    String status = Files.readString(Path.of("/proc/self/status"));
    String peakKibibytes = status.replaceAll("(?s).*VmHWM:\\s*(\\d+).*", "$1");
    // One write, so that the lines of the nodes do not interleave.
    System.out.print("%s %d %d %s%n".formatted(mode, receivedCount, cpuMicros, peakKibibytes));
    sendNotifications(senders, random, WARM_UP_COUNT / 2);
    System.exit(0);
  }

  private static long getCpuMicros() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1000;
  }

  private static void sendNotifications(List<Sender> senders, SplittableRandom random, int count)
      throws Exception {
    for (long sequence = 0; sequence < count; sequence++) {
      LockSupport.parkNanos(INTERVAL_NANOS);
      var notification = new Notification(sequence, "round 1: filter (map)", List.of(1L, 2L, 3L));
      try {
        senders.get(random.nextInt(senders.size())).sendNotification(notification);
      } catch (IOException peerExited) {
        return;
      }
    }
  }

  private static RpcClient<Notification> startRpc(int port, Path credentialsDirectory)
      throws IOException {
    var credentials = ClusterCredentials.load(credentialsDirectory);
    var options = TransportOptions.createDefault(false);
    RpcServer.bind("127.0.0.1:" + port, Notification.class, credentials, options)
        .start(
            (request, _) -> {
              RECEIVED_COUNT.incrementAndGet();
              return Reply.of(new Notification(request.jobId(), "", List.of()));
            });
    return RpcClient.create(Notification.class, credentials, options);
  }

  private static Sender createSender(Mode mode, RpcClient<Notification> client, int port)
      throws IOException {
    if (mode == Mode.NONE) {
      return _ -> RECEIVED_COUNT.incrementAndGet();
    }
    if (mode == Mode.RPC) {
      return message -> client.callAsync("127.0.0.1:" + port, message, Duration.ofSeconds(10));
    }
    SocketChannel channel = SocketChannel.open(new InetSocketAddress("127.0.0.1", port));
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    return message -> {
      byte[] bytes = RecordCodec.encode(Notification.class, message);
      channel.write(
          ByteBuffer.allocate(1 + bytes.length).put((byte) bytes.length).put(bytes).flip());
    };
  }

  private static void startServer(Mode mode, int port) throws IOException {
    var server = ServerSocketChannel.open().bind(new InetSocketAddress("127.0.0.1", port), 256);
    boolean selected = mode == Mode.SELECTOR || mode == Mode.SELECTOR_QUEUE;
    boolean queued = mode == Mode.VIRTUAL_QUEUE || mode == Mode.SELECTOR_QUEUE;
    Thread.Builder threads =
        selected || mode == Mode.PLATFORM ? Thread.ofPlatform() : Thread.ofVirtual();
    if (queued) {
      startLoop(threads, () -> handleFrame(HANDLER_QUEUE.take()));
    }
    if (selected) {
      Selector selector = Selector.open();
      server.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
      startLoop(threads, () -> selector.select(key -> handleKey(key, server, queued)));
      return;
    }
    startLoop(
        threads,
        () -> {
          SocketChannel channel = server.accept();
          ByteBuffer buffer = ByteBuffer.allocate(1024);
          startLoop(threads, () -> readFrames(channel, buffer, queued));
        });
  }

  private static void handleKey(SelectionKey key, ServerSocketChannel server, boolean queued) {
    try {
      if (key.isAcceptable()) {
        server
            .accept()
            .configureBlocking(false)
            .register(key.selector(), SelectionKey.OP_READ, ByteBuffer.allocate(1024));
      } else {
        readFrames((SocketChannel) key.channel(), (ByteBuffer) key.attachment(), queued);
      }
    } catch (IOException peerExited) {
      key.cancel();
    }
  }

  private static void startLoop(Thread.Builder threads, Action action) {
    threads.start(
        () -> {
          try {
            while (true) {
              action.runAction();
            }
          } catch (IOException peerExited) {
            // The measurement ends before the first node exits.
          } catch (Exception failure) {
            throw new IllegalStateException(failure);
          }
        });
  }

  private static void readFrames(SocketChannel channel, ByteBuffer buffer, boolean queued)
      throws IOException {
    if (channel.read(buffer) < 0) {
      throw new EOFException();
    }
    buffer.flip();
    while (buffer.hasRemaining() && buffer.remaining() > buffer.get(buffer.position())) {
      byte[] frame = new byte[buffer.get()];
      buffer.get(frame);
      if (queued) {
        HANDLER_QUEUE.add(frame);
      } else {
        handleFrame(frame);
      }
    }
    buffer.compact();
  }

  private static void handleFrame(byte[] frame) {
    RecordCodec.decode(Notification.class, frame);
    RECEIVED_COUNT.incrementAndGet();
  }
}

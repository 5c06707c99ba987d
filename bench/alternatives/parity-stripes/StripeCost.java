import com.sun.management.OperatingSystemMXBean;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Compares whole replicas with a second copy of four stripes and their parity. Blocks pass through
 * loopback TCP, AES-GCM, CRC32C and fsync. Usage: {@code java StripeCost.java DIRECTORY}. See
 * journal/engine-replicas.md.
 */
public final class StripeCost {
  private static final int BLOCK_BYTES = 8 << 20;
  private static final int BLOCK_COUNT = 48;
  private static final int DATA_STRIPE_COUNT = 4;
  private static final int STRIPE_BYTES = BLOCK_BYTES / DATA_STRIPE_COUNT;
  private static final int PASS_COUNT = 6;
  private static final int RECORD_BYTES = 16 << 10;
  private static final int TAG_BYTES = 16;
  private static final SecretKeySpec KEY = new SecretKeySpec(new byte[16], "AES");
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final AtomicLong SENT_BYTES = new AtomicLong();
  private static final AtomicLong SYNC_COUNT = new AtomicLong();

  private final List<Link> links = new ArrayList<>();
  private final byte[] source = new byte[BLOCK_BYTES];
  private final byte[] restored = new byte[BLOCK_BYTES];
  private final byte[] parity = new byte[STRIPE_BYTES];
  private final Path directory;

  @FunctionalInterface
  private interface BlockAction {
    void applyTo(int blockId) throws IOException, GeneralSecurityException;
  }

  /** One end of an encrypted connection. */
  private static final class Link {
    final DataInputStream input;
    final DataOutputStream output;
    final Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    final byte[] record = new byte[RECORD_BYTES + TAG_BYTES];
    long recordCount;

    Link(Socket socket) throws IOException, GeneralSecurityException {
      socket.setTcpNoDelay(true);
      input = new DataInputStream(socket.getInputStream());
      output = new DataOutputStream(socket.getOutputStream());
    }

    void startRecord(int mode) throws GeneralSecurityException {
      byte[] nonce = ByteBuffer.allocate(12).putLong(recordCount++).array();
      cipher.init(mode, KEY, new GCMParameterSpec(8 * TAG_BYTES, nonce));
    }

    void sendBytes(byte[] bytes, int offset, int length)
        throws IOException, GeneralSecurityException {
      for (int position = offset; position < offset + length; position += RECORD_BYTES) {
        startRecord(Cipher.ENCRYPT_MODE);
        output.write(record, 0, cipher.doFinal(bytes, position, RECORD_BYTES, record));
      }
      output.writeInt(computeChecksum(bytes, offset, length));
      SENT_BYTES.addAndGet(length);
    }

    void receiveBytes(byte[] bytes, int offset, int length)
        throws IOException, GeneralSecurityException {
      for (int position = offset; position < offset + length; position += RECORD_BYTES) {
        input.readFully(record);
        startRecord(Cipher.DECRYPT_MODE);
        cipher.doFinal(record, 0, record.length, bytes, position);
      }
      if (input.readInt() != computeChecksum(bytes, offset, length)) {
        throw new IOException("The checksum of " + length + " bytes differs");
      }
    }

    void sendHeader(boolean store, int blockId, int length) throws IOException {
      output.writeBoolean(store);
      output.writeInt(blockId);
      output.writeInt(length);
    }
  }

  private StripeCost(Path directory) throws IOException, GeneralSecurityException {
    this.directory = directory;
    new SplittableRandom(1).nextBytes(source);
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      for (int index = 0; index <= DATA_STRIPE_COUNT; index++) {
        links.add(new Link(new Socket(server.getInetAddress(), server.getLocalPort())));
        Link accepted = new Link(server.accept());
        int peerIndex = index;
        Thread.ofPlatform().daemon().start(() -> serveRequests(accepted, peerIndex));
      }
    }
  }

  public static void main(String[] arguments) throws IOException, GeneralSecurityException {
    Path directory = Files.createTempDirectory(Path.of(arguments[0]), "stripes");
    StripeCost cost = new StripeCost(directory);
    // The first pass includes the compilation.
    for (int pass = 0; pass < PASS_COUNT; pass++) {
      cost.measureAction("2-copies write", blockId -> cost.writeCopies(blockId, 1));
      cost.deleteFiles();
      cost.measureAction("3-copies write", blockId -> cost.writeCopies(blockId, 2));
      cost.measureAction("copies scan", cost::scanCopy);
      cost.measureAction("copies repair", cost::repairCopy);
      cost.deleteFiles();
      cost.measureAction("stripes write", cost::writeStripes);
      cost.measureAction("stripes scan", cost::scanStripes);
      cost.measureAction("stripes repair", cost::repairStripes);
      cost.deleteFiles();
    }
    Files.delete(directory);
  }

  private void measureAction(String name, BlockAction action)
      throws IOException, GeneralSecurityException {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long startNanos = system.getProcessCpuTime();
    for (int blockId = 0; blockId < BLOCK_COUNT; blockId++) {
      action.applyTo(blockId);
    }
    double byteCount = (double) BLOCK_COUNT * BLOCK_BYTES;
    System.out.printf(
        "%-15s %5.2f CPU ns per byte, %4.2f bytes sent per byte, %d fsyncs per block%n",
        name,
        (system.getProcessCpuTime() - startNanos) / byteCount,
        SENT_BYTES.getAndSet(0) / byteCount,
        SYNC_COUNT.getAndSet(0) / BLOCK_COUNT);
  }

  private void writeCopies(int blockId, int peerCount)
      throws IOException, GeneralSecurityException {
    for (int peerIndex = 0; peerIndex < peerCount; peerIndex++) {
      storeBytes(peerIndex, blockId, source, 0, BLOCK_BYTES);
    }
  }

  /** The holder of the second copy scans it after the loss of the writer. */
  private void scanCopy(int blockId) throws IOException {
    readFile(getPath(0, blockId), restored, BLOCK_BYTES);
    checkRestoredBlock();
  }

  private void repairCopy(int blockId) throws IOException, GeneralSecurityException {
    scanCopy(blockId);
    storeBytes(2, blockId, restored, 0, BLOCK_BYTES);
  }

  private void writeStripes(int blockId) throws IOException, GeneralSecurityException {
    System.arraycopy(source, 0, parity, 0, STRIPE_BYTES);
    for (int index = 0; index < DATA_STRIPE_COUNT; index++) {
      if (index > 0) {
        addToParity(source, index * STRIPE_BYTES);
      }
      storeBytes(index, blockId, source, index * STRIPE_BYTES, STRIPE_BYTES);
    }
    storeBytes(DATA_STRIPE_COUNT, blockId, parity, 0, STRIPE_BYTES);
  }

  /** The holder of the parity decodes the block after the loss of the writer and of stripe 0. */
  private void scanStripes(int blockId) throws IOException, GeneralSecurityException {
    readFile(getPath(DATA_STRIPE_COUNT, blockId), parity, STRIPE_BYTES);
    for (int index = 1; index < DATA_STRIPE_COUNT; index++) {
      links.get(index).sendHeader(false, blockId, STRIPE_BYTES);
      links.get(index).receiveBytes(restored, index * STRIPE_BYTES, STRIPE_BYTES);
      addToParity(restored, index * STRIPE_BYTES);
    }
    System.arraycopy(parity, 0, restored, 0, STRIPE_BYTES);
    checkRestoredBlock();
  }

  /** The decoding machine keeps the block, and hands its stripe to another one. */
  private void repairStripes(int blockId) throws IOException, GeneralSecurityException {
    scanStripes(blockId);
    writeFile(getPath(links.size(), blockId), restored, BLOCK_BYTES);
    storeBytes(0, BLOCK_COUNT + blockId, parity, 0, STRIPE_BYTES);
  }

  private void addToParity(byte[] bytes, int offset) {
    for (int position = 0; position < STRIPE_BYTES; position += Long.BYTES) {
      WORDS.set(
          parity,
          position,
          (long) WORDS.get(parity, position) ^ (long) WORDS.get(bytes, offset + position));
    }
  }

  private void checkRestoredBlock() throws IOException {
    if (!Arrays.equals(source, restored)) {
      throw new IOException("The restored block differs from its source");
    }
  }

  private void storeBytes(int peerIndex, int blockId, byte[] bytes, int offset, int length)
      throws IOException, GeneralSecurityException {
    Link link = links.get(peerIndex);
    link.sendHeader(true, blockId, length);
    link.sendBytes(bytes, offset, length);
    link.input.readBoolean();
  }

  private void serveRequests(Link link, int peerIndex) {
    byte[] bytes = new byte[BLOCK_BYTES];
    try {
      while (true) {
        boolean store = link.input.readBoolean();
        Path path = getPath(peerIndex, link.input.readInt());
        int length = link.input.readInt();
        if (store) {
          link.receiveBytes(bytes, 0, length);
          writeFile(path, bytes, length);
          link.output.writeBoolean(true);
        } else {
          readFile(path, bytes, length);
          link.sendBytes(bytes, 0, length);
        }
      }
    } catch (IOException | GeneralSecurityException e) {
      e.printStackTrace();
      System.exit(1);
    }
  }

  private Path getPath(int peerIndex, int blockId) {
    return directory.resolve(peerIndex + "-" + blockId);
  }

  private void deleteFiles() throws IOException {
    try (var paths = Files.newDirectoryStream(directory)) {
      for (Path path : paths) {
        Files.delete(path);
      }
    }
  }

  private static void writeFile(Path path, byte[] bytes, int length) throws IOException {
    try (FileChannel file =
        FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      ByteBuffer buffer = ByteBuffer.wrap(bytes, 0, length);
      while (buffer.hasRemaining()) {
        file.write(buffer);
      }
      file.force(true);
      SYNC_COUNT.incrementAndGet();
    }
  }

  private static void readFile(Path path, byte[] bytes, int length) throws IOException {
    try (FileChannel file = FileChannel.open(path)) {
      ByteBuffer buffer = ByteBuffer.wrap(bytes, 0, length);
      while (buffer.hasRemaining()) {
        if (file.read(buffer) < 0) {
          throw new EOFException(path + " has fewer than " + length + " bytes");
        }
      }
    }
  }

  private static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}

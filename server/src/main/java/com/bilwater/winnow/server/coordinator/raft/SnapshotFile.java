package com.bilwater.winnow.server.coordinator.raft;

import static com.bilwater.winnow.core.io.DurableFiles.syncPath;

import com.bilwater.winnow.core.io.DurableFiles;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.DigestInputStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.util.MD5FileUtil;
import org.apache.ratis.util.function.CheckedConsumer;

/**
 * A snapshot: a magic number, the CRC-32C of the content, and the content. The checksum is computed
 * from memory and is part of the file, so it holds on every member that receives a copy. Ratis's
 * MD5 file does not: the sender may compute it from bytes that are already damaged.
 */
final class SnapshotFile {
  /** "WINSNAP2". */
  private static final long MAGIC = 0x57494e534e415032L;

  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  private SnapshotFile() {}

  /** Atomically writes {@code file} and then the MD5 file that Ratis expects. */
  static void writeFile(Path file, CheckedConsumer<OutputStream, IOException> contentWriter)
      throws IOException {
    Path temporaryFile = file.resolveSibling("incomplete-snapshot");
    Files.deleteIfExists(temporaryFile);
    try (FileChannel channel =
        FileChannel.open(temporaryFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      var checksum = new CRC32C();
      var output =
          new BufferedOutputStream(
              new CheckedOutputStream(
                  Channels.newOutputStream(channel.position(HEADER_BYTES)), checksum));
      contentWriter.accept(output);
      output.flush();
      ByteBuffer header =
          ByteBuffer.allocate(HEADER_BYTES).putLong(MAGIC).putInt((int) checksum.getValue());
      Channels.newOutputStream(channel.position(0)).write(header.array());
      DurableFiles.syncChannel(channel, true, DurableFiles.Purpose.OTHER);
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    saveMd5(file);
    syncPath(file.resolveSibling("."));
  }

  /** Throws unless {@code file} is intact. */
  static void verifyFile(Path file) throws IOException {
    if (!isIntact(file)) {
      throw new IOException("%s does not match its checksum".formatted(file));
    }
  }

  /** Returns whether {@code file} matches its checksum, and throws if it cannot be read. */
  static boolean isIntact(Path file) throws IOException {
    try (var input = new DataInputStream(Files.newInputStream(file))) {
      if (Files.size(file) >= HEADER_BYTES && input.readLong() == MAGIC) {
        int expectedChecksum = input.readInt();
        var checksum = new CRC32C();
        new CheckedInputStream(input, checksum).transferTo(OutputStream.nullOutputStream());
        return (int) checksum.getValue() == expectedChecksum;
      }
    }
    return false;
  }

  /** Verifies {@code file} and returns its content. */
  static InputStream openContent(Path file) throws IOException {
    verifyFile(file);
    InputStream input = new BufferedInputStream(Files.newInputStream(file));
    input.skipNBytes(HEADER_BYTES);
    return input;
  }

  /**
   * Prepares the latest snapshot at startup. One of release 1.0.0 has no header, so it is verified
   * against its MD5 file and rewritten.
   */
  static void recoverFile(Path file) throws IOException {
    if (hasMagic(file)) {
      verifyFile(file);
      // A crash may have separated the two steps of writeFile.
      saveMd5(file);
      return;
    }
    // The MD5 file is absent only if the process ended just after writing the snapshot.
    if (MD5FileUtil.getDigestFileForFile(file.toFile()).exists()) {
      MD5FileUtil.verifySavedMD5(file.toFile(), computeMd5(file));
    }
    writeFile(file, output -> Files.copy(file, output));
  }

  private static void saveMd5(Path file) throws IOException {
    MD5FileUtil.saveMD5File(file.toFile(), computeMd5(file));
  }

  /** Ratis would map the whole file, which stays resident until a collection. */
  private static MD5Hash computeMd5(Path file) throws IOException {
    try (var input = new DigestInputStream(Files.newInputStream(file), MD5FileUtil.newMD5())) {
      input.transferTo(OutputStream.nullOutputStream());
      return MD5Hash.newInstance(input.getMessageDigest().digest());
    }
  }

  private static boolean hasMagic(Path file) throws IOException {
    try (var input = new DataInputStream(Files.newInputStream(file))) {
      return Files.size(file) >= Long.BYTES && input.readLong() == MAGIC;
    }
  }
}

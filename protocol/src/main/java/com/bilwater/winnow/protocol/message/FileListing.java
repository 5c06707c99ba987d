package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.input.TableSnapshot;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The files of an input, in name order. They are compressed because a driver receives the listings
 * of all workers at once, and each message that carries one takes several times its size in heap.
 *
 * @param linkTargets for a {@code worker://} input, the paths to which symbolic links have led the
 *     listing, or directories above them
 * @param mountVersion for such an input, the {@link WorkerInfo#mountVersion} that describes the
 *     listed disks
 * @param partsByDisk for such an input, the disks that store the files
 */
@SuppressWarnings("ArrayRecordComponent")
public record FileListing(
    byte[] compressedBytes,
    @Nullable MarkerIdentity marker,
    @Nullable TableSnapshot table,
    List<String> linkTargets,
    int mountVersion,
    Map<String, DiskParts> partsByDisk) {
  /** The most that a listing may take of one node message, compressed or as an upload offer. */
  public static final int MAX_MESSAGE_BYTES = 6 << 20;

  record Content(List<InputFile> files) {}

  public static FileListing compressFiles(List<InputFile> files, @Nullable MarkerIdentity marker) {
    var bytes = new ByteArrayOutputStream();
    try (OutputStream output = new DeflaterOutputStream(bytes)) {
      output.write(RecordCodec.encode(Content.class, new Content(files)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (bytes.size() > MAX_MESSAGE_BYTES) {
      throw new WinnowException(
          ErrorCode.INPUT_LIMIT_EXCEEDED,
          "The names and metadata of the %d input files, from %s on, compress to %d bytes, but the limit is %d; combine them into larger parts"
              .formatted(
                  files.size(), files.getFirst().location(), bytes.size(), MAX_MESSAGE_BYTES));
    }
    return new FileListing(bytes.toByteArray(), marker, null, List.of(), 0, Map.of());
  }

  /** Returns this listing as that of {@code snapshot}, or of no table. */
  public FileListing withTable(@Nullable TableSnapshot snapshot) {
    return new FileListing(
        compressedBytes, marker, snapshot, linkTargets, mountVersion, partsByDisk);
  }

  public FileListing withDisks(
      List<String> newLinkTargets, int newMountVersion, Map<String, DiskParts> newPartsByDisk) {
    return new FileListing(
        compressedBytes, marker, table, newLinkTargets, newMountVersion, newPartsByDisk);
  }

  public List<InputFile> decompressFiles() {
    try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(compressedBytes))) {
      return RecordCodec.decode(Content.class, input.readAllBytes()).files();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

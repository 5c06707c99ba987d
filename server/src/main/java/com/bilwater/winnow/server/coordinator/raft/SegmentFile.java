package com.bilwater.winnow.server.coordinator.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One of Ratis's log files.
 *
 * @param entries the positions of its intact entries
 */
record SegmentFile(Path path, List<LogPosition> entries) {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentFile.class);
  private static final int HEADER_BYTES = 8;
  private static final int CHECKSUM_BYTES = 4;
  private static final int SECTOR_BYTES = 512;
  private static final int MAX_LENGTH_BYTES = 3;

  /** The first byte of every entry: the protocol buffer tag of its term. */
  private static final byte TERM_TAG = LogEntryProto.TERM_FIELD_NUMBER << 3;

  /**
   * Reads a segment and truncates a torn write. Any other corruption is an exception.
   *
   * <p>Intact entries after a sector of zeros are either part of the same torn flush, or committed
   * entries after a damaged sector. They are dropped only if the log is {@code replicated}, because
   * the {@link VoteGate} then makes the member catch up.
   */
  static SegmentFile recoverFile(LogSegmentPath segment, boolean replicated) throws IOException {
    Path path = segment.getPath();
    List<LogEntryProto> entries = new ArrayList<>();
    IOException failure = null;
    try {
      LogSegment.readSegmentFile(
          path.toFile(),
          segment.getStartEnd(),
          RatisProperties.MAX_ENTRY_SIZE,
          RaftServerConfigKeys.Log.CorruptionPolicy.EXCEPTION,
          null,
          entries::add);
    } catch (IOException exception) {
      failure = exception;
    }
    // Ratis takes a zeroed header, or a length beyond the end of the file, for the end of the log.
    byte[] content = Files.readAllBytes(path);
    int offset =
        HEADER_BYTES
            + entries.stream().mapToInt(entry -> getRecordBytes(entry.getSerializedSize())).sum();
    if (failure != null || !isZero(content, offset, content.length)) {
      int nextOffset =
          IntStream.range(offset, content.length)
              .filter(start -> isIntactRecord(content, start))
              .findFirst()
              .orElse(content.length);
      if (!isOpen(path) || !isTornRecord(content, offset, nextOffset)) {
        throw new IOException("%s is corrupt at offset %d".formatted(path, offset), failure);
      }
      if (nextOffset < content.length && !replicated) {
        throw new IOException(
            ("%s is corrupt at offset %d, and the entries after it may have been confirmed. Restore"
                    + " a backup, or accept their loss with 'truncate --size %2$d %1$s'")
                .formatted(path, offset),
            failure);
      }
      LOG.warn("Truncating a torn write at offset {} of {}", offset, path);
      FileUtils.truncateFile(path.toFile(), offset);
    }
    return new SegmentFile(
        path,
        entries.stream().map(entry -> new LogPosition(entry.getTerm(), entry.getIndex())).toList());
  }

  /** Returns whether Ratis can read every entry that the name of a closed segment lists. */
  static boolean isComplete(LogSegmentPath segment) {
    List<LogPosition> entries = new ArrayList<>();
    try {
      LogSegment.readSegmentFile(
          segment.getPath().toFile(),
          segment.getStartEnd(),
          RatisProperties.MAX_ENTRY_SIZE,
          RaftServerConfigKeys.Log.CorruptionPolicy.EXCEPTION,
          null,
          entry -> entries.add(new LogPosition(entry.getTerm(), entry.getIndex())));
      return !entries.isEmpty()
          && new SegmentFile(segment.getPath(), entries)
              .getExpectedPath()
              .equals(segment.getPath());
    } catch (IOException | IllegalStateException _) {
      return false;
    }
  }

  /** Returns the indexes in the name of a segment: the first, and the last if it is closed. */
  static List<Long> parseIndexes(Path path) {
    return Pattern.compile("\\d+")
        .matcher(path.getFileName().toString())
        .results()
        .map(match -> Long.parseLong(match.group()))
        .toList();
  }

  /** Returns whether Ratis was still appending to the segment at {@code path}. */
  static boolean isOpen(Path path) {
    return path.getFileName().toString().startsWith("log_inprogress_");
  }

  /**
   * An open segment is preallocated with zeros, so a torn record overlaps a sector of zeros before
   * {@code nextOffset}, where the next intact record begins.
   */
  private static boolean isTornRecord(byte[] content, int offset, int nextOffset) {
    int recordBytes = readRecordBytes(content, offset);
    if (recordBytes < 0 || hasFlippedLengthBit(content, offset)) {
      return false;
    }
    int recordEnd = Math.min(nextOffset, offset + recordBytes);
    int start = offset;
    while (start < recordEnd) {
      int end = Math.min(content.length, (start / SECTOR_BYTES + 1) * SECTOR_BYTES);
      if (isZero(content, start, end)) {
        return true;
      }
      start = end;
    }
    return false;
  }

  /** A corrupt length can extend the last record into the zeros, so that it appears torn. */
  private static boolean hasFlippedLengthBit(byte[] content, int offset) {
    byte[] record = Arrays.copyOfRange(content, offset, content.length);
    for (int index = 0; index < Math.min(MAX_LENGTH_BYTES, record.length); index++) {
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        record[index] = (byte) (content[offset + index] ^ (1 << bit));
        if (isIntactRecord(record, 0)) {
          return true;
        }
      }
      record[index] = content[offset + index];
    }
    return false;
  }

  private static boolean isIntactRecord(byte[] content, int offset) {
    int recordBytes = content[offset] == 0 ? -1 : readRecordBytes(content, offset);
    if (recordBytes < 0
        || recordBytes > content.length - offset
        || IntStream.rangeClosed(1, MAX_LENGTH_BYTES)
            .noneMatch(index -> content[offset + index] == TERM_TAG)) {
      return false;
    }
    var checksum = new CRC32C();
    checksum.update(content, offset, recordBytes - CHECKSUM_BYTES);
    return (int) checksum.getValue()
        == ByteBuffer.wrap(content).getInt(offset + recordBytes - CHECKSUM_BYTES);
  }

  /** Returns the size of the record at {@code offset}, or -1 if its length is invalid. */
  private static int readRecordBytes(byte[] content, int offset) {
    if (offset >= content.length) {
      return -1;
    }
    try {
      int entryBytes =
          CodedInputStream.newInstance(content, offset, content.length - offset).readRawVarint32();
      return entryBytes < 0 || entryBytes > RatisProperties.MAX_ENTRY_SIZE.getSize()
          ? -1
          : getRecordBytes(entryBytes);
    } catch (IOException _) {
      return -1;
    }
  }

  private static boolean isZero(byte[] content, int start, int end) {
    return IntStream.range(start, end).allMatch(index -> content[index] == 0);
  }

  private static int getRecordBytes(int entryBytes) {
    return CodedOutputStream.computeUInt32SizeNoTag(entryBytes) + entryBytes + CHECKSUM_BYTES;
  }

  long getFirstIndex() {
    return entries.getFirst().index();
  }

  long getLastIndex() {
    return entries.getLast().index();
  }

  /** Returns the path that matches the entries. A closed segment is named after their range. */
  Path getExpectedPath() {
    return isOpen(path)
        ? path
        : path.resolveSibling("log_" + getFirstIndex() + "-" + getLastIndex());
  }
}

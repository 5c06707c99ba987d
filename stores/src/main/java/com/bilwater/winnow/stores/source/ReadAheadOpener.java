package com.bilwater.winnow.stores.source;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.apache.commons.io.IOUtils;

/**
 * Requests the next small remote files of a task while it reads the current one, so that it waits
 * for no response. Their bodies wait in the sockets. Not thread-safe.
 */
public final class ReadAheadOpener implements ByteSourceOpener, AutoCloseable {
  private static final int MAX_AHEAD_FILE_COUNT = 16;
  private static final long MAX_AHEAD_BYTES = RemoteSource.MAX_SMALL_FILE_BYTES;

  private record RequestedFile(InputFile file, ByteSource source) {}

  private final ByteSourceOpener opener;
  private final Deque<InputFile> unrequestedFiles = new ArrayDeque<>();
  private final Deque<RequestedFile> requestedFiles = new ArrayDeque<>();

  public ReadAheadOpener(ByteSourceOpener opener) {
    this.opener = opener;
  }

  /** Hints that {@code files} are opened next, in this order, and read to their ends. */
  public void announceFiles(List<InputFile> files) {
    files.stream()
        .filter(file -> file.sizeBytes() <= RemoteSource.MAX_SMALL_FILE_BYTES)
        .forEach(unrequestedFiles::add);
  }

  @Override
  public ByteSource openFile(InputFile file) throws IOException {
    unrequestedFiles.remove(file);
    boolean requested = !requestedFiles.isEmpty() && requestedFiles.getFirst().file().equals(file);
    ByteSource source = requested ? requestedFiles.remove().source() : opener.openFile(file);
    if (source instanceof RemoteSource) {
      requestFiles();
    }
    return source;
  }

  private void requestFiles() {
    long aheadBytes = requestedFiles.stream().mapToLong(next -> next.file().sizeBytes()).sum();
    while (requestedFiles.size() < MAX_AHEAD_FILE_COUNT
        && !unrequestedFiles.isEmpty()
        && aheadBytes + unrequestedFiles.getFirst().sizeBytes() <= MAX_AHEAD_BYTES) {
      InputFile file = unrequestedFiles.remove();
      try {
        requestedFiles.add(new RequestedFile(file, opener.openFile(file)));
      } catch (IOException | WinnowException _) {
        // The file is opened again in its turn, which reports the failure.
        return;
      }
      requestedFiles.getLast().source().announceRanges(List.of(new ByteRange(0, file.sizeBytes())));
      aheadBytes += file.sizeBytes();
    }
  }

  /** Closes the files that were requested but not opened. */
  @Override
  public void close() {
    requestedFiles.forEach(requested -> IOUtils.closeQuietly(requested.source()));
    requestedFiles.clear();
  }
}

package com.bilwater.winnow.server.storage.read;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.protocol.message.BlockMessage.PageRange;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.TaskWork.LocatedRun;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.runtime.ScopedLock;
import com.bilwater.winnow.server.storage.replication.SliceStream;
import com.bilwater.winnow.server.storage.replication.SliceStream.Credit;
import com.bilwater.winnow.server.storage.store.BlockKey;
import com.bilwater.winnow.server.storage.store.Waits;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers the pages of a sequence of runs in order, and has remote ones sent ahead of their use.
 *
 * <p>The window goes to the earliest slices, so small slices arrive from many workers at once. If
 * the first slice needs more than is free, the last ones lose their credits. Local pages are read
 * when they are needed. Everything runs on the consumer's thread.
 *
 * <p>If no replica of a slice answers, the reader waits for the run's new location, and continues
 * there at its offset. The other readers of its session follow the locations that it has received,
 * without a timeout of their own.
 */
final class ChunkReader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ChunkReader.class);
  private static final int MAX_OPEN_SLICES = 128;
  private static final int CONNECT_AHEAD_SLICE_COUNT = 32;
  private static final int MAX_CREDITS_PER_SLICE = 4;
  private static final int MAX_REMOTE_CREDIT_BYTES = 1 << 20;

  /** More would not stay in the CPU cache until it is verified and decoded. */
  private static final int MAX_LOCAL_CREDIT_BYTES = PageFormat.MAX_PAGE_BYTES;

  /** A credit that follows a required page holds it, so this many in a row show a defect. */
  private static final int MAX_REQUIRED_PAGE_COUNT = 1000;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /**
   * Pages whose first {@code skippedRecords} precede the next {@code recordCount} of the stream.
   */
  record Chunk(MemorySegment pages, int skippedRecords, long recordCount, long streamOffset) {}

  /** A slice of run {@code runIndex}. */
  private record RunSlice(BlockSlice slice, int runIndex, long streamOffset, boolean endsRun) {}

  private final ScopedLock lock = new ScopedLock();
  private final ReadSession session;
  private final List<LocatedRun> runs;
  private final ReadWindow window;
  private final Deque<Cursor> cursors = new ArrayDeque<>(2);
  private final List<RunSlice> slices = new ArrayList<>(1);
  private int openedSliceCount;
  private int connectedSliceCount;
  private @Nullable Credit consumerCredit;
  private boolean closed;

  ChunkReader(ReadSession session, List<LocatedRun> runs, MemorySegment buffer, long maxRecords) {
    this.session = session;
    this.runs = new ArrayList<>(runs);
    long recordCount = 0;
    for (LocatedRun run : runs) {
      recordCount += run.run().recordCount();
    }
    window = new ReadWindow(buffer, maxRecords, recordCount);
    listSlices(0, 0);
  }

  /** Opens the first streams. */
  void startReading() {
    try (var _ = lock.acquireLock()) {
      grantCredits();
    }
  }

  /** Invalidates the previous chunk and returns the next one, or null after the last. */
  @Nullable Chunk takeChunk() {
    try (var _ = lock.acquireLock()) {
      if (closed) {
        throw new IllegalStateException("The reader is closed");
      }
      releaseChunk();
      long waitStartNanos = NodeRuntime.getCurrent().getTimeNanos();
      boolean refilled = false;
      while (true) {
        grantCredits();
        Cursor cursor = cursors.peekFirst();
        if (cursor == null) {
          return null;
        }
        if (cursor.isAwaitingPages() && followNewLocations(cursor)) {
          continue;
        }
        if (cursor.isAwaitingPages() && !refilled) {
          refilled = true;
          session.refillWindows();
          continue;
        }
        try {
          Chunk chunk = cursor.pollChunk(waitStartNanos);
          if (chunk != null) {
            return chunk;
          }
        } catch (WinnowException e) {
          relocateRuns(cursor, e);
        }
        session.checkCancellation();
      }
    }
  }

  /** Invalidates the first page that remains of the last chunk, so that its room can be granted. */
  void releasePage() {
    try (var _ = lock.acquireLock()) {
      Credit credit = consumerCredit;
      if (closed || credit == null || !window.isUndivided()) {
        return;
      }
      MemorySegment pages = credit.buffer();
      MemorySegment remainingPages = pages.asSlice(PageFormat.getByteCount(pages, 0));
      if (remainingPages.byteSize() == 0) {
        releaseChunk();
      } else {
        consumerCredit =
            window.retainPages(
                credit, remainingPages, credit.recordCount() - PageFormat.getRowCount(pages, 0));
      }
      grantCredits();
    }
  }

  /** Grants what is free of a small window, unless another thread is using the reader. */
  void refillWindow() {
    if (lock.tryLock()) {
      try (lock) {
        if (!closed && window.isUndivided()) {
          window.runWithEarlyRefill(this::grantCredits);
        }
      }
    }
  }

  /** Returns once no other thread can write to the buffer. */
  @Override
  public void close() {
    try (var _ = lock.acquireLock()) {
      closed = true;
      closeCursors();
    }
  }

  /** Lists the slices that follow {@code offset} records of run {@code firstRunIndex}. */
  private void listSlices(int firstRunIndex, long offset) {
    slices.clear();
    openedSliceCount = 0;
    connectedSliceCount = 0;
    long skippedRecords = offset;
    for (int runIndex = firstRunIndex; runIndex < runs.size(); runIndex++) {
      LocatedRun run = session.getLocation(runs.get(runIndex));
      runs.set(runIndex, run);
      long streamOffset = run.run().offset();
      for (int index = 0; index < run.slices().size(); index++) {
        BlockSlice slice = run.slices().get(index);
        long skipped = Math.min(skippedRecords, slice.recordCount());
        if (skipped < slice.recordCount()) {
          boolean endsRun = index == run.slices().size() - 1;
          slices.add(
              new RunSlice(slice.skipRecords(skipped), runIndex, streamOffset + skipped, endsRun));
        }
        skippedRecords -= skipped;
        streamOffset += slice.recordCount();
      }
    }
  }

  /**
   * Returns whether it has reopened the runs instead of waiting for the holder of {@code first}.
   */
  private boolean followNewLocations(Cursor first) {
    LocatedRun current = runs.get(first.source.runIndex());
    if (!session.getLocation(current).equals(current)) {
      reopenRuns(first, (_, _) -> {});
      return true;
    }
    if (session.pollLocationRefresh(this)) {
      reopenRuns(first, (run, _) -> session.awaitLocations(run, List.of()));
      return true;
    }
    return false;
  }

  private void relocateRuns(Cursor failed, WinnowException failure) {
    if (failure.getCode() != ErrorCode.BLOCK_UNAVAILABLE) {
      throw failure;
    }
    long blockId = failed.source.slice().blockId();
    reopenRuns(failed, (run, offset) -> session.awaitRelocation(run, offset, blockId, failure));
  }

  /**
   * Continues at the position of {@code first} in the newest locations.
   *
   * @param locationWait gets the run and the offset in it, once no stream is open
   */
  private void reopenRuns(Cursor first, ObjLongConsumer<LocatedRun> locationWait) {
    int runIndex = first.source.runIndex();
    LocatedRun run = runs.get(runIndex);
    long offset = first.getStreamOffset() - run.run().offset();
    closeCursors();
    try {
      locationWait.accept(run, offset);
    } finally {
      listSlices(runIndex, offset);
    }
  }

  private void releaseChunk() {
    if (consumerCredit != null) {
      window.releaseCredit(consumerCredit);
      consumerCredit = null;
    }
  }

  private void closeCursors() {
    cursors.forEach(Cursor::close);
    cursors.clear();
  }

  /**
   * Gives the window to the earliest slices. The first gets a credit in any case, unless the
   * consumer still has a chunk.
   */
  private void grantCredits() {
    boolean roomLeft = true;
    for (Cursor cursor : cursors) {
      cursor.pollEvents();
    }
    for (Iterator<Cursor> open = cursors.iterator(); roomLeft && open.hasNext(); ) {
      roomLeft = open.next().grantCredits();
    }
    while (roomLeft && openedSliceCount < slices.size() && cursors.size() < MAX_OPEN_SLICES) {
      cursors.addLast(new Cursor(slices.get(openedSliceCount++)));
      roomLeft = cursors.getLast().grantCredits();
    }
    while (consumerCredit == null && !cursors.isEmpty() && !cursors.getFirst().hasCredit()) {
      if (cursors.size() == 1) {
        throw new IllegalStateException("An empty window has granted no credit");
      }
      cursors.removeLast().close();
      openedSliceCount--;
      var _ = cursors.getFirst().grantCredits();
    }
    connectedSliceCount = Math.max(connectedSliceCount, openedSliceCount - 1);
    while (connectedSliceCount
        < Math.min(slices.size(), openedSliceCount + CONNECT_AHEAD_SLICE_COUNT)) {
      BlockSlice slice = slices.get(connectedSliceCount++).slice();
      session.connectAhead(slice, window.estimateBytes(slice.recordCount()));
    }
  }

  /** The progress within one slice. It reads the local replica until that fails. */
  private final class Cursor implements SliceStream.Listener {
    final RunSlice source;
    private final BlockSlice slice;
    private final BlockKey key;
    private @Nullable LocalPageReader localReader;
    private @Nullable Credit localCredit;
    private @Nullable SliceStream stream;
    private @Nullable PageRange requiredPage;
    private int requiredPageCount;

    /** The first record that the consumer has not got. */
    private long nextRecord;

    Cursor(RunSlice source) {
      this.source = source;
      slice = source.slice();
      key = new BlockKey(session.getJobId(), slice.blockId());
      nextRecord = slice.firstRecord();
      localReader = session.openLocalReader(slice);
      if (localReader == null) {
        createStream();
      }
    }

    long getStreamOffset() {
      return source.streamOffset() + nextRecord - slice.firstRecord();
    }

    boolean isAwaitingPages() {
      return stream != null && stream.isAwaitingHolder();
    }

    boolean hasCredit() {
      return stream == null ? localCredit != null : stream.getCreditCount() > 0;
    }

    void pollEvents() {
      if (stream != null) {
        stream.pollEvents();
      }
    }

    /** Returns whether later slices may have what is left of the window. */
    boolean grantCredits() {
      if (stream == null) {
        if (localCredit == null) {
          localCredit = allocateCredit(getEndRecord() - nextRecord, MAX_LOCAL_CREDIT_BYTES, true);
        }
        return localCredit != null;
      }
      long missingRecords = stream.getUncreditedRecords();
      if (missingRecords == 0) {
        return true;
      }
      List<Credit> credits = new ArrayList<>(2);
      while (missingRecords > 0
          && stream.getCreditCount() + credits.size() < MAX_CREDITS_PER_SLICE) {
        boolean first = credits.isEmpty() && stream.getCreditCount() == 0;
        Credit credit = allocateCredit(missingRecords, MAX_REMOTE_CREDIT_BYTES, first);
        if (credit == null) {
          break;
        }
        credits.add(credit);
        missingRecords -= credit.expectedRecords();
      }
      if (!credits.isEmpty()) {
        stream.grantCredits(credits);
      }
      return missingRecords <= 0;
    }

    private @Nullable Credit allocateCredit(long recordCount, long maxBytes, boolean first) {
      long overhang = estimateOverhang(first && nextRecord == slice.firstRecord());
      boolean urgent = first && consumerCredit == null && this == cursors.peekFirst();
      Credit credit =
          overhang > 0
              ? window.tryAllocate(recordCount + overhang, maxBytes, requiredPage, urgent)
              : null;
      if (credit == null) {
        credit = window.tryAllocate(recordCount, maxBytes, requiredPage, urgent);
      }
      if (credit != null) {
        requiredPage = null;
      }
      return credit;
    }

    /** The input is split at any record, but a shuffle's runs begin and end with a page. */
    private long estimateOverhang(boolean firstCredit) {
      return runs.get(source.runIndex()).run().kind().isShuffle()
          ? 0
          : window.estimateOverhang(
              firstCredit ? slice.firstRecord() : 0,
              source.endsRun() ? getEndRecord() : 0,
              source.equals(slices.getLast())
                  || (source.equals(slices.getFirst()) && slice.firstRecord() > 0));
    }

    /** Returns the next chunk, or null if the caller should grant credits and ask again. */
    @Nullable Chunk pollChunk(long waitStartNanos) {
      if (stream == null) {
        return readLocalChunk(requireNonNull(localReader), requireNonNull(localCredit));
      }
      SliceStream.Answer answer = stream.awaitAnswer(waitStartNanos, POLL_INTERVAL);
      return answer == null ? null : createChunk(answer.credit(), answer.range());
    }

    private @Nullable Chunk readLocalChunk(LocalPageReader reader, Credit credit) {
      try {
        PageRange range =
            reader.selectPages(
                nextRecord,
                getEndRecord() - nextRecord,
                credit.buffer().byteSize(),
                credit.recordCount());
        if (credit.canHold(range)) {
          reader.readVerifiedPages(range, credit.buffer());
          localCredit = null;
          return createChunk(credit, range);
        }
        requirePage(range);
      } catch (IOException e) {
        Waits.checkInterrupt(e);
        LOG.debug("Cannot read the local replica of {}", key, e);
        session.recordLocalFailure(slice, e);
        reader.close();
        localReader = null;
        createStream();
      }
      localCredit = null;
      window.releaseCredit(credit);
      return null;
    }

    private Chunk createChunk(Credit credit, PageRange range) {
      Objects.checkFromToIndex(0, getEndRecord(), range.blockRecordCount());
      MemorySegment pages = credit.buffer().asSlice(0, range.byteCount());
      window.observePages(range, pages);
      consumerCredit = window.retainPages(credit, pages, range.recordCount());
      long endRecord = Math.min(range.getEndRecord(), getEndRecord());
      Chunk chunk =
          new Chunk(
              pages,
              (int) (nextRecord - range.firstRecord()),
              endRecord - nextRecord,
              getStreamOffset());
      nextRecord = endRecord;
      requiredPageCount = 0;
      if (endRecord == getEndRecord()) {
        cursors.removeFirst().close();
      }
      return chunk;
    }

    private void createStream() {
      BlockSlice rest = slice.skipRecords(nextRecord - slice.firstRecord());
      stream = session.createStream(rest, window.estimateBytes(rest.recordCount()), this);
    }

    private long getEndRecord() {
      return slice.firstRecord() + slice.recordCount();
    }

    @Override
    public void requirePage(PageRange page) {
      // Each repetition counts as the attempt's progress, so no timeout would end them.
      if (++requiredPageCount > MAX_REQUIRED_PAGE_COUNT) {
        throw new IllegalStateException(
            "%d credits in a row were too small for %s of %s"
                .formatted(MAX_REQUIRED_PAGE_COUNT, page, key));
      }
      window.observeRequiredPage(page);
      requiredPage = page;
    }

    @Override
    public void releaseCredit(Credit credit) {
      window.releaseCredit(credit);
    }

    void close() {
      if (stream != null) {
        stream.close();
      }
      if (localCredit != null) {
        window.releaseCredit(localCredit);
      }
      if (localReader != null) {
        localReader.close();
      }
    }
  }
}

package com.bilwater.winnow.server.storage.read;

import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.protocol.message.BlockMessage.PageRange;
import com.bilwater.winnow.protocol.message.BlockMessage.ReadPages;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.TaskWork.LocatedRun;
import com.bilwater.winnow.server.storage.store.Waits;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Delivers the pages of a sequence of runs in order, and fetches remote ones ahead of their use.
 *
 * <p>Free buffer slots go to the earliest slices, each of which gets as many as it is estimated to
 * need. Small slices are therefore fetched from many workers at once. Within a large slice, the
 * next request is sent as soon as a reply announces its range. The first slice always gets the slot
 * that the consumer has just released, so it never waits for a later one. Local pages are read on
 * the consumer's thread when they are needed.
 */
final class PagePrefetcher implements AutoCloseable {
  private static final int MAX_TRANSFERS_PER_SLICE = 2;
  private static final int CONNECT_AHEAD_SLICE_COUNT = 24;

  /** More would not stay in the CPU cache until it is verified and decoded. */
  private static final int MAX_LOCAL_READ_BYTES = PageFormat.MAX_PAGE_BYTES;

  private final ReadSession session;
  private final BufferSlots slots;
  private final LocalPageReader consumerReader;
  private final Deque<Cursor> cursors = new ArrayDeque<>(2);
  private final List<StreamSlice> slices = new ArrayList<>(1);
  private int openedSliceCount;
  private int connectedSliceCount;
  private int consumerSlot = -1;
  private boolean closed;

  /**
   * Pages whose first {@code skippedRecords} precede the next {@code recordCount} of the stream.
   */
  record Chunk(MemorySegment pages, int skippedRecords, long recordCount, long streamOffset) {}

  private record StreamSlice(BlockSlice slice, long streamOffset) {}

  /** The progress within one slice. */
  private static final class Cursor {
    final BlockSlice slice;
    final long streamOffset;
    final boolean local;
    final Deque<Fetch> fetches = new ArrayDeque<>(2);

    /** The end of the records whose range is known. */
    long announcedRecord;

    boolean awaitingRange;
    int transferCount;

    Cursor(BlockSlice slice, long streamOffset, boolean local) {
      this.slice = slice;
      this.streamOffset = streamOffset;
      this.local = local;
      announcedRecord = slice.firstRecord();
    }

    long getEndRecord() {
      return slice.firstRecord() + slice.recordCount();
    }
  }

  PagePrefetcher(
      ReadSession session, List<LocatedRun> runs, MemorySegment buffer, long maxRecords) {
    this.session = session;
    consumerReader = session.getFetcher().createLocalReader();
    long recordCount = 0;
    for (LocatedRun run : runs) {
      long streamOffset = run.run().offset();
      for (BlockSlice slice : run.slices()) {
        if (slice.recordCount() > 0) {
          slices.add(new StreamSlice(slice, streamOffset));
          streamOffset += slice.recordCount();
        }
      }
      recordCount += run.run().recordCount();
    }
    slots = new BufferSlots(buffer, maxRecords, recordCount / Math.max(1, slices.size()));
  }

  /** Invalidates the previous chunk and returns the next one, or null after the last. */
  @Nullable Chunk takeChunk() {
    while (true) {
      Fetch fetch = getNextFetch();
      if (fetch == null) {
        return null;
      }
      if (fetch.cursor.local) {
        fetch.run();
      }
      PageRange range = Waits.awaitResult(fetch.result, session::checkCancellation);
      if (range.isWithinLimits(fetch.request)) {
        return consumeFetch(fetch, range);
      }
      // Interrupting a fetch would close its connection, and the repetition would need a handshake.
      for (Future<?> result : listFetchResults()) {
        var _ = Waits.awaitResult(result, session::checkCancellation);
      }
      cancelFetches();
      synchronized (this) {
        slots.enlargeSlots(range);
      }
    }
  }

  /** Invalidates the last chunk if it occupies the only slot, so that the next fetch can start. */
  synchronized void releaseOnlySlot() {
    if (slots.getSlotCount() == 1) {
      releaseChunk();
    }
  }

  private void releaseChunk() {
    if (consumerSlot >= 0) {
      slots.releaseSlot(consumerSlot);
      consumerSlot = -1;
    }
    startFetches();
  }

  /** Starts as many fetches as the free slots allow. */
  synchronized void startFetches() {
    long availableSlots = slots.getFreeCount();
    for (Cursor cursor : cursors) {
      if (availableSlots > 0) {
        availableSlots -= advanceCursor(cursor);
      }
    }
    while (availableSlots > 0 && addCursor()) {
      availableSlots -= advanceCursor(cursors.getLast());
    }
    connectedSliceCount = Math.max(connectedSliceCount, openedSliceCount);
    while (connectedSliceCount
        < Math.min(slices.size(), openedSliceCount + CONNECT_AHEAD_SLICE_COUNT)) {
      session.connectAhead(slices.get(connectedSliceCount++).slice());
    }
  }

  /** Returns once no other thread can write to the buffer. */
  @Override
  public void close() {
    synchronized (this) {
      closed = true;
    }
    cancelFetches();
    consumerReader.close();
  }

  private synchronized @Nullable Fetch getNextFetch() {
    if (closed) {
      throw new IllegalStateException("The reader is closed");
    }
    releaseChunk();
    return cursors.isEmpty() ? null : cursors.getFirst().fetches.getFirst();
  }

  private synchronized Chunk consumeFetch(Fetch fetch, PageRange range) {
    Cursor cursor = fetch.cursor;
    cursor.fetches.removeFirst();
    consumerSlot = fetch.slot;
    long firstRecord = fetch.request.firstRecord();
    long endRecord = Math.min(range.getEndRecord(), cursor.getEndRecord());
    if (endRecord == cursor.getEndRecord()) {
      cursors.removeFirst();
    }
    return new Chunk(
        fetch.buffer,
        (int) (firstRecord - range.firstRecord()),
        endRecord - firstRecord,
        cursor.streamOffset + firstRecord - cursor.slice.firstRecord());
  }

  /** Appends a cursor for the next slice; returns false if there is none. */
  private boolean addCursor() {
    if (openedSliceCount == slices.size()) {
      return false;
    }
    StreamSlice next = slices.get(openedSliceCount++);
    session.recordContact(next.slice());
    cursors.addLast(new Cursor(next.slice(), next.streamOffset(), session.isLocal(next.slice())));
    return true;
  }

  /** Starts the slice's next fetch if it can; returns the free slots that it took or will need. */
  private long advanceCursor(Cursor cursor) {
    long remainingRecords = cursor.getEndRecord() - cursor.announcedRecord;
    if (remainingRecords <= 0) {
      return 0;
    }
    long requiredSlots = cursor.local ? 1 : slots.estimateSlotCount(remainingRecords);
    if (cursor.awaitingRange || (cursor.local && !cursor.fetches.isEmpty())) {
      return requiredSlots - 1;
    }
    if (cursor.transferCount < MAX_TRANSFERS_PER_SLICE) {
      Fetch fetch = new Fetch(cursor, slots.acquireSlot());
      cursor.fetches.addLast(fetch);
      cursor.awaitingRange = true;
      cursor.transferCount++;
      if (!cursor.local) {
        session.executeFetch(fetch, fetch.request, cursor.slice.addresses());
      }
    }
    return requiredSlots;
  }

  private synchronized List<? extends Future<?>> listFetchResults() {
    return cursors.stream()
        .filter(cursor -> !cursor.local)
        .flatMap(cursor -> cursor.fetches.stream())
        .map(fetch -> fetch.result)
        .toList();
  }

  /** Discards all fetches, rewinds their slices, and waits for those that are running. */
  private void cancelFetches() {
    List<CompletableFuture<?>> runningFetches = new ArrayList<>();
    synchronized (this) {
      for (Cursor cursor : cursors) {
        while (!cursor.fetches.isEmpty()) {
          Fetch fetch = cursor.fetches.removeLast();
          fetch.cancelled = true;
          cursor.announcedRecord = fetch.request.firstRecord();
          if (fetch.thread != null) {
            fetch.thread.interrupt();
            runningFetches.add(fetch.result.handle((_, _) -> true));
          }
        }
        cursor.awaitingRange = false;
        cursor.transferCount = 0;
      }
    }
    runningFetches.forEach(CompletableFuture::join);
  }

  /** One request for pages. The prefetcher's lock guards its mutable fields. */
  private final class Fetch implements Runnable {
    final Cursor cursor;
    final int slot;
    final MemorySegment buffer;
    final ReadPages request;
    final CompletableFuture<PageRange> result = new CompletableFuture<>();
    @Nullable Thread thread;
    boolean announced;
    boolean cancelled;

    Fetch(Cursor cursor, int slot) {
      this.cursor = cursor;
      this.slot = slot;
      buffer = slots.getSegment(slot);
      request =
          new ReadPages(
              session.getJobId(),
              cursor.slice.blockId(),
              cursor.announcedRecord,
              cursor.getEndRecord() - cursor.announcedRecord,
              cursor.local ? Math.min(MAX_LOCAL_READ_BYTES, buffer.byteSize()) : buffer.byteSize(),
              slots.getSlotRecords(),
              cursor.slice.checksum());
    }

    @Override
    public void run() {
      synchronized (PagePrefetcher.this) {
        if (cancelled) {
          return;
        }
        thread = Thread.currentThread();
      }
      var _ = result.completeAsync(this::fetchPages, Runnable::run);
    }

    private PageRange fetchPages() {
      PageFetcher fetcher = session.getFetcher();
      try (LocalPageReader ownReader = fetcher.createLocalReader()) {
        LocalPageReader reader = cursor.local ? consumerReader : ownReader;
        PageRange range =
            fetcher.fetchPages(
                reader, request, cursor.slice.addresses(), buffer, this::announceRange);
        announceRange(range);
        return range;
      } finally {
        synchronized (PagePrefetcher.this) {
          thread = null;
          if (!cancelled) {
            cursor.transferCount--;
            startFetches();
          }
        }
      }
    }

    /** Replicas are identical, so a retry on another one has the same range. */
    private void announceRange(PageRange range) {
      synchronized (PagePrefetcher.this) {
        if (!cancelled && !announced && range.isWithinLimits(request)) {
          announced = true;
          cursor.announcedRecord = range.getEndRecord();
          cursor.awaitingRange = false;
          slots.observeRange(range);
          startFetches();
        }
      }
    }
  }
}

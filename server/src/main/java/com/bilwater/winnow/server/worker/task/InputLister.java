package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.ChangeTimes;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.TableSnapshot;
import com.bilwater.winnow.core.job.WorkerPartMode;
import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.core.memory.HeapUse;
import com.bilwater.winnow.formats.schema.RowSelection;
import com.bilwater.winnow.formats.table.TableStore;
import com.bilwater.winnow.formats.table.TableWait;
import com.bilwater.winnow.protocol.message.FileListing;
import com.bilwater.winnow.protocol.message.FileSetDigest;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.stores.listing.ExportLister;
import com.bilwater.winnow.stores.listing.InputPattern;
import com.bilwater.winnow.stores.listing.TableFormats;
import com.bilwater.winnow.stores.local.LocalInputStore;
import com.bilwater.winnow.stores.source.InputStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs one worker's listing tasks, and bounds the heap that they take together. The drivers of all
 * workers may request a listing at once, so one beyond {@link InputPattern#SMALL_LISTING_BYTES}
 * needs a permit. A smaller one never waits, and one that hangs gives up its permit.
 */
final class InputLister {
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);

  /** The decoded files, their sorted copy and their encoding. */
  private static final int HEAP_BYTES_PER_LISTING_BYTE = 4;

  private static final int MAX_LINK_TARGET_COUNT = 16;

  private final InputStore store;
  private final InputCallExecutor calls;
  private final DiskInspector disks;
  private final Duration stallTimeout;
  private final HeapAccount heap;
  private final long maxDigestedBytes;

  InputLister(InputStore store, InputCallExecutor calls, DiskInspector disks, long heapBytes) {
    this(store, calls, disks, heapBytes, HeapAccount.getInstance(), STALL_TIMEOUT);
  }

  /** Creates a lister for which a listing hangs once it uses no CPU for {@code stallTimeout}. */
  InputLister(
      InputStore store,
      InputCallExecutor calls,
      DiskInspector disks,
      long heapBytes,
      HeapAccount heap,
      Duration stallTimeout) {
    this.disks = disks;
    this.calls = calls;
    this.stallTimeout = stallTimeout;
    this.store = store;
    maxDigestedBytes = InputPattern.getMaxListingBytes(heapBytes);
    this.heap = heap;
  }

  /**
   * Returns an encoded {@link FileListing}. An interrupt ends the wait for a permit. See {@link
   * InputCallExecutor} for {@code urgent}.
   */
  byte[] listInput(TaskWork.ListInput work, BooleanSupplier urgent) {
    return runListing(
        work.location(), work.maxListingBytes(), urgent, maxBytes -> encodeListing(work, maxBytes));
  }

  TaskMessage.InputDigest digestInput(TaskMessage.DigestInput request) {
    return runListing(
        request.location(),
        maxDigestedBytes,
        () -> true,
        maxBytes -> {
          TableStore tables = new TableStore(store, request.selection());
          List<InputFile> files = listDigestedFiles(tables, request, maxBytes);
          long schemaDigest = TableSnapshot.computeSchemaDigest(tables.getSnapshot());
          if (!request.partKeysRequired()) {
            List<InputFile> timedFiles = addChangeTimes(files);
            return new TaskMessage.InputDigest(
                FileSetDigest.ofFiles(timedFiles),
                new long[0],
                NodeRuntime.getCurrent().getWallTimeMillis(),
                schemaDigest,
                Map.of(),
                tables.getSnapshot() == null ? digestSelectedFiles(request, timedFiles) : null);
          }
          long changeMillis = ChangeTimes.findLatestMillis(files);
          var _ = disks.refreshMounts();
          DiskPartCollector collector =
              new DiskPartCollector(disks.getSnapshot().ungroupedDisks(), Set.of());
          request.recordedDisks().forEach(collector::addDisk);
          return new TaskMessage.InputDigest(
              FileSetDigest.ofFiles(collector.addFiles(files, true)),
              files.stream().mapToLong(FileSetDigest::computePartKey).toArray(),
              NodeRuntime.getCurrent().getWallTimeMillis() - changeMillis,
              schemaDigest,
              collector.getPartsByDisk(),
              null);
        });
  }

  private static @Nullable FileSetDigest digestSelectedFiles(
      TaskMessage.DigestInput request, List<InputFile> files) {
    if (request.selection().conditions().isEmpty()) {
      return null;
    }
    try {
      return FileSetDigest.ofFiles(
          RowSelection.prunePartitions(
              request.location(), files, file -> file, request.selection()));
    } catch (WinnowException failure) {
      if (failure.getCode() != ErrorCode.INPUT_INCOMPLETE) {
        throw failure;
      }
      return FileSetDigest.EMPTY;
    }
  }

  /** Passes {@code listing} its limit: first the small one, and then {@code maxListingBytes}. */
  private <T> T runListing(
      String location, long maxListingBytes, BooleanSupplier urgent, LongFunction<T> listing) {
    long smallBytes = Math.min(maxListingBytes, InputPattern.SMALL_LISTING_BYTES);
    try {
      // Without a permit, so that a store that hangs does not block the listings of other stores.
      return calls.runCall(location, urgent, () -> listing.apply(smallBytes));
    } catch (WinnowException failure) {
      if (failure.getCode() != ErrorCode.INPUT_LIMIT_EXCEEDED || smallBytes == maxListingBytes) {
        throw failure;
      }
    }
    HeapAccount.Reservation permit;
    try {
      permit = heap.reserveBytes(HeapUse.LISTINGS, HEAP_BYTES_PER_LISTING_BYTE * maxDigestedBytes);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new WinnowException(AttemptContext.CANCELLATION);
    }
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    var _ = release.thenRun(permit::close);
    try {
      return calls.runCall(
          location, urgent, () -> runLargeListing(() -> listing.apply(maxListingBytes), release));
    } finally {
      release.complete(true);
    }
  }

  private <T> T runLargeListing(Supplier<T> listing, CompletableFuture<Boolean> release) {
    ThreadStateProbe probe = new ThreadStateProbe();
    Thread watchdog =
        NodeRuntime.getCurrent().startVirtualThread(() -> releasePermitOnStall(probe, release));
    try {
      return listing.get();
    } finally {
      watchdog.interrupt();
    }
  }

  /** Releases a permit when the probed thread has stalled, or when this one is interrupted. */
  private void releasePermitOnStall(ThreadStateProbe probe, CompletableFuture<Boolean> release) {
    try (probe) {
      long ticks;
      do {
        ticks = probe.readCpuTicks();
        NodeRuntime.getCurrent().sleep(stallTimeout);
      } while (ticks < 0 || probe.readCpuTicks() != ticks || probe.isRunnable());
    } catch (InterruptedException _) {
      // The listing has ended.
    } finally {
      release.complete(true);
    }
  }

  private byte[] encodeListing(TaskWork.ListInput work, long maxListingBytes) {
    return RecordCodec.encode(
        FileListing.class,
        work.location().startsWith(WorkerPartMode.SCHEME)
            ? listWorkerParts(work, maxListingBytes)
            : listFiles(work, maxListingBytes, InputLister::addChangeTimes));
  }

  /** Also says which disks the listing has seen, because an absent path may be on a lost one. */
  private FileListing listWorkerParts(TaskWork.ListInput work, long maxListingBytes) {
    int mountVersion = disks.refreshMounts();
    DiskPartCollector collector =
        new DiskPartCollector(disks.getSnapshot().ungroupedDisks(), work.earlierDiskHashes());
    PathCover linkTargets = new PathCover(MAX_LINK_TARGET_COUNT);
    CallTarget target = new CallTarget(work.location());
    BiConsumer<Path, Path> linkListener =
        (requestedPath, resolvedPath) -> {
          if (target.containsPath(requestedPath)) {
            linkTargets.addPath(resolvedPath);
          }
        };
    FileListing listing;
    try {
      listing =
          ScopedValue.where(
                  LocalInputStore.LINK_LISTENER,
                  LocalInputStore.LINK_LISTENER.get().andThen(linkListener))
              .call(
                  () ->
                      listFiles(
                          work,
                          maxListingBytes,
                          files -> {
                            disks.recordParts(files, linkTargets.listPaths());
                            return collector.addFiles(files, !linkTargets.listPaths().isEmpty());
                          }));
    } catch (WinnowException failure) {
      if (failure.getCode() != ErrorCode.INPUT_NOT_FOUND) {
        throw failure;
      }
      listing = FileListing.compressFiles(List.of(), null);
    }
    // A change during the listing makes the driver discard it.
    return listing.withDisks(
        linkTargets.listPaths(),
        disks.refreshMounts() == mountVersion ? mountVersion : -1,
        collector.getPartsByDisk());
  }

  private static List<InputFile> listDigestedFiles(
      TableStore tables, TaskMessage.DigestInput request, long maxBytes) {
    try {
      return tables.listFiles(request.location(), maxBytes);
    } catch (WinnowException failure) {
      if (failure.getCode() != ErrorCode.INPUT_NOT_FOUND || request.recordedDisks().isEmpty()) {
        throw failure;
      }
      return List.of();
    }
  }

  /** A client's sum may cover only the partitions that {@code --where} selects. */
  private static boolean hasSelectedChangeTimes(TaskWork.ListInput work, List<InputFile> files) {
    List<InputFile> selected = RowSelection.omitExcludedFiles(files, work.selection());
    return Objects.equals(work.changeTimeSum(), ChangeTimes.computeSum(selected));
  }

  private static List<InputFile> addChangeTimes(List<InputFile> files) {
    return files.stream().map(ChangeTimes::addToVersion).toList();
  }

  private FileListing listFiles(
      TaskWork.ListInput work,
      long maxListingBytes,
      UnaryOperator<List<InputFile>> changeTimeReader) {
    TableStore tables = new TableStore(store, work.selection());
    ExportLister.Export export =
        ScopedValue.where(TableFormats.RELOAD, work.reload())
            .call(
                () ->
                    TableWait.listExport(
                        tables, work.location(), maxListingBytes, work.requirement()));
    List<InputFile> files = changeTimeReader.apply(export.files());
    if (work.changeTimeSum() != null
        && !work.changeTimeSum().equals(ChangeTimes.computeSum(files))
        && !hasSelectedChangeTimes(work, files)) {
      throw new WinnowException(
          ErrorCode.INPUT_NOT_FOUND,
          "The files at "
              + work.location()
              + " are not the client's, or have changed; put them on shared storage, and submit the"
              + " job again");
    }
    return FileListing.compressFiles(files, export.marker()).withTable(tables.getSnapshot());
  }
}

package com.bilwater.winnow.server.worker.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.ChangeTimes;
import com.bilwater.winnow.core.input.FileLookup;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.protocol.message.FileListing;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.listing.InputPattern;
import com.bilwater.winnow.stores.listing.LocalInputFiles;
import com.bilwater.winnow.stores.listing.MarkerFile;
import com.bilwater.winnow.stores.listing.SuccessMarker;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.InputStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class InputListerTest {
  private static final long HEAP_BYTES = 36 << 20;
  private static final long MAX_LISTING_BYTES = InputPattern.getMaxListingBytes(HEAP_BYTES);

  private final BlockingQueue<String> startedLocations = new LinkedBlockingQueue<>();
  private final Semaphore finishPermits = new Semaphore(0);
  @AutoClose private final InputCallExecutor calls = new InputCallExecutor(1, 0);
  private final DiskInspector disks = new DiskInspector(Path.of("/"), List.of(), List::of, _ -> {});
  private InputLister lister =
      new InputLister(
          new BlockingStore(),
          calls,
          disks,
          HEAP_BYTES,
          new HeapAccount(HEAP_BYTES),
          Duration.ofHours(1));

  private record RunningListing(Thread thread, Future<String> location) {}

  @Test
  void runsOneLargeListingAtATimeAndSmallOnesConcurrently() throws Exception {
    RunningListing first = startListing("large-1");
    RunningListing second = startListing("large-2");

    assertThat(listLocation("small", MAX_LISTING_BYTES)).isEqualTo("small");
    assertThat(startedLocations).containsExactly("large-1");
    finishPermits.release(2);
    assertThat(first.location().get()).isEqualTo("large-1");
    assertThat(second.location().get()).isEqualTo("large-2");
  }

  @Test
  void neitherLeaksNorAddsPermitsAfterAFailureOrACancellation() throws Exception {
    RunningListing failing = startListing("large-unreadable");
    RunningListing cancelled = startListing("large-cancelled");
    cancelled.thread().interrupt();
    assertThatThrownBy(cancelled.location()::get)
        .cause()
        .hasFieldOrPropertyWithValue("code", ErrorCode.CANCELLED);
    RunningListing waiting = startListing("large");
    assertThat(startedLocations).containsExactly("large-unreadable");

    finishPermits.release(2);

    assertThatThrownBy(failing.location()::get)
        .cause()
        .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_UNREADABLE);
    assertThat(waiting.location().get()).isEqualTo("large");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void startsTheNextLargeListingWhileOneHangs() throws Exception {
    lister =
        new InputLister(
            new BlockingStore(),
            calls,
            disks,
            HEAP_BYTES,
            new HeapAccount(HEAP_BYTES),
            Duration.ofMillis(20));
    RunningListing hung = startListing("large-hung");
    RunningListing next = startListing("large-next");

    assertThat(List.of(startedLocations.take(), startedLocations.take()))
        .containsExactly("large-hung", "large-next");
    finishPermits.release(2);
    assertThat(hung.location().get()).isEqualTo("large-hung");
    assertThat(next.location().get()).isEqualTo("large-next");
  }

  @Test
  void enforcesTheLimitOfADriverWithoutAReservation() {
    assertThatThrownBy(() -> listLocation("large", InputPattern.SMALL_LISTING_BYTES))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_LIMIT_EXCEEDED);
  }

  /** Returns once the listing blocks, either in the store or on a permit. */
  private RunningListing startListing(String location) throws InterruptedException {
    FutureTask<String> result = new FutureTask<>(() -> listLocation(location, MAX_LISTING_BYTES));
    Thread thread = Thread.ofPlatform().daemon().start(result);
    while (thread.getState() != Thread.State.WAITING && !startedLocations.contains(location)) {
      Thread.sleep(1);
    }
    return new RunningListing(thread, result);
  }

  @Test
  void rejectsACopyWithTheSizeAndModificationTimeOfTheClientsFile(@TempDir Path directory)
      throws Exception {
    Path path = Files.writeString(directory.resolve("edges.csv"), "1,2\n");
    FileTime modificationTime = Files.getLastModifiedTime(path);
    List<InputFile> files = LocalInputFiles.listFiles(path.toString());
    Long sum = ChangeTimes.computeSum(files);
    var work = new TaskWork.ListInput(path.toString(), MAX_LISTING_BYTES, null, sum, false);
    lister = new InputLister(InputStores.createUnrestricted(Map.of()), calls, disks, HEAP_BYTES);
    byte[] summary = lister.listInput(work, () -> false);
    assertThat(RecordCodec.decode(FileListing.class, summary).decompressFiles())
        .containsExactly(ChangeTimes.addToVersion(files.getFirst()));

    // Change times may be as coarse as the kernel's tick.
    while (sum.equals(ChangeTimes.computeSum(files))) {
      Files.setLastModifiedTime(Files.writeString(path, "3,4\n"), modificationTime);
    }

    assertThat(LocalInputFiles.listFiles(path.toString())).isEqualTo(files);
    assertThatThrownBy(() -> lister.listInput(work, () -> false))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_NOT_FOUND);
  }

  @Test
  void reportsTheLookupsOfASlowListingAsProgress(@TempDir Path directory) {
    CompletableFuture<Boolean> progress =
        new CompletableFuture<Boolean>().completeOnTimeout(false, 15, TimeUnit.SECONDS);
    Supplier<Boolean> slowListing =
        () -> {
          while (!progress.isDone() && FileLookup.isPresent(directory)) {
            LockSupport.parkNanos(10_000_000);
          }
          return progress.join();
        };

    boolean reported =
        ScopedValue.where(InputStore.PROGRESS_LISTENER, () -> progress.complete(true))
            .call(() -> calls.runCall(directory.toString(), slowListing));

    assertThat(reported).isTrue();
  }

  @Test
  void listsTheFilesOfATableOnlyForAReload(@TempDir Path directory) throws Exception {
    Files.createDirectory(directory.resolve("_delta_log"));
    Path part = Files.writeString(directory.resolve("part.csv"), "1,2\n");
    String glob = directory + "/*.csv";
    lister = new InputLister(InputStores.createUnrestricted(Map.of()), calls, disks, HEAP_BYTES);

    byte[] summary =
        lister.listInput(
            new TaskWork.ListInput(glob, MAX_LISTING_BYTES, null, null, true), () -> false);

    assertThat(RecordCodec.decode(FileListing.class, summary).decompressFiles())
        .extracting(InputFile::location)
        .containsExactly(part.toString());
    assertThatThrownBy(() -> listLocation(glob, MAX_LISTING_BYTES))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_AMBIGUOUS);
  }

  private String listLocation(String location, long maxListingBytes) {
    byte[] summary =
        lister.listInput(new TaskWork.ListInput(location, maxListingBytes), () -> false);
    return RecordCodec.decode(FileListing.class, summary).decompressFiles().getFirst().location();
  }

  /** A location that starts with "large" exceeds the small limit, and its full listing blocks. */
  private final class BlockingStore implements InputStore {
    @Override
    public MarkerFile requireMarker(String location, boolean partsCompared) {
      throw SuccessMarker.createNotReady(location);
    }

    @Override
    public List<InputFile> listFiles(String location, long maxListingBytes) {
      if (location.startsWith("large")) {
        if (maxListingBytes <= InputPattern.SMALL_LISTING_BYTES) {
          throw new WinnowException(ErrorCode.INPUT_LIMIT_EXCEEDED, location);
        }
        startedLocations.add(location);
        finishPermits.acquireUninterruptibly();
      }
      if (location.endsWith("unreadable")) {
        throw new WinnowException(ErrorCode.INPUT_UNREADABLE, location);
      }
      return List.of(new InputFile(location, 1, ""));
    }

    @Override
    public ByteSource openFile(InputFile file) {
      throw new AssertionError("A listing opened " + file);
    }
  }
}

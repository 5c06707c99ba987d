package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.protocol.api.UploadChunk;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.driver.cluster.DiskCapacity;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.output.Block;
import com.bilwater.winnow.server.driver.output.JobStorage;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The chunks in which a client sends files to the workers. Each has one replica until the job is
 * accepted; a lost chunk is requested again.
 */
public final class Upload {
  private static final long MIN_CHUNK_BYTES = 2 << 10;
  private static final long DEFAULT_CHUNK_BYTES = 8 << 20;
  private static final long MAX_CHUNK_BYTES = 256 << 20;

  /** A larger upload has larger chunks, because each takes some of the driver's heap. */
  private static final int MAX_FULL_CHUNK_COUNT = 8_192;

  private static final int CHUNKS_PER_CAP = 16;

  /** The text size of the cap's floor with rows of 16 bytes; the real length is unknown. */
  private static final double FLOOR_BYTES = 16.0 * RecordCap.FLOOR_RECORDS;

  private static final int MAX_LISTED_CHUNKS = 256;
  private static final int MAX_FAILED_LISTINGS = 2;

  private static final class Chunk {
    final InputFile file;
    final long offset;
    final long length;
    @Nullable Block block;

    Chunk(InputFile file, long offset, long length) {
      this.file = file;
      this.offset = offset;
      this.length = length;
    }
  }

  /** The worker of the first chunk in each of the client's listings since a chunk was stored. */
  private final List<WorkerState> listedWorkers = new ArrayList<>();

  private final List<WorkerState> avoidedWorkers = new ArrayList<>();
  private final DriverContext context;
  private final WorkerTable workers;
  private final JobStorage storage;
  private final List<Chunk> chunks = new ArrayList<>();
  private final Map<String, List<Chunk>> chunksByLocation = new HashMap<>();
  private final Map<Long, Chunk> chunksByBlockId = new HashMap<>();
  private final boolean capped;
  private final long totalBytes;
  private long maxMachineBytes;
  private boolean complete;
  private boolean uploadsFailed;

  /** Whether the last listing found no worker for any missing chunk. */
  private boolean unplaceable;

  /** Divides {@code files} into chunks; {@code capped} is false for a side input. */
  Upload(
      DriverContext context,
      WorkerTable workers,
      JobStorage storage,
      List<InputFile> files,
      boolean capped) {
    this.context = context;
    this.workers = workers;
    this.storage = storage;
    this.capped = capped;
    double fraction = capped ? context.assignment.maxInputFraction() : 1;
    // The conversion saturates where a sum of longs would overflow.
    totalBytes = (long) files.stream().mapToDouble(InputFile::sizeBytes).sum();
    double capBytes = fraction * totalBytes;
    long maxChunkBytes = Math.max(DEFAULT_CHUNK_BYTES, totalBytes / MAX_FULL_CHUNK_COUNT);
    if (maxChunkBytes > MAX_CHUNK_BYTES) {
      DiskCapacity.requireCapacity(workers.getRing(), totalBytes);
      throw new WinnowException(
          ErrorCode.INPUT_LIMIT_EXCEEDED,
          "The upload has %d bytes, but the limit is %d; put the input where the workers can read it"
              .formatted(totalBytes, MAX_CHUNK_BYTES * MAX_FULL_CHUNK_COUNT));
    }
    long chunkBytes =
        Math.clamp((long) (capBytes / CHUNKS_PER_CAP), MIN_CHUNK_BYTES, maxChunkBytes);
    int machineCount = workers.getClusterLimits().machineCount();
    long shareBytes = UploadCap.getChunkShare(RecordCap.create(fraction, totalBytes, machineCount));
    long evenBytes = totalBytes / machineCount + chunkBytes;
    // An even spread exceeds the share only if the job relies on the cap's floor, which is in
    // records.
    maxMachineBytes =
        shareBytes >= evenBytes ? shareBytes : evenBytes + totalBytes / machineCount / 2;
    if (fraction < 1 && maxMachineBytes > Math.max(capBytes, FLOOR_BYTES)) {
      throw new WinnowException(
          ErrorCode.INPUT_FRACTION_EXCEEDED,
          ("An upload to %d machines would exceed input fraction %s. Use --max-input-fraction 1,"
                  + " add machines, or put the input where the workers can read it")
              .formatted(machineCount, fraction));
    }
    for (InputFile file : files) {
      List<Chunk> fileChunks = new ArrayList<>();
      for (long offset = 0; offset < file.sizeBytes(); offset += chunkBytes) {
        fileChunks.add(new Chunk(file, offset, Math.min(chunkBytes, file.sizeBytes() - offset)));
      }
      chunks.addAll(fileChunks);
      chunksByLocation.put(file.location(), fileChunks);
    }
  }

  /** Raises the chunks' share of a machine to that on {@code machineCount} machines. */
  public void reduceMachineCount(int machineCount) {
    RecordCap cap =
        RecordCap.create(context.assignment.maxInputFraction(), totalBytes, machineCount);
    maxMachineBytes = Math.max(maxMachineBytes, UploadCap.getChunkShare(cap));
  }

  /** Returns what the chunks leave of {@code cap}, for an input of {@code recordCount} records. */
  public RecordCap getRemainingCap(RecordCap cap, long recordCount) {
    long fullestBytes =
        workers.getRing().stream()
            .mapToLong(worker -> worker.getMachine().getRawBytes())
            .max()
            .orElse(0);
    double fullestShare =
        (double) Math.min(fullestBytes, maxMachineBytes) / Math.max(1, totalBytes);
    long chunkRecords = Math.max(UploadCap.getChunkShare(cap), (long) (fullestShare * recordCount));
    return new RecordCap(
        cap.bufferedRecords(),
        cap.writeBufferRecords(),
        cap.storedRecords() - chunkRecords,
        cap.blockRecords() / 2,
        cap.clusterStoredRecords());
  }

  /** Returns whether every chunk was readable at the last {@link #refreshChunks}. */
  public boolean isComplete() {
    return complete;
  }

  /** Marks the chunks of failed workers as missing, and times out a client that has stopped. */
  public void refreshChunks() {
    int missingCount = 0;
    for (Chunk chunk : chunks) {
      Block block = chunk.block;
      if (block != null
          && (block.isComplete()
              ? !block.isAvailable()
              : !storage.placement.canStore(block.getFirstWorker(), 0))) {
        chunksByBlockId.remove(block.getId());
        storage.blocks.retireBlock(block);
        chunk.block = null;
      }
      missingCount += chunk.block != null && chunk.block.isComplete() ? 0 : 1;
    }
    complete = missingCount == 0;
    if (!complete && unplaceable) {
      storage.placement.reportShortage();
    } else if (!complete) {
      context.reportWait(
          ErrorCode.UPLOAD_TIMEOUT,
          "the client to upload %d of %d chunks%s"
              .formatted(
                  missingCount,
                  chunks.size(),
                  uploadsFailed
                      ? "; check the workers' free disk space and that the client reaches them"
                      : ""));
    }
  }

  /** Assigns workers to missing chunks, and returns where to send them. */
  public List<UploadChunk> listMissingChunks(boolean fromClient) {
    if (fromClient) {
      avoidFailingWorker();
    }
    List<UploadChunk> missing = new ArrayList<>();
    JobLease lease = context.lease;
    String driverId = URLEncoder.encode(context.environment.getHost().id(), StandardCharsets.UTF_8);
    for (int index = 0; index < chunks.size() && missing.size() < MAX_LISTED_CHUNKS; index++) {
      Chunk chunk = chunks.get(index);
      if (chunk.block == null) {
        allocateChunk(chunk);
      }
      if (chunk.block != null && !chunk.block.isComplete()) {
        String url =
            "%s/v1/uploads/%s/%s/%s?driver=%s"
                .formatted(
                    chunk.block.getFirstWorker().getInfo().httpUrl(),
                    lease.jobId(),
                    lease.epoch(),
                    chunk.block.getId(),
                    driverId);
        if (fromClient && missing.isEmpty()) {
          listedWorkers.add(chunk.block.getFirstWorker());
        }
        missing.add(
            new UploadChunk(chunk.file.location(), chunk.offset, chunk.length, url, chunk.file));
      }
    }
    unplaceable =
        missing.isEmpty()
            && avoidedWorkers.isEmpty()
            && chunks.stream().anyMatch(chunk -> chunk.block == null);
    if (missing.isEmpty()) {
      // The other workers may have no capacity.
      avoidedWorkers.clear();
    }
    return missing;
  }

  /**
   * Moves chunks off a worker to which the client repeatedly fails to send one. Nothing else
   * reveals that its disk is full, that the client cannot reach it, or that it cannot reach the
   * driver.
   */
  private void avoidFailingWorker() {
    if (listedWorkers.size() == MAX_FAILED_LISTINGS) {
      WorkerState worker = listedWorkers.removeFirst();
      if (listedWorkers.stream().allMatch(worker::equals) && !avoidedWorkers.contains(worker)) {
        avoidedWorkers.add(worker);
        uploadsFailed = true;
        worker.disk.recordWriteFailure(context.getTimeMillis());
        refreshChunks();
      }
    }
  }

  private void allocateChunk(Chunk chunk) {
    List<WorkerState> candidates = new ArrayList<>(workers.getRing());
    Collections.rotate(candidates, context.random.nextInt(candidates.size()));
    candidates.removeAll(avoidedWorkers);
    candidates.stream()
        .filter(worker -> storage.placement.canStore(worker, 0))
        .filter(worker -> storage.placement.isAccounted(worker.getMachine()))
        .filter(worker -> worker.getMachine().getRawBytes() + chunk.length <= maxMachineBytes)
        .min(
            Comparator.<WorkerState, Boolean>comparing(WorkerState::isDegraded)
                .thenComparingLong(worker -> worker.getMachine().getRawBytes()))
        .ifPresent(
            worker -> {
              chunk.block = storage.blocks.allocateRawBlock(worker, capped ? chunk.length : 0);
              chunksByBlockId.put(chunk.block.getId(), chunk);
            });
  }

  /** Records a stored chunk, and returns whether it is one that the job expects. */
  public boolean completeChunk(long blockId, long byteCount) {
    Chunk chunk = chunksByBlockId.get(blockId);
    if (chunk == null || chunk.block == null || chunk.length != byteCount) {
      return false;
    }
    storage.blocks.completeBlock(chunk.block, chunk.block.getInfo());
    context.recordProgress();
    listedWorkers.clear();
    return true;
  }

  private List<Chunk> getChunks(InputFile file) {
    return Objects.requireNonNull(chunksByLocation.get(file.location()));
  }

  /** Returns the chunks of {@code file}. A missing one names a block that no worker holds. */
  List<TaskWork.StoredChunk> locateChunks(InputFile file) {
    List<TaskWork.StoredChunk> located = new ArrayList<>();
    for (Chunk chunk : getChunks(file)) {
      located.add(
          chunk.block != null && chunk.block.isAvailable()
              ? new TaskWork.StoredChunk(
                  chunk.offset,
                  chunk.length,
                  chunk.block.getId(),
                  chunk.block.getAddresses().getFirst())
              : new TaskWork.StoredChunk(
                  chunk.offset, chunk.length, 0, context.environment.getHost().address()));
    }
    return located;
  }

  Map<WorkerState, Long> getLocalBytes(List<SourceSet.FileRange> splits) {
    Map<WorkerState, Long> localBytes = new LinkedHashMap<>();
    for (SourceSet.FileRange split : splits) {
      for (Chunk chunk : getChunks(split.part().file())) {
        if (chunk.block != null && chunk.offset >= split.start() && chunk.offset < split.end()) {
          chunk
              .block
              .getHolders()
              .forEach(holder -> localBytes.merge(holder, chunk.length, Long::sum));
        }
      }
    }
    return localBytes;
  }

  /** Deletes the chunks, and returns whether every responsive worker has confirmed that. */
  public boolean deleteChunks() {
    boolean deleted = true;
    for (Chunk chunk : chunks) {
      if (chunk.block != null) {
        storage.blocks.retireBlock(chunk.block);
        deleted &= chunk.block.listWorkers().stream().noneMatch(WorkerState::isResponsive);
      }
    }
    complete = true;
    return deleted;
  }
}

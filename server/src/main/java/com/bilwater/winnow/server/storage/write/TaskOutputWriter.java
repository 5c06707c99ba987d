package com.bilwater.winnow.server.storage.write;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.page.PageEncoder;
import com.bilwater.winnow.core.page.RecordDigest;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.storage.replication.GrantCursor;
import com.bilwater.winnow.server.storage.store.BlockSink;
import com.bilwater.winnow.server.storage.store.BufferPool;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The output streams of one attempt. Not thread-safe, except for {@link #getReplicaFailures}. */
public final class TaskOutputWriter implements AutoCloseable {
  private final GrantCursor cursor;
  private final GrantClient grantClient;
  private final BlockSinks sinks;
  private final BufferPool buffers;
  private final Runnable cancellationCheck;
  private final PageEncoder encoder = new PageEncoder();
  private final Map<OutputKind, RunWriter> currentRuns = new EnumMap<>(OutputKind.class);
  private List<TaskWork.StreamRange> skippedRanges = List.of();
  private long recordDigest;

  /** The capped records of all streams that wait for a remote write. */
  private long unsentRecords;

  private long borrowedRecords;

  public TaskOutputWriter(
      GrantCursor cursor,
      GrantClient grantClient,
      BlockSinks sinks,
      BufferPool buffers,
      Runnable cancellationCheck) {

    this.cursor = cursor;
    this.grantClient = grantClient;
    this.sinks = sinks;
    this.buffers = buffers;
    this.cancellationCheck = cancellationCheck;
  }

  /** Omits {@code ranges} from the blocks of new streams, but not from their runs or the digest. */
  public void setSkippedRanges(List<TaskWork.StreamRange> ranges) {
    skippedRanges = ranges;
  }

  /** Starts a run, and ends the previous run of the same {@code kind}. */
  public RecordWriter startRun(OutputKind kind, int partition) {
    RunWriter previous = currentRuns.get(kind);
    StreamWriter stream =
        previous == null
            ? new StreamWriter(this, kind, skippedRanges, buffers.acquireBuffer())
            : previous.endRun();
    RunWriter run = new RunWriter(stream, kind, partition);
    currentRuns.put(kind, run);
    return run;
  }

  /** Completes all blocks. */
  public TaskOutput finishOutput(byte[] summary) {
    List<TaskOutput.Stream> streams =
        currentRuns.values().stream().map(run -> run.endRun().finishStream()).toList();
    cursor.finishOutput();
    return new TaskOutput(
        streams.stream().filter(stream -> !stream.blocks().isEmpty()).toList(),
        summary,
        finishDigest(recordDigest, streams));
  }

  /** Returns {@link TaskOutput#digest}, given the {@link RecordDigest} of all {@code streams}. */
  public static long finishDigest(long recordDigest, List<TaskOutput.Stream> streams) {
    long digest = recordDigest;
    for (TaskOutput.Stream stream : streams) {
      for (int index = 0; index < stream.runPartitions().length; index++) {
        digest = Hashing.hashLong(digest, stream.runPartitions()[index]);
        digest = Hashing.hashLong(digest, stream.runRecordCounts()[index]);
      }
    }
    return digest;
  }

  /** Returns the most capped records that may wait for a remote write. */
  public long getWriteBufferRecords() {
    return cursor.getWriteBufferRecords();
  }

  /** Adds {@code recordCount} records, which the attempt has borrowed, to the write buffer. */
  public void extendWriteBuffer(long recordCount) {
    borrowedRecords = recordCount;
  }

  /** Returns the remote targets that could not be written. */
  public List<ReplicaFailure> getReplicaFailures() {
    return sinks.getFailures();
  }

  /** Releases the buffers and deletes unfinished local blocks. */
  @Override
  public void close() {
    for (RunWriter run : currentRuns.values()) {
      run.ended = true;
      run.stream.close();
    }
    currentRuns.clear();
    sinks.discardPreparedSink();
    cursor.abortOutput();
  }

  GrantCursor getCursor() {
    return cursor;
  }

  /** An open block and its allocation. */
  record AdmittedBlock(GrantCursor.Allocation allocation, BlockSink sink) {}

  /** Lets the admission of a stream's next block overlap the confirmation of its present one. */
  void prepareBlock(OutputKind kind) {
    Optional.ofNullable(cursor.findAllocation(kind)).ifPresent(sinks::prepareSink);
  }

  /** Opens the next block of a stream on the first target that admits it. */
  AdmittedBlock openBlock(OutputKind kind) {
    while (true) {
      GrantCursor.Allocation allocation = cursor.findAllocation(kind);
      if (allocation == null) {
        grantClient.requestGrant(cursor, kind);
        continue;
      }
      BlockSink sink = sinks.tryOpenSink(allocation);
      if (sink != null) {
        cursor.openBlock(allocation);
        sinks.connectAhead(allocation);
        return new AdmittedBlock(allocation, sink);
      }
      cursor.recordRefusal(allocation);
    }
  }

  /**
   * Changes the count of unsent capped records, and returns whether it exceeds the write buffer.
   */
  boolean addUnsentRecords(long recordCount) {
    unsentRecords += recordCount;
    return unsentRecords > cursor.getWriteBufferRecords() + borrowedRecords;
  }

  private final class RunWriter implements RecordWriter {
    final StreamWriter stream;
    final OutputKind kind;
    final int partition;
    boolean ended;

    RunWriter(StreamWriter stream, OutputKind kind, int partition) {
      this.stream = stream;
      this.kind = kind;
      this.partition = partition;
    }

    @Override
    public void writeBatch(RecordBatch batch) {
      if (ended) {
        throw new IllegalStateException(
            "The %s run of partition %d has already ended".formatted(kind, partition));
      }
      cancellationCheck.run();
      recordDigest += RecordDigest.hashBatch(batch, kind.ordinal(), stream.getRecordCount());
      stream.writeBatch(batch, encoder);
    }

    StreamWriter endRun() {
      ended = true;
      stream.endRun(partition);
      return stream;
    }
  }
}

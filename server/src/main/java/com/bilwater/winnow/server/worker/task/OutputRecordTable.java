package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.protocol.message.AdoptionMessage;
import com.bilwater.winnow.protocol.message.AdoptionMessage.OutputEntry;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.OutputRecord;
import com.bilwater.winnow.protocol.message.PlanRecord;
import com.bilwater.winnow.protocol.message.Provenance;
import com.bilwater.winnow.protocol.message.TaskOutput;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The output records and plan records that a worker keeps for successor drivers. Thread-safe.
 *
 * <p>They are in the heap only, because a live driver knows what a restarted worker has finished.
 * The loss of a record costs its task's time and nothing else, so a full table evicts the records
 * that save the least work per byte.
 */
public final class OutputRecordTable {
  /** The objects and table nodes around a record's bytes. */
  private static final int ENTRY_HEAP_BYTES = 256;

  /**
   * An encoded record.
   *
   * @param id the attempt's id or the plan's sequence, which are unique within the job
   * @param output null for a {@link PlanRecord}
   * @param value the run time that it saves, per byte of heap
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Entry(
      long jobId,
      long id,
      int stageIndex,
      byte[] bytes,
      @Nullable OutputEntry output,
      double value) {
    long getHeapBytes() {
      return ENTRY_HEAP_BYTES
          + bytes.length
          + (output == null ? 0 : (long) Long.BYTES * output.blockIds().length);
    }
  }

  private static final class JobRecords {
    final Map<Long, Entry> entriesById = new TreeMap<>();
    int committedStageCount;
  }

  private final long maxHeapBytes;
  private final Map<Long, JobRecords> jobs = new HashMap<>();
  private final NavigableSet<Entry> entriesByValue =
      new TreeSet<>(
          Comparator.comparingDouble(Entry::value)
              .thenComparingLong(Entry::jobId)
              .thenComparingLong(Entry::id));
  private long heapBytes;

  public OutputRecordTable(long maxHeapBytes) {
    this.maxHeapBytes = maxHeapBytes;
  }

  /** Stores what arrives with {@code attempt}. Its lease must be current. */
  public synchronized void recordStart(long jobId, Attempt attempt) {
    Provenance provenance = attempt.provenance();
    if (provenance == null) {
      return;
    }
    JobRecords job = jobs.computeIfAbsent(jobId, _ -> new JobRecords());
    if (job.committedStageCount != provenance.committedStageCount()) {
      job.committedStageCount = provenance.committedStageCount();
      removeEntries(job, entry -> entry.stageIndex() < job.committedStageCount);
    }
    for (PlanRecord plan : provenance.plans()) {
      byte[] bytes = RecordCodec.encode(PlanRecord.class, plan);
      addEntry(new Entry(jobId, plan.sequence(), plan.stageIndex(), bytes, null, Double.MAX_VALUE));
    }
    provenance.outputCopies().forEach(record -> addEntry(createEntry(jobId, record)));
  }

  /** Stores the record of a successful attempt, unless its job has been retired. */
  public void recordOutput(long jobId, Attempt attempt, long runMillis, TaskOutput output) {
    Provenance provenance = attempt.provenance();
    if (provenance != null && provenance.identity() != null) {
      addEntry(
          createEntry(
              jobId,
              new OutputRecord(provenance.identity(), attempt.attemptId(), runMillis, output)));
    }
  }

  private static Entry createEntry(long jobId, OutputRecord record) {
    byte[] bytes = RecordCodec.encode(OutputRecord.class, record);

    return new Entry(
        jobId,
        record.attemptId(),
        record.identity().stageIndex(),
        bytes,
        record.createEntry(bytes.length),
        (double) record.runMillis() / (ENTRY_HEAP_BYTES + bytes.length));
  }

  private synchronized void addEntry(Entry entry) {
    JobRecords job = jobs.get(entry.jobId());
    if (job == null
        || entry.getHeapBytes() > maxHeapBytes
        || job.entriesById.putIfAbsent(entry.id(), entry) != null) {
      return;
    }
    entriesByValue.add(entry);
    heapBytes += entry.getHeapBytes();
    while (heapBytes > maxHeapBytes) {
      removeEntry(entriesByValue.first());
    }
  }

  private void removeEntries(JobRecords job, Predicate<Entry> filter) {
    job.entriesById.values().stream().filter(filter).toList().forEach(this::removeEntry);
  }

  private void removeEntry(Entry entry) {
    Objects.requireNonNull(jobs.get(entry.jobId())).entriesById.remove(entry.id());
    entriesByValue.remove(entry);
    heapBytes -= entry.getHeapBytes();
  }

  /**
   * Returns the reply to a takeover that has transferred {@code attempts} and then listed {@code
   * blocks}.
   */
  public synchronized AdoptionMessage.WorkerInventory createInventory(
      long jobId, BlockMessage.BlockList blocks, List<AdoptionMessage.RunningAttempt> attempts) {
    // An attempt that has ended since its transfer reports its output itself.
    List<Entry> entries =
        getEntries(jobId).values().stream()
            .filter(
                entry -> attempts.stream().noneMatch(attempt -> attempt.attemptId() == entry.id()))
            .toList();
    return new AdoptionMessage.WorkerInventory(
        blocks,
        entries.stream().flatMap(entry -> Stream.ofNullable(entry.output())).toList(),
        entries.stream()
            .filter(entry -> entry.output() == null)
            .map(entry -> RecordCodec.decode(PlanRecord.class, entry.bytes()))
            .toList(),
        attempts);
  }

  public synchronized AdoptionMessage.OutputRecords getOutputRecords(
      AdoptionMessage.GetOutputRecords request) {
    Map<Long, Entry> entriesById = getEntries(request.lease().jobId());
    return new AdoptionMessage.OutputRecords(
        request.attemptIds().stream()
            .flatMap(attemptId -> Stream.ofNullable(entriesById.get(attemptId)))
            .filter(entry -> entry.output() != null)
            .map(entry -> RecordCodec.decode(OutputRecord.class, entry.bytes()))
            .toList());
  }

  private Map<Long, Entry> getEntries(long jobId) {
    JobRecords job = jobs.get(jobId);
    return job == null ? Map.of() : job.entriesById;
  }

  /** Forgets a job whose epochs are all fenced. */
  public synchronized void retireJob(long jobId) {
    JobRecords job = jobs.get(jobId);
    if (job != null) {
      removeEntries(job, _ -> true);
      jobs.remove(jobId);
    }
  }
}

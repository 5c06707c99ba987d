package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.memory.MemoryReservation;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.protocol.message.WriteGrant;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.runtime.NodeCounter;
import com.bilwater.winnow.server.storage.AttemptBuffers;
import com.bilwater.winnow.server.storage.StorageService;
import com.bilwater.winnow.server.storage.read.ReadSession;
import com.bilwater.winnow.server.storage.write.TaskOutputWriter;
import com.bilwater.winnow.server.worker.export.ObjectExporter;
import com.bilwater.winnow.server.worker.memory.MemoryBudget;
import com.bilwater.winnow.server.worker.result.DigestCheckpoints;
import com.bilwater.winnow.server.worker.result.TableDigester;
import com.bilwater.winnow.stores.s3.S3OutputStore;
import com.bilwater.winnow.stores.source.ByteSourceOpener;
import com.bilwater.winnow.stores.source.InputStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Executes each kind of {@link TaskWork} against the worker's storage and input stores. */
public final class WorkExecutor implements AttemptExecutor {
  private final AlgorithmRegistry algorithms;
  private final StorageService storage;
  private final InputStore inputStore;
  private final InputCallExecutor inputCalls;
  private final S3OutputStore outputStore;
  private final InputLister lister;
  private final RpcClient<Message> client;
  private final HelperPools helpers;
  private final MemoryBudget budget;
  private final DigestCheckpoints digestCheckpoints = new DigestCheckpoints();

  public WorkExecutor(
      AlgorithmRegistry algorithms,
      StorageService storage,
      InputStore inputStore,
      InputCallExecutor inputCalls,
      DiskInspector disks,
      S3OutputStore outputStore,
      RpcClient<Message> client,
      MemoryBudget budget) {
    this.client = client;
    this.budget = budget;
    this.algorithms = algorithms;
    this.storage = storage;
    this.inputStore = inputStore;
    this.inputCalls = inputCalls;
    this.outputStore = outputStore;
    this.lister = new InputLister(inputStore, inputCalls, disks, budget.heapBytes());
    this.helpers = new HelperPools(budget.coreCount());
  }

  /** Lists {@code location} within the heap limits that the listing tasks share. */
  public TaskMessage.InputDigest digestInput(TaskMessage.DigestInput request) {
    return lister.digestInput(request);
  }

  /** Lists outside a task. See {@link InputCallExecutor} for {@code urgent}. */
  public byte[] listInput(TaskWork.ListInput work, BooleanSupplier urgent) {
    return lister.listInput(work, urgent);
  }

  @Override
  public long getMemoryBytes(Attempt attempt) {
    return switch (attempt.work()) {
      case TaskWork.Compute _ -> attempt.memoryBytes();
      case TaskWork.ListInput _ -> 0;
      case TaskWork.WriteObject work -> ObjectExporter.getMemoryBytes(work.operation());
      case TaskWork.ChecksumSplits work -> ChecksumTask.getMemoryBytes(work);
      case TaskWork.InspectInput work -> InputTask.getInspectionMemoryBytes(work);
      case TaskWork.CountRecords work -> getReadMemoryBytes(work.inspection(), work.splits());
      case TaskWork.SampleFile work ->
          getReadMemoryBytes(
              work.inspection(), List.of(new TaskWork.SourceSplit(work.source(), 0, 0)));
      case TaskWork.LoadInput work -> getReadMemoryBytes(work.inspection(), work.splits());
      case TaskWork.DigestTable work ->
          TableDigester.getMemoryBytes(work, attempt.bufferedRecords(), budget);
    };
  }

  @Override
  public TaskOutput executeAttempt(AttemptContext context, MemoryReservation memory) {
    Attempt attempt = context.getAttempt();
    NodeCounter.STARTED_ATTEMPTS.incrementCount(attempt.work().getClass());
    Runnable cancellationCheck = context::checkCancellation;
    ReadSession session = storage.openReadSession(context.getLease().jobId(), context);

    TaskOutputWriter output =
        storage.openOutput(
            context.getOwner(), attempt.attemptId(), attempt.grant(), cancellationCheck);
    try (AttemptBuffers buffers = storage.reserveBuffers(context.getLease(), attempt, output);
        session;
        output) {
      long writerRecords = computeWriterRecords(attempt.grant(), buffers.getPrefetchRecords());
      output.extendWriteBuffer(writerRecords);
      session.extendPrefetch(
          buffers.getPrefetchRecords() - writerRecords, getInputs(attempt.work()));
      return output.finishOutput(executeWork(context, memory, session, output));
    } finally {
      List<ReplicaFailure> failures = new ArrayList<>(session.getReplicaFailures());
      failures.addAll(output.getReplicaFailures());
      context.setReplicaFailures(failures);
    }
  }

  /** Returns the part of {@code borrowedRecords} with which a remote block takes one round trip. */
  private static long computeWriterRecords(@Nullable WriteGrant grant, long borrowedRecords) {
    long missingRecords =
        grant == null || grant.ranges().size() < 2
            ? 0
            : grant.maxBlockRecords() - grant.writeBufferRecords();
    return missingRecords > 0 && missingRecords <= borrowedRecords / 2 ? missingRecords : 0;
  }

  private static List<TaskWork.LocatedRun> getInputs(TaskWork work) {
    return switch (work) {
      case TaskWork.Compute compute -> compute.inputs();
      case TaskWork.DigestTable digest -> digest.runs();
      default -> List.of();
    };
  }

  /** Returns the attempt's summary. */
  private byte[] executeWork(
      AttemptContext context,
      MemoryReservation memory,
      ReadSession session,
      TaskOutputWriter output) {
    ByteSourceOpener opener =
        file -> IsolatedSource.openFile(inputCalls, inputStore, file, context::isOtherJobQueued);
    return switch (context.getAttempt().work()) {
      case TaskWork.Compute work -> {
        try (var pool = helpers.acquirePool(ShareGroup.findGroup(context.getAttempt()))) {
          yield findAlgorithm(work)
              .runTask(
                  work.arguments(),
                  new ComputeContext(
                      context,
                      work,
                      memory,
                      session,
                      output,
                      pool.loops,
                      getRuns(work.inputs()),
                      getRuns(work.broadcast())));
        }
      }
      case TaskWork.WriteObject work ->
          new ObjectExporter(
                  work.location(),
                  location -> outputStore.openObject(location, context::checkCancellation),
                  session,
                  memory,
                  context.getAttempt().bufferedRecords())
              .executeOperation(work.operation());
      case TaskWork.ListInput work ->
          ScopedValue.where(InputStore.PROGRESS_LISTENER, context::countProgress)
              .call(() -> lister.listInput(work, context::isOtherJobQueued));
      case TaskWork.ChecksumSplits work ->
          new ChecksumTask(context, opener, session, memory).checksumSplits(work);
      case TaskWork.InspectInput work ->
          new InputTask(context, opener, client, session, memory).inspectInput(work);
      case TaskWork.CountRecords work ->
          new InputTask(context, opener, client, session, memory).countRecords(work);
      case TaskWork.SampleFile work ->
          new InputTask(context, opener, client, session, memory).sampleFile(work);
      case TaskWork.LoadInput work ->
          new InputTask(context, opener, client, session, memory).loadInput(work, output);
      case TaskWork.DigestTable work ->
          RecordCodec.encode(
              TaskWork.TableDigest.class,
              TableDigester.computeDigest(
                  context.getLease().jobId(),
                  work,
                  context.getAttempt().bufferedRecords(),
                  session,
                  memory,
                  digestCheckpoints));
    };
  }

  /** Readers ask for the memory that their largest permitted page needs, and can work with less. */
  private long getReadMemoryBytes(
      TaskWork.Inspection inspection, List<TaskWork.SourceSplit> splits) {
    return Math.min(budget.taskMemoryBytes(), InputTask.getReadMemoryBytes(inspection, splits));
  }

  private Algorithm findAlgorithm(TaskWork.Compute work) {
    Algorithm algorithm = algorithms.getAlgorithm(work.type());
    if (algorithm.getVersion() != work.algorithmVersion()) {
      throw new WinnowException(
          ErrorCode.INCOMPATIBLE_VERSION,
          "The job uses version %d of %s but this worker has version %d; submit the job again"
              .formatted(work.algorithmVersion(), work.type(), algorithm.getVersion()));
    }
    return algorithm;
  }

  private static List<Run> getRuns(List<TaskWork.LocatedRun> locatedRuns) {
    return locatedRuns.stream().map(TaskWork.LocatedRun::run).toList();
  }
}

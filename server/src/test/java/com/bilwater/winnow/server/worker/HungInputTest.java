package com.bilwater.winnow.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.AttemptStatus;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.ReportRequest;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.MessageStream;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.StreamHandler;
import com.bilwater.winnow.protocol.transport.StreamPriority;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import com.bilwater.winnow.server.node.ResourceStack;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Opening a FIFO without a writer blocks and ignores interrupts, as a hung mount does. */
@Timeout(120)
class HungInputTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final JobLease HUNG_LEASE = new JobLease(77, 1);

  /** More than the threads on which a worker of one core runs tasks. */
  private static final List<Long> ATTEMPT_IDS = LongStream.range(0, 8).boxed().toList();

  private final ResourceStack resources = new ResourceStack();
  @TempDir private Path directory;
  private InputFile fifo;
  private EmbeddedCluster cluster;
  private RpcClient<Message> client;

  @BeforeEach
  void startCluster(@TempDir Path credentialsDirectory) throws Exception {
    fifo = new InputFile(directory.resolve("hung.csv").toString(), 1, "");
    assertThat(new ProcessBuilder("mkfifo", fifo.location()).start().waitFor()).isZero();
    ClusterCredentials credentials =
        ClusterCredentials.generateWithCertificates(credentialsDirectory, List.of());
    AlgorithmRegistry algorithms = new AlgorithmRegistry(List.of(new CopyAlgorithm()));
    cluster =
        resources.add(EmbeddedCluster.start(directory, credentialsDirectory, false, algorithms));
    client =
        resources.add(
            RpcClient.create(Message.class, credentials, TransportOptions.createDefault(false)));
  }

  @AfterEach
  void stopCluster() throws IOException {
    try (var _ = new RandomAccessFile(fifo.location(), "rw")) {
      resources.close();
    }
  }

  @Test
  void runsAnotherJobWhileEveryTaskThreadOpensAHungFile() throws Exception {
    TaskWork work =
        new TaskWork.ChecksumSplits(
            List.of(
                new TaskWork.SourceSplit(new TaskWork.SourceFile(fifo, null, false, null), 0, 1)));
    List<Attempt> attempts =
        ATTEMPT_IDS.stream()
            .map(id -> new Attempt(id, "hung", 0, 0, 0, 0, true, 0, 0, 1, null, work))
            .toList();
    for (WorkerInfo worker : cluster.getWorkers()) {
      updateAttempts(worker, attempts);
      while (countAttempts(worker, AttemptStatus.State.QUEUED) > ATTEMPT_IDS.size() - 5) {
        Thread.sleep(20);
      }
    }
    Path input = Files.writeString(directory.resolve("edges.csv"), "source,target\n1,2\n");

    cluster
        .submitJob(JobSpec.builder("copy", input.toString()).name("healthy").build(), null)
        .get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);

    assertThat(cluster.getWorkers())
        .flatMap(worker -> updateAttempts(worker, List.of()))
        .anyMatch(
            status ->
                status.failure() != null
                    && status.failure().code() == ErrorCode.INPUT_UNRESPONSIVE);
  }

  @Test
  void answersARequestForAHungPart() throws Exception {
    CompletableFuture<Reason> failure = new CompletableFuture<>();
    var _ =
        client.openStream(
            cluster.getWorkers().getFirst().address(),
            new TaskMessage.ReadPart(fifo, 0),
            StreamPriority.TASK,
            1,
            new StreamHandler<>() {
              @Override
              public void handleOpen(MessageStream<Message> stream) {
                stream.grantCredit(MemorySegment.ofArray(new byte[1]), 0);
              }

              @Override
              public void handleEnd(Message trailer) {
                failure.completeExceptionally(new AssertionError("The hung part was read"));
              }

              @Override
              public void handleReset(Reason reason) {
                failure.complete(reason);
              }
            });

    assertThat(failure.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS).code())
        .isEqualTo(ErrorCode.INPUT_UNRESPONSIVE);
  }

  private long countAttempts(WorkerInfo worker, AttemptStatus.State state) throws IOException {
    return updateAttempts(worker, List.of()).stream()
        .filter(status -> status.state() == state)
        .count();
  }

  private List<AttemptStatus> updateAttempts(WorkerInfo worker, List<Attempt> started)
      throws IOException {
    Message request =
        new TaskMessage.RunStage(
            HUNG_LEASE,
            worker.incarnation(),
            worker.address(),
            started,
            List.of(),
            List.of(),
            ATTEMPT_IDS,
            new ReportRequest(0, 1, 0, 10_000));
    return ((DriverMessage.StageReport) client.call(worker.address(), request, TIMEOUT)).statuses();
  }
}

package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.protocol.message.AdoptionMessage;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.JobAssignment;
import com.bilwater.winnow.protocol.message.ManifestPointer;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.driver.commit.Manifest;
import com.bilwater.winnow.server.driver.input.LoadedSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A job resumes beside files that may belong to another catalog. */
class ForeignFileTest extends ScriptedScenario {
  private static final long ROW_COUNT = 1_000_000;
  private static final long WAIT_TIMEOUT_MILLIS = HostedDriver.SETTINGS.waitTimeoutMillis();

  private UnaryOperator<Message> messageRewriter = UnaryOperator.identity();

  @ParameterizedTest
  @CsvSource({"1, 0", "0, 1"})
  void computesNothingFromAStoredManifestOfAnotherInput(long extraRowCount, long extraByteCount) {
    assertNothingIsComputedFrom(bytes -> growInput(bytes, extraRowCount, extraByteCount));
  }

  @Test
  void computesNothingFromAStoredManifestOfAnotherLocation() {
    assertNothingIsComputedFrom(ForeignFileTest::moveInput);
  }

  @Test
  @ExpectedToFail(
      value = "The catalogs of earlier releases log nothing else about the manifest",
      withExceptions = AssertionError.class)
  void computesNothingFromAStoredManifestOfEqualLocationAndSize() {
    assertNothingIsComputedFrom(ForeignFileTest::reverseTasks);
  }

  private void assertNothingIsComputedFrom(UnaryOperator<byte[]> manifestRewriter) {
    startJob(40_000, 1);
    var pointer = (ManifestPointer.Stored) getEntry().execution().manifests().getFirst();
    SimulatedBlock block = job.blocks.get(pointer.blockIds().getFirst());
    byte[] originalBytes = block.manifestBytes;
    block.manifestBytes = manifestRewriter.apply(originalBytes);
    restartCluster(ForeignFileTest::removePartChecksums);

    loop.advanceTime(WAIT_TIMEOUT_MILLIS / 4);
    assertThat(getMessages(BlockMessage.GetRawBlock.class)).isNotEmpty();
    assertThat(getStartedAttempts()).isEmpty();
    assertThat(getEntry().isFinished()).isFalse();

    block.manifestBytes = originalBytes;
    assertJobSucceeds();
  }

  @Test
  void waitsForAPurgeBeyondTheWaitTimeout() {
    startJob(1, 0.9);
    restartCluster(message -> chargeUnusableFile(message, Set.of(1L)));

    loop.advanceTime(3 * WAIT_TIMEOUT_MILLIS);
    assertThat(getEntry().isFinished()).isFalse();
    assertThat(getDriverHost().drivers.get(getEntry().getLease()).getProgress().waitingFor())
        .contains("purge-quarantine");

    messageRewriter = UnaryOperator.identity();
    cluster.getWorkers().forEach(worker -> worker.storage.damageCount++);
    assertJobSucceeds();
  }

  @Test
  void failsAfterTheWaitTimeoutIfNoChargedFileIsQuarantined() {
    startJob(1, 0.9);
    restartCluster(message -> chargeUnusableFile(message, Set.of()));

    assertThatThrownBy(() -> loop.advanceTime(3 * WAIT_TIMEOUT_MILLIS))
        .hasMessageContaining("enough machines to store replicas");
  }

  @Test
  void repeatsTheRoundsOfAStoredManifestWithoutChecksums() {
    startCluster(6, 1, LARGE_DISK_BYTES);
    delayTasks(_ -> true, 300);
    submitJob(new JobShape(3, 200, 200, 50, false, 20_000), ROW_COUNT, 1);
    waitForAcceptance();
    waitUntil("a round is committed", () -> getEntry().execution().rounds().size() == 1);
    assertThat(getEntry().execution().manifests().getLast())
        .isInstanceOf(ManifestPointer.Stored.class);
    restartCluster(
        message ->
            getEntry().events().stream().anyMatch(event -> event.type().equals("ROUNDS_REPEATED"))
                ? message
                : removePartChecksums(message));

    assertJobSucceeds();
    assertThat(getEntry().events())
        .anyMatch(event -> event.message().startsWith("The rounds of an earlier release"));
  }

  /** Source columns of 40,000 bytes exceed the size of an inline manifest. */
  private void startJob(int columnNameBytes, double inputFraction) {
    startCluster(6, 1, LARGE_DISK_BYTES);
    cluster.sourceColumns = List.of("x".repeat(columnNameBytes));
    delayTasks(_ -> true, 300);
    submitJob(new JobShape(3, 6, 2, 50, false, 20_000), ROW_COUNT, inputFraction);
    waitForAcceptance();
  }

  private void restartCluster(UnaryOperator<Message> rewriter) {
    faults.injectFault(FaultInjector.Fault.CLUSTER_POWER_LOSS, getDriverHost(), 1000);
    sentMessages.clear();
    messageRewriter = rewriter;
    SimulatedNetwork.Interceptor recorder = cluster.network.interceptor;
    cluster.network.interceptor =
        (source, target, message) ->
            recorder.interceptMessage(source, target, messageRewriter.apply(message));
  }

  private static Message chargeUnusableFile(Message message, Set<Long> quarantinedIds) {
    if (message
        instanceof
        AdoptionMessage.WorkerInventory(var blocks, var outputs, var plans, var attempts)) {
      return new AdoptionMessage.WorkerInventory(
          (BlockMessage.BlockList) chargeUnusableFile(blocks, quarantinedIds),
          outputs,
          plans,
          attempts);
    }
    return message instanceof BlockMessage.BlockList list
        ? new BlockMessage.BlockList(
            list.blocks(), list.durableIds(), Set.of(), Map.of(1L, ROW_COUNT), quarantinedIds)
        : message;
  }

  private static byte[] growInput(byte[] manifestBytes, long extraRowCount, long extraByteCount) {
    var input = (Manifest.Input) Manifest.decodeManifest(manifestBytes);
    InputStatistics original = input.statistics();
    var statistics =
        new InputStatistics(
            original.schema(),
            original.recordCount() + extraRowCount,
            original.byteCount() + extraByteCount,
            original.minId(),
            original.maxId(),
            original.maxVertexCount(),
            original.minValues(),
            original.maxValues());
    return Manifest.encodeManifest(
        new Manifest.Input(statistics, input.limits(), input.tasks(), input.sources()));
  }

  private static byte[] moveInput(byte[] manifestBytes) {
    var input = (Manifest.Input) Manifest.decodeManifest(manifestBytes);
    LoadedSource source = input.sources().getFirst();
    var movedSource =
        new LoadedSource(
            "/other", source.inspection(), source.kind(), source.extents(), source.selection());
    return Manifest.encodeManifest(
        new Manifest.Input(
            input.statistics(), input.limits(), input.tasks(), List.of(movedSource)));
  }

  private static byte[] reverseTasks(byte[] manifestBytes) {
    var input = (Manifest.Input) Manifest.decodeManifest(manifestBytes);
    return Manifest.encodeManifest(
        new Manifest.Input(
            input.statistics(), input.limits(), input.tasks().reversed(), input.sources()));
  }

  /** Gives a driver the pointers that a release before 4.0.0 has logged. */
  private static Message removePartChecksums(Message message) {
    if (!(message instanceof DriverMessage.StartDriver start)) {
      return message;
    }
    JobAssignment original = start.assignment();
    List<ManifestPointer> pointers =
        original.manifests().stream()
            .map(
                pointer ->
                    pointer instanceof ManifestPointer.Stored stored
                        ? new ManifestPointer.Stored(stored.blockIds())
                        : pointer)
            .toList();
    return new DriverMessage.StartDriver(
        new JobAssignment(
            original.lease(),
            original.spec(),
            original.algorithmVersion(),
            original.maxInputFraction(),
            original.upload(),
            pointers,
            original.counters(),
            original.listingsByLocation(),
            original.export(),
            original.stoppedWorkers(),
            original.submittedAtMillis(),
            original.inputPolicy(),
            original.acceptedSize(),
            0,
            original.startMillis()),
        start.workerIncarnation(),
        start.catalogId());
  }
}

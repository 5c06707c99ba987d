package com.bilwater.winnow.server.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.DiskChange;
import com.bilwater.winnow.protocol.message.DiskIdentity;
import com.bilwater.winnow.protocol.message.DriverMessage.ListedSources;
import com.bilwater.winnow.protocol.message.FileSetDigest;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.SourceIdentity;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DiskChangesTest {
  private static final DiskIdentity DISKS = createDisks(5, "/data", 7);

  private final Catalog catalog = new Catalog();
  private long incarnation;

  @Test
  void recordsNothingForANewWorkerOrARestart() {
    assertThat(registerWorker(1, 0, DISKS)).isEmpty();
    assertThat(registerWorker(1, 9, DISKS)).isEmpty();
    assertThat(registerWorker(1, 9, new DiskIdentity(5, null))).isEmpty();
  }

  @Test
  void keepsAChangeUntilItIsConfirmed() throws IOException {
    registerWorker(1, 9, DISKS);
    var expected = List.of(new DiskChange(DiskChange.Cause.EMPTY_DIRECTORY, "/", List.of(), 2));

    assertThat(registerWorker(2, 0, DISKS)).isEqualTo(expected);
    applyRecord(new CatalogRecord.MarkWorkerDown(new WorkerProcess("a", incarnation)));
    applyRecord(new CatalogRecord.SetWorkerMode(List.of("a"), WorkerEntry.Mode.DRAINING));
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    CatalogFormat.writeSnapshot(catalog, snapshot);
    CatalogFormat.readSnapshot(catalog, new ByteArrayInputStream(snapshot.toByteArray()));
    assertThat(registerWorker(2, 10, DISKS)).isEqualTo(expected);
    applyRecord(new CatalogRecord.ConfirmWorkers());
    assertThat(registerWorker(2, 11, DISKS)).isEmpty();
  }

  @Test
  void recordsAnOlderOrCopiedDirectory() {
    registerWorker(1, 9, DISKS);

    assertThat(registerWorker(1, 8, DISKS))
        .containsExactly(new DiskChange(DiskChange.Cause.OLD_DIRECTORY, "/", List.of(), 2));
    assertThat(registerWorker(1, 10, createDisks(6, "/data", 7)))
        .containsExactly(new DiskChange(DiskChange.Cause.OLD_DIRECTORY, "/", List.of(), 3));
  }

  @Test
  void recordsAReplacedAMissingAndAnAddedMount() {
    registerWorker(1, 9, DISKS);

    for (DiskIdentity disks :
        List.of(
            createDisks(5, "/data", 0), createDisks(5, "/", 7), DISKS, createDisks(5, "/", 7))) {
      assertThat(registerWorker(1, 9, disks))
          .containsExactly(new DiskChange(DiskChange.Cause.MOUNT, "/data", List.of(), incarnation));
    }
  }

  @Test
  void recordsNothingForOtherInputRootsOnTheSameMounts() {
    var system = new DiskIdentity.Mount("/", 3, true);
    for (String root : List.of("/data", "/exports", "/", "/data/edges")) {
      assertThat(registerWorker(1, 9, new DiskIdentity(5, Map.of(root, system)))).isEmpty();
    }
  }

  @Test
  void exemptsAnIdentifiedInputDiskFromAnEmptyDataDirectoryOnly() {
    var disks =
        new DiskIdentity(
            5,
            Map.of(
                "/data", new DiskIdentity.Mount("/data", 7, false),
                "/network", new DiskIdentity.Mount("/network", 0, false),
                "/home", new DiskIdentity.Mount("/", 3, true)));
    registerWorker(1, 9, disks);

    assertThat(registerWorker(2, 0, disks))
        .containsExactly(
            new DiskChange(DiskChange.Cause.EMPTY_DIRECTORY, "/", List.of("/data"), 2));
    assertThat(registerWorker(1, 9, disks)).anyMatch(DiskChangesTest::affectsInput);
  }

  @Test
  void keepsAPathAffectedAfterAnyNumberOfOtherChanges() {
    registerWorker(1, 9, DISKS);
    registerWorker(2, 0, DISKS);
    for (int index = 0; index < 100; index++) {
      var disks =
          new DiskIdentity(
              5,
              Map.of(
                  "/data",
                  new DiskIdentity.Mount("/data", 7, false),
                  "/run",
                  new DiskIdentity.Mount("/run", 1, false),
                  "/run/" + index,
                  new DiskIdentity.Mount("/run/" + index, 1, false)));

      assertThat(registerWorker(3 + index, 0, disks))
          .hasSizeLessThan(70)
          .anyMatch(DiskChangesTest::affectsInput);
    }
  }

  @Test
  void retainsThePathOfAConfirmedChange() {
    registerWorker(1, 9, DISKS);
    JobSpec spec = JobSpec.builder("test", "worker:///input").build();
    applyRecord(new CatalogRecord.SubmitJob(new SubmitRequest("job", spec, null), 1, null, null));
    registerWorker(1, 9, createDisks(5, "/data", 8));
    applyRecord(new CatalogRecord.ConfirmWorkers());

    assertThat(hasLostParts("/input")).isFalse();
    assertThat(hasLostParts("/input", "/data/link-target")).isTrue();
  }

  @Test
  void explainsNoMissingPartOfAnotherDisk() {
    var intact = new DiskIdentity.Mount("/data/disk2", 6, false);
    registerWorker(
        1,
        9,
        new DiskIdentity(
            5,
            Map.of(
                "/data/disk1",
                new DiskIdentity.Mount("/data/disk1", 7, false),
                "/data/disk2",
                intact)));
    registerWorker(
        1,
        9,
        new DiskIdentity(
            5,
            Map.of(
                "/data/disk1",
                new DiskIdentity.Mount("/data/disk1", 8, false),
                "/data/disk2",
                intact)));
    Map<String, Long> recorded = Map.of("/data/", 1L, "/data/disk1/", 3L, "/data/disk2/", 2L);
    List<String> paths = List.of("/data");

    assertThat(explainsSums(paths, recorded, Map.of("/data/", 1L, "/data/disk2/", 2L))).isTrue();
    assertThat(explainsSums(paths, recorded, Map.of("/data/", 1L, "/data/disk2/", 1L))).isFalse();
    assertThat(explainsSums(paths, recorded, Map.of("/data/disk2/", 2L))).isFalse();
    // The lost disk has returned.
    assertThat(
            explainsSums(
                paths, recorded, Map.of("/data/", 1L, "/data/disk1/", 3L, "/data/disk2/", 1L)))
        .isFalse();
    assertThat(
            explainsSums(
                paths, recorded, Map.of("/data/", 1L, "/data/disk1/", 2L, "/data/disk2/", 2L)))
        .isFalse();
    // The input's only subdirectory contains both mounts.
    assertThat(explainsSums(List.of("/"), recorded, Map.of("/data/", 1L, "/data/disk2/", 1L)))
        .isFalse();
  }

  @Test
  void explainsOnlyWholeDirectoriesOfAWorkerThatHasRejoined() {
    registerWorker(1, 9, DISKS);
    applyRecord(new CatalogRecord.SetWorkerMode(List.of("a"), WorkerEntry.Mode.REMOVED));
    registerWorker(2, 0, DISKS);
    Map<String, Long> recorded = Map.of("/data/", 2L);

    assertThat(explainsSums(List.of("/data"), recorded, Map.of())).isTrue();
    assertThat(explainsSums(List.of("/data"), recorded, Map.of("/data/", 1L))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"/data/b, ACCEPTED", "/data/a, REFUSED"})
  void acceptsAReplacementWithoutAPartOnlyIfItsDiskWasNotLost(
      String deletedPart, JobState expected) {
    registerWorker(
        1, 9, new DiskIdentity(5, Map.of("/data/a", new DiskIdentity.Mount("/data/a", 7, false))));
    acceptParts("first", List.of("/data/a", "/data/b"));
    registerWorker(
        1, 9, new DiskIdentity(5, Map.of("/data/a", new DiskIdentity.Mount("/data/a", 8, false))));
    applyRecord(new CatalogRecord.ConfirmWorkers());

    JobEntry replacement =
        acceptParts("second", List.of(deletedPart.equals("/data/a") ? "/data/b" : "/data/a"));

    assertThat(replacement.getState()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"/data/a", "/data/other/a"})
  void refusesAReplacementWithoutAnUnmountedPartFile(String mountedPart) {
    registerFileMount(mountedPart, mountedPart);
    acceptFiles("first", List.of(mountedPart, "/data/b"));
    registerFileMount(mountedPart, "/");

    assertThat(acceptFiles("second", List.of("/data/b")).getState()).isEqualTo(JobState.REFUSED);
  }

  @Test
  void explainsOnlyTheUnmountedPartFileOfADirectory() {
    registerFileMount("/data/a", "/data/a");
    registerFileMount("/data/a", "/");
    List<String> paths = List.of("/data");
    Map<String, Long> recorded = sumNames(List.of("/data/a", "/data/b"));

    assertThat(explainsSums(paths, recorded, sumNames(List.of("/data/b")))).isTrue();
    assertThat(explainsSums(paths, recorded, sumNames(List.of("/data/a")))).isFalse();
    assertThat(explainsSums(paths, recorded, Map.of())).isFalse();
  }

  private void registerFileMount(String path, String mountPoint) {
    var mount = new DiskIdentity.Mount(mountPoint, mountPoint.length(), false);
    registerWorker(1, 9, new DiskIdentity(5, Map.of(path, mount)));
  }

  private static Map<String, Long> sumNames(List<String> paths) {
    return SourceIdentity.sumNamesByDirectory(
        paths.stream().map(path -> new InputFile(path, 1, "")).toList());
  }

  /** Replaces the latest job with one that lists one part in each of {@code directories}. */
  private JobEntry acceptParts(String submissionId, List<String> directories) {
    return acceptFiles(
        submissionId, directories.stream().map(directory -> directory + "/part").toList());
  }

  private JobEntry acceptFiles(String submissionId, List<String> paths) {
    JobSpec spec = JobSpec.builder("test", "worker:///data").build();
    SubmitRequest request =
        new SubmitRequest("job", spec, null, null, submissionId, false)
            .withReplacedJob(Long.toString(catalog.getLastJobId()));
    applyRecord(new CatalogRecord.SubmitJob(request, 1, null, null));
    JobLease lease = new JobLease(catalog.getLastJobId(), 1);
    applyRecord(new CatalogRecord.AssignDriver(lease, new WorkerProcess("a", 1), "assigned"));
    var listing =
        new SourceIdentity.Listing(
            "a",
            FileSetDigest.EMPTY,
            List.of("/data"),
            paths.stream().map(String::hashCode).toList(),
            sumNames(paths),
            "machine");
    var source = new SourceIdentity(List.of(listing), false, 1, Set.of(), 0, paths.hashCode());
    CatalogMessage.AcceptJob accept = CoordinatorFixtures.createAcceptance(lease);
    applyRecord(
        new CatalogRecord.ApplyDriverRequest(
            new CatalogMessage.AcceptJob(
                lease,
                accept.manifest(),
                accept.input(),
                accept.plan(),
                accept.taskMemoryBytes(),
                accept.counters(),
                new ListedSources(source, Map.of()),
                List.of())));
    return catalog.getJob(lease.jobId());
  }

  private boolean explainsSums(
      List<String> paths, Map<String, Long> recordedSums, Map<String, Long> currentSums) {
    var listing =
        new SourceIdentity.Listing(
            "a", FileSetDigest.EMPTY, paths, List.of(), recordedSums, "machine");
    return catalog.getPartLosses().explainsMissingParts(listing, 0, currentSums);
  }

  @Test
  @ExpectedToFail(
      value = "A listing does not tell which parts a link leads to",
      withExceptions = AssertionError.class)
  void explainsNoMissingPartBehindALinkToAnotherDisk() {
    registerWorker(1, 9, DISKS);
    registerWorker(1, 9, createDisks(5, "/data", 8));
    List<String> paths = List.of("/input", "/data/edges", "/intact/edges");
    Map<String, Long> recorded = Map.of("/input/disk1/", 3L, "/input/disk2/", 2L);

    assertThat(explainsSums(paths, recorded, Map.of("/input/disk2/", 1L))).isFalse();
  }

  private boolean hasLostParts(String... paths) {
    var listing = new SourceIdentity.Listing("a", FileSetDigest.EMPTY, List.of(paths), List.of());
    return catalog
        .getPartLosses()
        .hasLostParts(
            listing, catalog.findJobByRequestId("job").submission().getStartTime().wallMillis());
  }

  private static boolean affectsInput(DiskChange change) {
    return change.affectsPath(Path.of("/data/edges"));
  }

  @Test
  void treatsARemovedWorkerAsNew() {
    registerWorker(1, 9, DISKS);
    registerWorker(2, 0, DISKS);
    applyRecord(new CatalogRecord.SetWorkerMode(List.of("a"), WorkerEntry.Mode.REMOVED));

    assertThat(registerWorker(3, 0, DISKS)).isEmpty();
  }

  /** A coordinator that replays those entries must agree with one that has a snapshot of them. */
  @Test
  void derivesNoChangeFromTheEntriesOfEarlierReleases() {
    registerWorker(1, 9, null);

    assertThat(registerWorker(2, 0, null)).isEmpty();
    assertThat(registerWorker(2, 10, DISKS)).isEmpty();
  }

  private static DiskIdentity createDisks(
      long directoryBirthMillis, String mountPoint, long mountBirthMillis) {
    return new DiskIdentity(
        directoryBirthMillis,
        Map.of("/data", new DiskIdentity.Mount(mountPoint, mountBirthMillis, true)));
  }

  /** Registers a new process, at the time of its incarnation. */
  private List<DiskChange> registerWorker(
      long directoryId, long catalogVersion, @Nullable DiskIdentity disks) {
    var info = new WorkerInfo("a", ++incarnation, "a:1", "", "a", "", 1, 1, 1, WorkerInfo.State.UP);
    applyRecord(
        new CatalogRecord.AddWorkers(
            List.of(
                new MembershipMessage.RegisterWorker(
                    info, "4", 1, 1, "/d", 0, 1, catalogVersion, directoryId, null, 0, disks))));
    return catalog.getWorkers().findWorker("a").getInfo().diskChanges();
  }

  private void applyRecord(CatalogRecord record) {
    assertThat(catalog.applyRecord(record, new LogTime(incarnation, 0))).isNull();
  }
}

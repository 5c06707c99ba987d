package com.bilwater.winnow.server.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.DiskChange;
import com.bilwater.winnow.protocol.message.DiskIdentity;
import com.bilwater.winnow.protocol.message.DiskParts;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskChangesTest {
  private static final DiskIdentity DISKS = createDisks(5, "/data", 7);

  private final Catalog catalog = new Catalog();
  private long incarnation;
  private long changeMillis;
  private Set<Long> earlierDiskHashes = Set.of();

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
    registerMounts(Map.of("/data/disk1", 7L, "/data/disk2", 6L));
    var recorded = listParts("/data/a", "/data/disk1/b", "/data/disk2/c", "/data/disk2/d");
    registerMounts(Map.of("/data/disk1", 8L, "/data/disk2", 6L));

    assertThat(explainsParts(recorded, "/data/a", "/data/disk2/c", "/data/disk2/d")).isTrue();
    assertThat(explainsParts(recorded, "/data/a", "/data/disk2/c")).isFalse();
    assertThat(explainsParts(recorded, "/data/a")).isFalse();
    assertThat(explainsParts(recorded, "/data/disk2/c", "/data/disk2/d")).isFalse();
    assertThat(explainsParts(recorded, "/data/a", "/data/disk1/b", "/data/disk2/c")).isFalse();
  }

  @Test
  void explainsNoMissingPartOfADiskThatHasReturned() {
    registerMounts(Map.of("/data/disk1", 7L));
    var recorded = listParts("/data/a", "/data/disk1/b", "/data/disk1/c");
    registerMounts(Map.of());
    assertThat(explainsParts(recorded, "/data/a")).isTrue();

    registerMounts(Map.of("/data/disk1", 7L));

    assertThat(explainsParts(recorded, "/data/disk1/b", "/data/disk1/c")).isFalse();
    assertThat(explainsParts(recorded, "/data/a", "/data/disk1/b")).isFalse();
    assertThat(explainsParts(recorded, "/data/a")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  void explainsOnlyTheWholeDisksOfAWorkerThatHasRejoinedWithAnotherDirectory(
      long directoryId, boolean expected) {
    registerMounts(Map.of());
    var recorded = listParts("/data/a", "/data/other/b");
    applyRecord(new CatalogRecord.SetWorkerMode(List.of("a"), WorkerEntry.Mode.REMOVED));
    registerWorker(directoryId, 0, getDisks());

    assertThat(explainsParts(recorded)).isEqualTo(expected);
    assertThat(explainsParts(recorded, "/data/a")).isFalse();
  }

  @Test
  void explainsOnlyTheLossOfAllPartsOfAnEarlierRelease() {
    registerMounts(Map.of("/data/disk1", 7L));
    registerMounts(Map.of());
    var recorded = new SourceIdentity.Listing("a", FileSetDigest.EMPTY);

    assertThat(explainsParts(recorded)).isTrue();
    assertThat(explainsParts(recorded, "/data/a")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "/data/b, true, ACCEPTED",
    "/data/b, false, REFUSED",
    "/data/a, true, REFUSED",
    "/data/a, false, REFUSED"
  })
  void acceptsAReplacementWithoutAPartOnlyIfItsDiskWasNotLost(
      String deletedPart, boolean writtenLater, JobState expected) {
    registerMounts(Map.of("/data/a", 7L));
    acceptParts("first", List.of("/data/a", "/data/b"));
    registerMounts(Map.of("/data/a", 8L));
    if (writtenLater) {
      changeMillis = incarnation;
    }
    applyRecord(new CatalogRecord.ConfirmWorkers());

    JobEntry replacement =
        acceptParts("second", List.of(deletedPart.equals("/data/a") ? "/data/b" : "/data/a"));

    assertThat(replacement.getState()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"/data/a", "/data/other/a"})
  void refusesAReplacementWithoutAnUnmountedPartFile(String mountedPart) {
    registerMounts(Map.of(mountedPart, 7L));
    acceptFiles("first", List.of(mountedPart, "/data/b"));
    registerMounts(Map.of());

    assertThat(acceptFiles("second", List.of("/data/b")).getState()).isEqualTo(JobState.REFUSED);
  }

  @ParameterizedTest
  @CsvSource({
    "/data/a, /data/a, false, REFUSED",
    "/data/a, /data/a, true, ACCEPTED",
    "/data/disk, /data/disk/a, false, REFUSED",
    "/data/disk, /data/disk/a, true, ACCEPTED",
    "/data, /data/a, false, REFUSED",
    "/data, /data/a, true, ACCEPTED"
  })
  void acceptsAFileInPlaceOfAnUnmountedPartOnlyIfItWasWrittenLater(
      String mountPoint, String part, boolean writtenLater, JobState expected) {
    registerMounts(Map.of(mountPoint, 7L));
    acceptFiles("first", List.of(part));
    registerMounts(Map.of());
    changeMillis = writtenLater ? incarnation : -1;

    assertThat(acceptFiles("second", List.of(part)).getState()).isEqualTo(expected);
  }

  @Test
  void acceptsACorrectionBesideOldPartsOnADiskThatHasReturned() {
    registerMounts(Map.of("/data", 7L));
    acceptFiles("first", List.of("/data/a", "/data/b"));
    registerMounts(Map.of());
    registerMounts(Map.of("/data", 7L));
    changeMillis = -1;

    assertThat(acceptFiles("second", List.of("/data/a", "/data/b")).getState())
        .isEqualTo(JobState.ACCEPTED);
  }

  @Test
  void explainsOnlyTheUnmountedPartFileOfADirectory() {
    registerMounts(Map.of("/data/a", 7L));
    var recorded = listParts("/data/a", "/data/b");
    registerMounts(Map.of());

    assertThat(explainsParts(recorded, "/data/b")).isTrue();
    assertThat(explainsParts(recorded, "/data/a")).isFalse();
    assertThat(explainsParts(recorded, "/data/a", "/data/b")).isFalse();
    assertThat(explainsParts(recorded)).isFalse();
  }

  /** The input root /data is on the root file system, unless it is a mount point. */
  private void registerMounts(Map<String, Long> birthMillisByMountPoint) {
    Map<String, DiskIdentity.Mount> mounts = new HashMap<>();
    mounts.put("/data", new DiskIdentity.Mount("/", 3, true));
    birthMillisByMountPoint.forEach(
        (path, birthMillis) -> mounts.put(path, new DiskIdentity.Mount(path, birthMillis, false)));
    registerWorker(1, 9, new DiskIdentity(5, mounts));
  }

  private DiskIdentity getDisks() {
    return catalog.getWorkers().findWorker("a").registration().disks();
  }

  private SourceIdentity.Listing listParts(String... paths) {
    Map<String, DiskParts> partsByDisk = new HashMap<>();
    for (String path : paths) {
      partsByDisk.merge(
          getDisks().findDisk(path),
          DiskParts.ofFile(
              getDisks().identifyMount(path),
              new InputFile(path, 1, "#" + changeMillis),
              List.of(path),
              earlierDiskHashes,
              changeMillis,
              incarnation),
          DiskParts::addParts);
    }
    return new SourceIdentity.Listing(
        "a",
        new FileSetDigest(paths.length, List.of(paths).hashCode(), changeMillis),
        List.of("/data"),
        Stream.of(paths).map(String::hashCode).toList(),
        partsByDisk,
        "machine");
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
    earlierDiskHashes = RequestHistory.hashDisks(catalog.findJobByRequestId("job"));
    var listing = listParts(paths.toArray(String[]::new));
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

  private boolean explainsParts(SourceIdentity.Listing recorded, String... currentPaths) {
    Map<String, DiskParts> disks = new HashMap<>(listParts(currentPaths).partsByDisk());
    for (String disk : recorded.partsByDisk().keySet()) {
      disks.putIfAbsent(disk, DiskParts.createEmpty(getDisks(), disk, incarnation));
    }
    return catalog.getPartLosses().explainsMissingParts(recorded, 0, disks);
  }

  @Test
  void explainsNoMissingPartIfTheOnlySubdirectoryContainsBothMounts() {
    registerMounts(Map.of("/data/disk1", 7L, "/data/disk2", 6L));
    var parts = listParts("/data/a", "/data/disk1/b", "/data/disk2/c", "/data/disk2/d");
    var recorded =
        new SourceIdentity.Listing(
            "a", FileSetDigest.EMPTY, List.of("/"), List.of(), parts.partsByDisk(), "machine");
    registerMounts(Map.of("/data/disk1", 8L, "/data/disk2", 6L));

    assertThat(explainsParts(recorded, "/data/a", "/data/disk2/c", "/data/disk2/d")).isTrue();
    assertThat(explainsParts(recorded, "/data/a", "/data/disk2/c")).isFalse();
  }

  @Test
  void explainsNoOtherFileWithTheSameNameBesideALostDisk() {
    registerMounts(Map.of("/data/disk1", 7L));
    var recorded = listParts("/data/disk1/a", "/data/current/b");
    registerMounts(Map.of());
    assertThat(explainsParts(recorded, "/data/current/b")).isTrue();

    changeMillis = -1;

    assertThat(explainsParts(recorded, "/data/current/b")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "/data/disk, /data/disk/a, /data/late, false",
    "/data/disk, /data/disk/a, /data/disk/a, true",
    "/data/disk, /data/disk/a, /data/disk/other/c, true",
    "/data/a, /data/a, /data/a, true"
  })
  void findsNoExposedFileInADirectoryThatHadPartsOnlyOnAnIntactDisk(
      String mountPoint, String lostPart, String addedPart, boolean expected) {
    changeMillis = -1;
    registerMounts(Map.of(mountPoint, 7L));
    var recorded = listParts(lostPart, "/data/b");
    earlierDiskHashes = Set.of(DiskParts.hashDisk("/data"), DiskParts.hashDisk(mountPoint));
    registerMounts(Map.of());

    assertThat(
            catalog
                .getPartLosses()
                .findDiskWithExposedFiles(recorded, 0, listParts("/data/b", addedPart)))
        .isEqualTo(expected ? mountPoint : null);
  }

  @Test
  void findsNoExposedFileOnAnIntactDiskBelowAReplacedOne() {
    changeMillis = -1;
    registerMounts(Map.of("/data/disk1", 7L, "/data/disk1/inner", 6L));
    var recorded = listParts("/data/disk1/a", "/data/disk1/inner/b");
    earlierDiskHashes = Set.of(DiskParts.hashDisk("/data/disk1"));
    registerMounts(Map.of("/data/disk1", 8L, "/data/disk1/inner", 6L));
    var current = listParts("/data/disk1/inner/b", "/data/disk1/inner/late");

    assertThat(catalog.getPartLosses().findDiskWithExposedFiles(recorded, 0, current)).isNull();
  }

  @Test
  void findsAnExposedLinkToAnotherDisk() {
    registerMounts(Map.of("/data/disk1", 7L, "/data/disk2", 6L));
    var recorded = listParts("/data/disk1/a");
    registerMounts(Map.of("/data/disk2", 6L));
    var target = new DiskParts(6, 1, 1, Map.of(DiskParts.hashDisk("/data/disk1"), -1L), 0, false);
    var current =
        new SourceIdentity.Listing(
            "a",
            FileSetDigest.EMPTY,
            List.of("/data"),
            List.of(),
            Map.of("/data/disk2", target),
            "machine");

    assertThat(catalog.getPartLosses().findDiskWithExposedFiles(recorded, 0, current))
        .isEqualTo("/data/disk1");
  }

  @Test
  void findsNoExposedFileAmongManyDirectoriesOfAnIntactDisk() {
    changeMillis = -1;
    registerMounts(Map.of("/data/disk1", 7L));
    List<String> intactParts =
        IntStream.range(0, 12).mapToObj("/data/hour=%d/a"::formatted).toList();
    var recorded =
        listParts(
            Stream.concat(intactParts.stream(), Stream.of("/data/disk1/a")).toArray(String[]::new));
    earlierDiskHashes = Set.of(DiskParts.hashDisk("/data"), DiskParts.hashDisk("/data/disk1"));
    registerMounts(Map.of());
    var current =
        listParts(
            Stream.concat(intactParts.stream(), Stream.of("/data/hour=0/late"))
                .toArray(String[]::new));

    assertThat(catalog.getPartLosses().findDiskWithExposedFiles(recorded, 0, current)).isNull();
  }

  @Test
  void explainsNoMissingPartBehindALinkToAnotherDisk() {
    registerMounts(Map.of("/data/disk1", 7L, "/data/disk2", 6L));
    var recorded =
        new SourceIdentity.Listing(
            "a",
            FileSetDigest.EMPTY,
            List.of("/input", "/data/disk1", "/data/disk2"),
            List.of(),
            listParts("/data/disk1/a", "/data/disk2/b", "/data/disk2/c").partsByDisk(),
            "machine");
    registerMounts(Map.of("/data/disk2", 6L));

    assertThat(explainsParts(recorded, "/data/disk2/b", "/data/disk2/c")).isTrue();
    assertThat(explainsParts(recorded, "/data/disk2/b")).isFalse();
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

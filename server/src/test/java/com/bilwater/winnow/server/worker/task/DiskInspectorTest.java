package com.bilwater.winnow.server.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.job.FileSelection;
import com.bilwater.winnow.protocol.message.DiskChange;
import com.bilwater.winnow.protocol.message.DiskIdentity;
import com.bilwater.winnow.protocol.message.DiskParts;
import com.bilwater.winnow.protocol.message.FileListing;
import com.bilwater.winnow.protocol.message.FileSetDigest;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.SourceIdentity;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.LogTime;
import com.bilwater.winnow.stores.InputStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DiskInspectorTest {
  private final List<MountTable.Entry> table =
      new ArrayList<>(List.of(new MountTable.Entry("overlay", "/", "overlay")));
  private final Catalog catalog = new Catalog();
  private Path directory;
  private DiskInspector inspector;
  private long incarnation;
  private long directoryId = 1;
  private long catalogVersion = 1;

  @BeforeEach
  void resolveDirectory(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory.toRealPath();
  }

  @Test
  void reportsTheMountsOfALinkedRootByBothPaths() throws IOException {
    Path disk = Files.createDirectory(directory.resolve("disk"));
    Path root = Files.createSymbolicLink(directory.resolve("root"), disk);
    startWorker(root);
    assertThat(getMounts().get(root.toString()).mountPoint()).isEqualTo("/");

    mountDisk("disk", "ext4");
    mountDisk("disk/second", "xfs");
    mountDisk("disk2", "xfs");
    startWorker(root);
    assertThat(getMounts())
        .containsOnlyKeys(root.toString(), root + "/second", disk.toString(), disk + "/second");
    assertThat(getMounts().get(root.toString()).mountPoint()).isEqualTo(disk.toString());
  }

  @Test
  void identifiesADiskThatWasNeverModified() throws IOException {
    Path disk = Files.createDirectory(directory.resolve("disk"));
    FileTime birthTime = Files.readAttributes(disk, BasicFileAttributes.class).creationTime();
    Files.setLastModifiedTime(disk, birthTime);
    mountDisk("disk", "ext4");
    startWorker(disk);
    assertThat(getMounts().values())
        .containsExactly(new DiskIdentity.Mount(disk.toString(), birthTime.toMillis(), false));

    mountDisk("", "ext4");
    startWorker(directory.resolve("other"));
    assertThat(getMounts().values()).allMatch(DiskIdentity.Mount::aboveDataDirectory);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ext4", "virtiofs", "fuse.sshfs", "nfs4"})
  void recordsADiskThatIsUnmountedUnderARunningWorker(String type) {
    mountDisk("disk", type);
    startWorker(directory);
    assertThat(isChanged("disk")).isFalse();

    table.removeLast();
    assertThat(isChanged("disk")).isTrue();
    assertThat(isChanged("other")).isFalse();
  }

  @Test
  void recordsTheLossOfADiskThatWasMountedAfterTheStart() {
    startWorker(directory);
    mountDisk("disk", "ext4");
    assertThat(isChanged("disk")).isFalse();

    table.removeLast();
    startWorker(directory);
    assertThat(isChanged("disk")).isTrue();
  }

  @Test
  void recordsAMountThatHidesListedParts() {
    startWorker(directory);
    inspector.recordParts(List.of(new InputFile(directory + "/disk/edges/a", 1, "")), List.of());
    mountDisk("disk", "ext4");

    assertThat(isChanged("disk")).isTrue();
  }

  @Test
  void recordsTheLossOfAnyOfManyDisks() {
    for (int index = 0; index < 2 * DiskIdentity.MAX_MOUNT_COUNT; index++) {
      mountDisk("disks/" + index, "ext4");
    }
    startWorker(directory);
    startWorker(directory);
    assertThat(getMounts()).hasSize(2);
    assertThat(isChanged("disks/63")).isFalse();

    table.removeLast();
    assertThat(isChanged("disks/63")).isTrue();
  }

  @Test
  void ignoresAnExpiredAutomount() {
    mountDisk("disk", "autofs");
    mountDisk("disk", "ext4");
    startWorker(directory);
    table.removeLast();

    assertThat(isChanged("disk")).isFalse();
  }

  @Test
  void reportsTheDisksOfAListingThatFindsNothing() throws IOException {
    Files.createSymbolicLink(
        directory.resolve("current"), Files.createDirectory(directory.resolve("disk")));
    mountDisk("disk", "ext4");
    startWorker(directory);
    table.removeLast();
    var work =
        new TaskWork.ListInput(
            "worker://" + directory + "/current/edges",
            1000,
            null,
            null,
            false,
            FileSelection.ALL,
            Set.of());
    try (var calls = new InputCallExecutor(1, 0)) {
      var lister =
          new InputLister(InputStores.createUnrestricted(Map.of()), calls, inspector, 64 << 20);
      FileListing listing =
          RecordCodec.decode(FileListing.class, lister.listInput(work, () -> false));

      assertThat(listing.linkTargets()).containsExactly(directory + "/disk/edges");
      assertThat(listing.mountVersion()).isEqualTo(1);
    }
  }

  @Test
  void groupsTheNonEmptyPartsByTheDisksOfTheirRealPaths() throws IOException {
    Path input = Files.createDirectory(directory.resolve("input"));
    for (String name : List.of("disk1", "disk2", "disk3")) {
      Files.createDirectory(directory.resolve(name));
      mountDisk(name, "ext4");
    }
    mountDisk("input/mounted.csv", "ext4");
    Files.createSymbolicLink(input.resolve("linked"), directory.resolve("disk1"));
    Files.createSymbolicLink(input.resolve("linked.csv"), directory.resolve("disk2/part.csv"));
    Files.createSymbolicLink(
        input.resolve("empty.csv"), Files.createFile(directory.resolve("disk3/part.csv")));
    for (String name :
        List.of(
            "disk1/a.csv", "disk1/b.csv", "disk2/part.csv", "input/mounted.csv", "input/c.csv")) {
      Files.writeString(directory.resolve(name), "1,2\n");
    }
    startWorker(directory);
    String location = "worker://" + input;
    var work =
        new TaskWork.ListInput(location, 10_000, null, null, false, FileSelection.ALL, Set.of());
    try (var calls = new InputCallExecutor(1, 0)) {
      var lister =
          new InputLister(InputStores.createUnrestricted(Map.of()), calls, inspector, 64 << 20);

      for (Map<String, DiskParts> partsByDisk :
          List.of(
              RecordCodec.decode(FileListing.class, lister.listInput(work, () -> false))
                  .partsByDisk(),
              lister.digestInput(new TaskMessage.DigestInput(location, true)).partsByDisk())) {
        assertThat(partsByDisk)
            .containsOnlyKeys(
                directory.toString(),
                directory + "/disk1",
                directory + "/disk2",
                input + "/mounted.csv");
        assertThat(partsByDisk.get(directory + "/disk1").nameSum())
            .isEqualTo(
                MarkerIdentity.hashText(input + "/linked/a.csv")
                    + MarkerIdentity.hashText(input + "/linked/b.csv"));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"disk1, true", "disk2, true", "input/linked, true", "disk3, true", "disk, false"})
  void reportsThePartsInPlaceOfAnEarlierDisk(String earlierDisk, boolean expected)
      throws IOException {
    Path input = Files.createDirectory(directory.resolve("input"));
    Path first = Files.createDirectory(directory.resolve("disk1"));
    Path second = Files.createDirectory(directory.resolve("disk2"));
    Files.writeString(first.resolve("a.csv"), "1,2\n");
    Files.createSymbolicLink(input.resolve("linked"), first);
    Path third = Files.createDirectory(directory.resolve("disk3"));
    Files.createSymbolicLink(input.resolve("alias"), third);
    Files.createSymbolicLink(
        third.resolve("c.csv"), Files.writeString(second.resolve("c.csv"), "1,2\n"));
    Files.createSymbolicLink(
        input.resolve("b.csv"), Files.writeString(second.resolve("b.csv"), "1,2\n"));
    startWorker(directory);
    Set<Long> hashes = Set.of(DiskParts.hashDisk(directory + "/" + earlierDisk));
    var work =
        new TaskWork.ListInput(
            "worker://" + input, 10_000, null, null, false, FileSelection.ALL, hashes);

    try (var calls = new InputCallExecutor(1, 0)) {
      var lister =
          new InputLister(InputStores.createUnrestricted(Map.of()), calls, inspector, 64 << 20);
      DiskParts parts =
          RecordCodec.decode(FileListing.class, lister.listInput(work, () -> false))
              .partsByDisk()
              .get(directory.toString());

      assertThat(parts.oldestChangeMillisByEarlierDisk().keySet())
          .isEqualTo(expected ? hashes : Set.of());
    }
  }

  @Test
  void distinguishesLostDisksFromEmptiedOnesAmongGroupedMounts() throws IOException {
    List<Path> parts = new ArrayList<>();
    for (int index = 0; index <= DiskIdentity.MAX_MOUNT_COUNT; index++) {
      Path disk = Files.createDirectories(directory.resolve("disks/" + index));
      parts.add(Files.writeString(disk.resolve("part.csv"), "1,2\n"));
      mountDisk("disks/" + index, "ext4");
    }
    startWorker(directory);
    Map<String, DiskParts> disks = digestDisks(Set.of());
    var recorded =
        new SourceIdentity.Listing(
            "a", FileSetDigest.EMPTY, List.of(directory + "/disks"), List.of(), disks, "a");

    table.removeLast();
    Files.delete(parts.removeLast());
    registerWorker();
    assertThat(
            catalog.getPartLosses().explainsMissingParts(recorded, 0, digestDisks(disks.keySet())))
        .isTrue();

    for (Path part : parts) {
      Files.delete(part);
    }
    assertThat(digestDisks(disks.keySet())).hasSameSizeAs(disks);
    assertThat(
            catalog.getPartLosses().explainsMissingParts(recorded, 0, digestDisks(disks.keySet())))
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource({"disks/part.csv, true", "disks/3/part.csv, false"})
  void attributesNoPartOfAGroupedMountToAnEmptiedDataDirectory(String deleted, boolean expected)
      throws IOException {
    for (int index = 0; index <= DiskIdentity.MAX_MOUNT_COUNT; index++) {
      Path disk = Files.createDirectories(directory.resolve("disks/" + index));
      Files.writeString(disk.resolve("part.csv"), "1,2\n");
      mountDisk("disks/" + index, "ext4");
    }
    Files.writeString(directory.resolve("disks/part.csv"), "1,2\n");
    startWorker(directory);
    Map<String, DiskParts> disks = digestDisks(Set.of());
    var recorded =
        new SourceIdentity.Listing(
            "a", FileSetDigest.EMPTY, List.of(directory + "/disks"), List.of(), disks, "a");
    directoryId++;
    catalogVersion = 0;
    startWorker(directory);

    Files.delete(directory.resolve(deleted));

    assertThat(
            catalog.getPartLosses().explainsMissingParts(recorded, 0, digestDisks(disks.keySet())))
        .isEqualTo(expected);
  }

  private Map<String, DiskParts> digestDisks(Set<String> recordedDisks) {
    var request =
        new TaskMessage.DigestInput(
            "worker://" + directory + "/disks", true, FileSelection.ALL, recordedDisks);
    try (var calls = new InputCallExecutor(1, 0)) {
      return new InputLister(InputStores.createUnrestricted(Map.of()), calls, inspector, 64 << 20)
          .digestInput(request)
          .partsByDisk();
    }
  }

  private void mountDisk(String name, String type) {
    String source = type.equals("ext4") || type.equals("xfs") ? "/dev/sdb" : type;
    table.add(new MountTable.Entry(source, directory.resolve(name).toString(), type));
  }

  private void startWorker(Path root) {
    incarnation++;
    inspector =
        new DiskInspector(directory, List.of(root.toString(), "s3://bucket"), () -> table, _ -> {});
    inspector.resolveRoot(root);
    registerWorker();
  }

  private Map<String, DiskIdentity.Mount> getMounts() {
    return inspector.getSnapshot().identity().mountsByPath();
  }

  private boolean isChanged(String name) {
    return registerWorker().stream()
        .anyMatch(change -> change.affectsPath(directory.resolve(name)));
  }

  private List<DiskChange> registerWorker() {
    WorkerInfo info =
        new WorkerInfo("a", incarnation, "a:1", "", "a", "", 1, 1, 1, WorkerInfo.State.UP)
            .withMountVersion(inspector.refreshMounts());
    var disks =
        new DiskIdentity(0, getMounts(), inspector.getSnapshot().identity().harmlessAdditions());
    var registration =
        new MembershipMessage.RegisterWorker(
            info, "5", 1, 1, "/d", 0, 1, catalogVersion, directoryId, null, 0, disks);
    assertThat(
            catalog.applyRecord(
                new CatalogRecord.AddWorkers(List.of(registration)), new LogTime(0, 0)))
        .isNull();
    return catalog.getWorkers().findWorker("a").diskChanges();
  }
}

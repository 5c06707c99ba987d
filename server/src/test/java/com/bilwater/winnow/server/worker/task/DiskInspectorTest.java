package com.bilwater.winnow.server.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.DiskIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskInspectorTest {
  @TempDir private Path directory;

  @Test
  void reportsTheMountsOfALinkedRootByThePathsThatJobsUse() throws IOException {
    Path disk = Files.createDirectory(directory.toRealPath().resolve("disk"));
    Path root = Files.createSymbolicLink(directory.resolve("root"), disk);
    var system = new MountTable.Entry("overlay", "/", "overlay");
    List<String> roots = List.of(root.toString(), "s3://bucket");

    var mounts =
        DiskInspector.findMounts(
            directory,
            roots,
            List.of(
                system,
                new MountTable.Entry("/dev/sdb", disk.toString(), "ext4"),
                new MountTable.Entry("/dev/sdc", disk + "/second", "xfs"),
                new MountTable.Entry("host:/export", disk + "/shared", "nfs"),
                new MountTable.Entry("/dev/sdd", disk + "2", "xfs")));

    assertThat(mounts).containsOnlyKeys(root.toString(), root + "/second");
    assertThat(mounts.get(root.toString()).mountPoint()).isEqualTo(disk.toString());
    assertThat(
            DiskInspector.findMounts(directory, roots, List.of(system))
                .get(root.toString())
                .mountPoint())
        .isEqualTo("/");
  }

  @Test
  void identifiesADiskThatWasNeverModified() throws IOException {
    Path disk = Files.createDirectory(directory.toRealPath().resolve("disk"));
    FileTime birthTime = Files.readAttributes(disk, BasicFileAttributes.class).creationTime();
    Files.setLastModifiedTime(disk, birthTime);
    var table = List.of(new MountTable.Entry("/dev/sdb", disk.toString(), "ext4"));
    List<String> roots = List.of(disk.toString());

    assertThat(DiskInspector.findMounts(directory, roots, table).values())
        .containsExactly(new DiskIdentity.Mount(disk.toString(), birthTime.toMillis(), false));
    assertThat(DiskInspector.findMounts(disk.resolve("data"), roots, table).values())
        .allMatch(DiskIdentity.Mount::aboveDataDirectory);
  }
}

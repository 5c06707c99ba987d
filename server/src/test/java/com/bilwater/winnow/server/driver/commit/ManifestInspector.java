package com.bilwater.winnow.server.driver.commit;

import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.server.driver.schedule.TaskRecord;
import java.util.List;
import java.util.stream.Stream;

/** Lets tests in other packages read a manifest. */
public final class ManifestInspector {
  private ManifestInspector() {}

  /** Returns the ids of the input blocks, or of the round output, that a manifest commits. */
  public static List<Long> listCommittedBlockIds(byte[] manifestBytes) {
    Stream<TaskRecord> tasks =
        switch (Manifest.decodeManifest(manifestBytes)) {
          case Manifest.Input input -> input.tasks().stream();
          case Manifest.Limits _ -> Stream.empty();
          case Manifest.Round round ->
              Stream.concat(round.mapTasks().stream(), round.reduceTasks().stream());
        };
    return tasks
        .flatMap(task -> task.output().streams().stream())
        .filter(stream -> !stream.kind().isShuffle())
        .flatMap(stream -> stream.blocks().stream())
        .map(BlockInfo::blockId)
        .toList();
  }
}

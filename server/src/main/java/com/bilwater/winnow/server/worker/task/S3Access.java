package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.List;

/** Identifies the work that sends S3 requests. */
final class S3Access {
  private S3Access() {}

  static boolean isRequired(TaskWork work) {
    return switch (work) {
      case TaskWork.Compute _, TaskWork.DigestTable _ -> false;
      case TaskWork.WriteObject _ -> true;
      case TaskWork.ListInput list -> !InputCallExecutor.isLocal(list.location());
      case TaskWork.InspectInput inspect -> inspect.files().stream().anyMatch(S3Access::isObject);
      case TaskWork.SampleFile sample -> isObject(sample.source());
      case TaskWork.ChecksumSplits checksum -> hasObject(checksum.splits());
      case TaskWork.CountRecords count -> hasObject(count.splits());
      case TaskWork.LoadInput load -> hasObject(load.splits());
    };
  }

  private static boolean hasObject(List<TaskWork.SourceSplit> splits) {
    return splits.stream().anyMatch(split -> isObject(split.source()));
  }

  private static boolean isObject(TaskWork.SourceFile source) {
    return !InputCallExecutor.isLocal(source.file().location());
  }
}

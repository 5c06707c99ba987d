package com.bilwater.winnow.server.worker.input;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.ChangeTimes;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.server.worker.task.InputCallExecutor;
import com.bilwater.winnow.stores.listing.ExportLister;
import com.bilwater.winnow.stores.listing.InputPattern;
import com.bilwater.winnow.stores.source.InputStore;
import java.util.List;

/** Lists a few input parts on this worker's disk, without a task. */
public record PartLister(InputStore inputs, InputCallExecutor calls) {
  /** Bounds the heap of the lists that a driver receives at once. */
  private static final int MAX_FILE_COUNT = 64;

  public TaskMessage.PartList listParts(TaskMessage.ListParts request) {
    return calls.runCall(request.path(), () -> describeParts(request));
  }

  private TaskMessage.PartList describeParts(TaskMessage.ListParts request) {
    try {
      ExportLister.Export export =
          ExportLister.listExport(
              inputs, request.path(), InputPattern.SMALL_LISTING_BYTES, request.requirement());
      List<InputFile> files = export.files();
      if (files.size() > MAX_FILE_COUNT) {
        throw new WinnowException(
            ErrorCode.INPUT_LIMIT_EXCEEDED,
            "%s has %d files, but a reply has at most %d; use a listing task"
                .formatted(request.path(), files.size(), MAX_FILE_COUNT));
      }
      return new TaskMessage.PartList(
          files.stream().map(ChangeTimes::addToVersion).toList(), export.marker());
    } catch (WinnowException e) {
      if (e.getCode() != ErrorCode.INPUT_NOT_FOUND) {
        throw e;
      }
      return new TaskMessage.PartList(List.of(), null);
    }
  }
}

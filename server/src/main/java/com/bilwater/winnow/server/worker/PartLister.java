package com.bilwater.winnow.server.worker;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.InputFile;
import com.bilwater.winnow.core.job.InputPattern;
import com.bilwater.winnow.formats.source.InputStore;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.transport.RpcClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Lists the input parts on this worker's disk, and collects the lists of its peers for a driver.
 */
record PartLister(InputStore inputs, RpcClient<Message> client) {
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(4);

  /** Bounds the heap of the lists that a driver receives at once. */
  private static final int MAX_FILE_COUNT = 64;

  TaskMessage.PartList listParts(TaskMessage.ListParts request) {
    if (request.markerRequired()) {
      inputs.requireMarker(request.path());
    }
    try {
      List<InputFile> files = inputs.listFiles(request.path(), InputPattern.SMALL_LISTING_BYTES);
      if (files.size() > MAX_FILE_COUNT) {
        throw new WinnowException(
            ErrorCode.INPUT_LIMIT_EXCEEDED,
            "%s has %d files, but a collected list has at most %d; use a listing task"
                .formatted(request.path(), files.size(), MAX_FILE_COUNT));
      }
      return new TaskMessage.PartList(files);
    } catch (WinnowException e) {
      if (e.getCode() != ErrorCode.INPUT_NOT_FOUND) {
        throw e;
      }
      return new TaskMessage.PartList(List.of());
    }
  }

  TaskMessage.PartLists collectPartLists(TaskMessage.CollectPartLists request) {
    Map<String, CompletableFuture<Message>> replies = new HashMap<>();
    for (String address : request.addresses()) {
      replies.put(
          address,
          client
              .callAsync(address, request.listing(), PEER_TIMEOUT)
              .exceptionally(_ -> new Message.Unreachable(false)));
    }
    Map<String, TaskMessage.PartList> lists = new HashMap<>();
    replies.forEach(
        (address, reply) -> {
          if (reply.join() instanceof TaskMessage.PartList list) {
            lists.put(address, list);
          }
        });
    return new TaskMessage.PartLists(lists);
  }
}

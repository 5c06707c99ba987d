package com.bilwater.winnow.server.migration;

import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.MigrationMessage;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.server.storage.StorageService;
import com.bilwater.winnow.server.storage.read.ReadSession;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out one {@link MigrationMessage.FindChecksums}. It changes no file. */
final class ChecksumSearch {
  private static final Logger LOG = LoggerFactory.getLogger(ChecksumSearch.class);
  private static final Duration LIST_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(30);

  private final MigrationMessage.FindChecksums request;
  private final StorageService storage;
  private final RpcClient<Message> client;
  private final Runnable cancellationCheck;
  private final MemorySegment buffer;
  private final Map<Long, BlockInfo> blocksById;
  private final Map<Long, List<VersionSelector.Version>> versionsByBlockId = new HashMap<>();
  private final Map<Long, Integer> checksumsByBlockId = new HashMap<>();

  ChecksumSearch(
      MigrationMessage.FindChecksums request,
      StorageService storage,
      RpcClient<Message> client,
      Runnable cancellationCheck,
      MemorySegment buffer) {
    this.request = request;
    this.storage = storage;
    this.client = client;
    this.cancellationCheck = cancellationCheck;
    this.buffer = buffer;
    blocksById =
        request
            .blocks()
            .streamBlocks()
            .collect(Collectors.toMap(BlockInfo::blockId, block -> block));
  }

  MigrationMessage.ChecksumsFound findChecksums() {
    request.addresses().forEach(this::collectVersions);
    switch (request.blocks()) {
      case MigrationMessage.InputBlocks(TaskOutput output) ->
          selectVersions(blocksById.keySet(), checker -> checker.matchesLoad(output));
      case MigrationMessage.ResultBlocks(ResultManifest manifest) ->
          selectResultVersions(manifest.tables());
    }
    return new MigrationMessage.ChecksumsFound(checksumsByBlockId);
  }

  private void collectVersions(String address) {
    try {
      cancellationCheck.run();
      if (!(client.call(address, new BlockMessage.ListBlocks(request.lease()), LIST_TIMEOUT)
          instanceof BlockMessage.BlockList listing)) {
        return;
      }
      for (BlockInfo file : listing.blocks()) {
        BlockInfo block = blocksById.get(file.blockId());
        cancellationCheck.run();
        var check =
            new BlockMessage.CheckBlock(
                request.lease().jobId(), file.blockId(), BlockInfo.UNKNOWN_CHECKSUM);
        if (block != null
            && block.equals(file.withChecksum(block.checksum()))
            && client.call(address, check, CHECK_TIMEOUT)
                instanceof BlockMessage.BlockVerified(int checksum)
            && (!block.hasChecksum() || block.checksum() == checksum)) {
          addReplica(block.blockId(), checksum, address);
        }
      }
    } catch (IOException e) {
      LOG.info(
          "job={} The migration continues without {}: {}",
          request.lease().jobId(),
          address,
          e.toString());
    }
  }

  private void addReplica(long blockId, int checksum, String address) {
    List<VersionSelector.Version> versions =
        versionsByBlockId.computeIfAbsent(blockId, _ -> new ArrayList<>(1));
    if (versions.stream().noneMatch(version -> version.checksum() == checksum)) {
      versions.add(new VersionSelector.Version(checksum, new ArrayList<>(1)));
    }
    versions.stream()
        .filter(version -> version.checksum() == checksum)
        .forEach(version -> version.addresses().add(address));
  }

  /**
   * Checks each table by itself, so that a lost one takes no other with it. A digest covers only
   * its table's rows, so tables that share a block, or leave one unread, are checked together.
   */
  private void selectResultVersions(List<ResultManifest.Table> tables) {
    List<List<Long>> blockIdsByTable =
        tables.stream()
            .map(table -> table.slices().stream().map(BlockSlice::blockId).distinct().toList())
            .toList();
    List<Long> readIds = blockIdsByTable.stream().flatMap(List::stream).toList();
    if (readIds.size() != blocksById.size() || !Set.copyOf(readIds).equals(blocksById.keySet())) {
      selectVersions(
          blocksById.keySet(), checker -> tables.stream().allMatch(checker::matchesTable));
      return;
    }
    for (int index = 0; index < tables.size(); index++) {
      ResultManifest.Table table = tables.get(index);
      selectVersions(blockIdsByTable.get(index), checker -> checker.matchesTable(table));
    }
  }

  /** Records the checksums of the first selection of versions that passes {@code digestCheck}. */
  private void selectVersions(Collection<Long> blockIds, Predicate<DigestChecker> digestCheck) {
    if (blockIds.stream().map(blocksById::get).allMatch(BlockInfo::hasChecksum)) {
      return;
    }
    List<Long> sortedIds = blockIds.stream().sorted().toList();
    for (List<VersionSelector.Version> selection :
        VersionSelector.listSelections(
            sortedIds.stream().map(id -> versionsByBlockId.getOrDefault(id, List.of())).toList())) {
      Map<Long, VersionSelector.Version> selected = new HashMap<>();
      selection.forEach(version -> selected.put(sortedIds.get(selected.size()), version));
      if (checkSelection(selected, digestCheck)) {
        selected.forEach((blockId, version) -> checksumsByBlockId.put(blockId, version.checksum()));
        return;
      }
    }
  }

  private boolean checkSelection(
      Map<Long, VersionSelector.Version> selected, Predicate<DigestChecker> digestCheck) {
    try (ReadSession session =
        storage.openReadSession(request.lease().jobId(), cancellationCheck::run)) {
      return digestCheck.test(new DigestChecker(session, buffer, selected));
    } catch (RuntimeException e) {
      // A holder has stopped, or the pages of another catalog have other columns.
      cancellationCheck.run();
      LOG.info(
          "job={} The migration cannot read a version: {}", request.lease().jobId(), e.toString());
      return false;
    }
  }
}

package com.bilwater.winnow.protocol.message;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Requests that give the blocks of earlier releases their checksums, and their replies. */
public sealed interface MigrationMessage extends Message {
  /**
   * Makes a worker find, among the files at {@code addresses}, those that reproduce a logged
   * digest. The caller repeats the request while the reply is {@link SearchPending}.
   *
   * @param searchId distinguishes the concurrent searches of one lease
   */
  record FindChecksums(JobLease lease, long searchId, List<String> addresses, DigestedBlocks blocks)
      implements MigrationMessage {}

  /** Blocks, and the digests of their records. */
  sealed interface DigestedBlocks {
    Stream<BlockInfo> streamBlocks();
  }

  /** A published result, which has a digest per table. */
  record ResultBlocks(ResultManifest manifest) implements DigestedBlocks {
    @Override
    public Stream<BlockInfo> streamBlocks() {
      return manifest.blocks().stream().map(ResultManifest.Replicas::block);
    }
  }

  /** The output of one task that has loaded a part of an input. */
  record InputBlocks(TaskOutput output) implements DigestedBlocks {
    @Override
    public Stream<BlockInfo> streamBlocks() {
      return output.streams().stream().flatMap(stream -> stream.blocks().stream());
    }
  }

  /** The reply to {@link FindChecksums} until the search has ended. */
  record SearchPending() implements MigrationMessage {}

  /**
   * The reply to {@link FindChecksums}. It omits the blocks of a digest that nothing reproduces.
   */
  record ChecksumsFound(Map<Long, Integer> checksumsByBlockId) implements MigrationMessage {}
}

package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.protocol.message.TaskKey;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Identifies the content that a listing refers to.
 *
 * @param partsKey covers the path, size and sealed checksum of every part in order, and the machine
 *     of a distinct one
 * @param versionsByHolderId covers the versions and change times of each worker's copies. Files
 *     that every worker can read have the empty id.
 */
record ListingFingerprint(TaskKey partsKey, Map<String, TaskKey> versionsByHolderId) {
  private static final String SHARED_HOLDER_ID = "";

  static ListingFingerprint create(SourceSet sources) {
    MessageDigest partsDigest = TaskKey.createDigest();
    Map<String, MessageDigest> digestsByHolderId = new HashMap<>();
    for (int index = 0; index < sources.parts().size(); index++) {
      SourcePart part = sources.parts().get(index);
      long partIndex = index;
      addEntry(partsDigest, part.file().sizeBytes(), sources.getPartKey(part));
      if (part.isChecksummed()) {
        addEntry(partsDigest, part.sealedChecksum(), "");
      }
      BiConsumer<String, InputFile> addVersion =
          (holderId, file) ->
              addEntry(
                  digestsByHolderId.computeIfAbsent(holderId, _ -> TaskKey.createDigest()),
                  partIndex,
                  file.version());
      if (part.holders().isEmpty()) {
        addVersion.accept(SHARED_HOLDER_ID, part.file());
      }
      part.visitCopies((holder, file) -> addVersion.accept(holder.getInfo().id(), file));
    }
    Map<String, TaskKey> versions = new TreeMap<>();
    digestsByHolderId.forEach((id, digest) -> versions.put(id, TaskKey.fromHash(digest.digest())));
    return new ListingFingerprint(TaskKey.fromHash(partsDigest.digest()), versions);
  }

  private static void addEntry(MessageDigest digest, long number, String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    digest.update(
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES + bytes.length)
            .putLong(number)
            .putInt(bytes.length)
            .put(bytes)
            .array());
  }

  /**
   * Returns whether the later listing {@code sources} has the same parts, and unchanged copies on
   * the same holders. It may lack the copies of failed workers, or have further ones.
   */
  boolean matchesListing(SourceSet sources) {
    ListingFingerprint later = create(sources);
    return partsKey.equals(later.partsKey)
        && later.versionsByHolderId.entrySet().stream()
            .allMatch(
                holder ->
                    versionsByHolderId
                        .getOrDefault(holder.getKey(), holder.getValue())
                        .equals(holder.getValue()));
  }

  /** Returns whether a {@code part} of a matching listing has a copy that this one has too. */
  boolean hasCopy(SourcePart part) {
    return listHolderIds(part).stream().anyMatch(versionsByHolderId::containsKey);
  }

  private static List<String> listHolderIds(SourcePart part) {
    return part.holders().isEmpty()
        ? List.of(SHARED_HOLDER_ID)
        : part.holders().stream().map(holder -> holder.getInfo().id()).toList();
  }
}

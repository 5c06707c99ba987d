package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.protocol.message.TaskKey;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Identifies the content that a listing refers to.
 *
 * @param partsKey covers the path and size of every part in order, and the machine of a distinct
 *     one
 * @param versionsByHolderId covers the versions and change times of each worker's copies. Files
 *     that every worker can read have the empty id.
 */
record ListingFingerprint(TaskKey partsKey, Map<String, TaskKey> versionsByHolderId) {
  private static final String SHARED_HOLDER_ID = "";

  record Part(String key, long sizeBytes) {}

  record Version(int partIndex, String version) {}

  static ListingFingerprint create(SourceSet sources) {
    TaskKey partsKey = TaskKey.ROOT;
    Map<String, TaskKey> versions = new TreeMap<>();
    for (int index = 0; index < sources.parts().size(); index++) {
      SourcePart part = sources.parts().get(index);
      partsKey =
          partsKey.deriveKey(
              Part.class, new Part(sources.getPartKey(part), part.file().sizeBytes()));
      if (part.holders().isEmpty()) {
        addVersion(versions, SHARED_HOLDER_ID, new Version(index, part.file().version()));
      }
      for (WorkerState holder : part.holders()) {
        addVersion(
            versions, holder.getInfo().id(), new Version(index, part.getFile(holder).version()));
      }
    }
    return new ListingFingerprint(partsKey, versions);
  }

  private static void addVersion(Map<String, TaskKey> versions, String holderId, Version version) {
    versions.put(
        holderId, versions.getOrDefault(holderId, TaskKey.ROOT).deriveKey(Version.class, version));
  }

  /**
   * Returns whether the later listing {@code sources} has the same content. It may lack the copies
   * of failed workers, or have further ones, if an unchanged copy of each part is in both.
   */
  boolean matchesListing(SourceSet sources) {
    ListingFingerprint later = create(sources);
    return partsKey.equals(later.partsKey)
        && later.versionsByHolderId.entrySet().stream()
            .allMatch(
                holder ->
                    versionsByHolderId
                        .getOrDefault(holder.getKey(), holder.getValue())
                        .equals(holder.getValue()))
        && sources.parts().stream()
            .allMatch(
                part -> listHolderIds(part).stream().anyMatch(versionsByHolderId::containsKey));
  }

  private static List<String> listHolderIds(SourcePart part) {
    return part.holders().isEmpty()
        ? List.of(SHARED_HOLDER_ID)
        : part.holders().stream().map(holder -> holder.getInfo().id()).toList();
  }
}

package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.protocol.message.JobAssignment;
import com.bilwater.winnow.protocol.message.ManifestPointer;
import com.bilwater.winnow.server.driver.commit.Manifest;
import com.bilwater.winnow.server.driver.input.LoadedSource;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the bytes that a worker returns are a part of a stored manifest, and not another
 * catalog's block with the same ids. Earlier releases have logged no checksum, so all holders that
 * answer must then agree, and the manifest must {@linkplain #describesInput describe the input}.
 */
final class ManifestPartCheck {
  private final @Nullable Integer loggedChecksum;
  private final Map<String, Integer> checksumsByWorkerId = new TreeMap<>();

  ManifestPartCheck(ManifestPointer.Stored manifest, int partIndex) {
    loggedChecksum =
        manifest.partChecksums().isEmpty() ? null : manifest.partChecksums().get(partIndex);
  }

  /** Returns whether the part is {@code bytes}, which one of {@code holderIds} has returned. */
  boolean acceptPart(String workerId, byte[] bytes, List<String> holderIds) {
    int checksum = PageFormat.computeChecksum(MemorySegment.ofArray(bytes));
    checksumsByWorkerId.put(workerId, checksum);
    return loggedChecksum == null
        ? holderIds.stream()
            .allMatch(holderId -> Objects.equals(checksumsByWorkerId.get(holderId), checksum))
        : loggedChecksum == checksum;
  }

  /**
   * Returns whether {@code bytes}, which were read for {@code pointer}, can be the input's manifest
   * of the job of {@code assignment}.
   */
  static boolean describesInput(
      ManifestPointer.Stored pointer, byte[] bytes, JobAssignment assignment) {
    if (!pointer.partChecksums().isEmpty()) {
      return true;
    }
    // Uploads, and the manifests of release 1.0.0, have no location.
    return Manifest.decodeManifest(bytes) instanceof Manifest.Input input
        && new JobAssignment.InputSize(
                input.statistics().byteCount(), input.statistics().countSourceRows())
            .equals(assignment.acceptedSize())
        && input.sources().stream()
            .limit(1)
            .map(LoadedSource::location)
            .allMatch(location -> location == null || location.equals(assignment.spec().input()));
  }

  boolean hasRead(String workerId) {
    return checksumsByWorkerId.containsKey(workerId);
  }
}

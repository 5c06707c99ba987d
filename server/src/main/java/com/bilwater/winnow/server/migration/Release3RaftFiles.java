package com.bilwater.winnow.server.migration;

import com.bilwater.winnow.core.codec.RecordCodec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decodes the files that release 3.0.0 kept beside a coordinator's Raft log. */
public final class Release3RaftFiles {
  public static final String IDENTITY_FILE_NAME = "log-identity";
  public static final String OMISSIONS_FILE_NAME = "omissions";

  /** The files that are obsolete after their conversion. */
  public static final List<String> FILE_NAMES =
      List.of(
          IDENTITY_FILE_NAME,
          IDENTITY_FILE_NAME + ".md5",
          OMISSIONS_FILE_NAME,
          OMISSIONS_FILE_NAME + ".md5");

  /**
   * The identity of a log.
   *
   * @param recoveryId the id of the latest restore or recovery, or 0
   */
  public record Identity(long id, long recoveryId, boolean restoring) {}

  /** The leading components of the stored record. The codec skips the others. */
  record Omissions(@Nullable Omission pending) {}

  /** The leading components of a restart without the member at {@code memberIndex}. */
  record Omission(long id, int memberIndex) {}

  private Release3RaftFiles() {}

  public static Identity decodeIdentity(byte[] content) {
    ByteBuffer buffer = ByteBuffer.wrap(content);
    long id = buffer.getLong();
    int recoveryCount = buffer.getInt();
    return new Identity(id, recoveryCount == 0 ? 0 : id, buffer.get() != 0);
  }

  /** Returns the member without which the others restarted, unless it has rejoined since. */
  public static Optional<Integer> findOmittedIndex(byte[] content) {
    return Optional.ofNullable(RecordCodec.decode(Omissions.class, content).pending())
        .map(Omission::memberIndex);
  }
}

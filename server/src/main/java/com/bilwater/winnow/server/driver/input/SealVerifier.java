package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.stores.listing.SuccessMarker;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compares the bytes that one load has read with the checksums of their seal. */
public final class SealVerifier {
  /** The XOR of the checksum terms of the loaded ranges of a part, and their size. */
  private record PartialChecksum(int checksum, long byteCount) {}

  private final Map<SourcePart, PartialChecksum> checksumsByPart = new HashMap<>();
  private @Nullable String mismatch;

  /** Returns whether {@code code} can mean that a listed part was overwritten or deleted. */
  public static boolean isPartChange(ErrorCode code) {
    return code == ErrorCode.INPUT_CHANGED || code == ErrorCode.INPUT_NOT_FOUND;
  }

  /** Adds the {@code terms} that the load task of {@code ranges} has reported. */
  void addTerms(List<SourceSet.FileRange> ranges, List<Integer> terms) {
    Iterator<Integer> remainingTerms = terms.iterator();
    for (SourceSet.FileRange range : ranges) {
      SourcePart part = range.part();
      if (!part.isChecksummed()) {
        continue;
      }
      PartialChecksum sum =
          checksumsByPart.merge(
              part,
              new PartialChecksum(remainingTerms.next(), range.end() - range.start()),
              (first, second) ->
                  new PartialChecksum(
                      first.checksum ^ second.checksum, first.byteCount + second.byteCount));
      if (sum.byteCount == part.file().sizeBytes()) {
        checksumsByPart.remove(part);
        if (mismatch == null && sum.checksum != (int) part.sealedChecksum()) {
          mismatch =
              "the sealed content of %s, whose CRC-32C is %08x instead of %08x"
                  .formatted(part.file().location(), sum.checksum, part.sealedChecksum());
        }
      }
    }
  }

  /** Throws {@code INPUT_NOT_READY} if a loaded part differs from its seal. */
  void requireSealedContent() {
    if (mismatch != null) {
      throw SuccessMarker.createNotReady(mismatch);
    }
  }
}

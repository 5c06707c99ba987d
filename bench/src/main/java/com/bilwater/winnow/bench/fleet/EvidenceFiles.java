package com.bilwater.winnow.bench.fleet;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.reference.Evidence;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The evidence of one job's row ranges, in a compressed file each.
 *
 * @param subject identifies the input and the result, so that parts of another check are rejected
 */
record EvidenceFiles(Path directory, String jobName, int partCount, String subject) {
  private record Part(String subject, int index, Evidence evidence) {}

  void writePart(int index, Evidence evidence) throws IOException {
    Files.createDirectories(directory);
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(getFile(index)))) {
      output.write(RecordCodec.encode(Part.class, new Part(subject, index, evidence)));
    }
  }

  /** Throws unless every part exists and has this subject. */
  Evidence combineParts() throws IOException {
    Evidence evidence = readPart(0);
    for (int index = 1; index < partCount; index++) {
      evidence = evidence.combineWith(readPart(index));
    }
    return evidence;
  }

  private Evidence readPart(int index) throws IOException {
    try (InputStream input = new GZIPInputStream(Files.newInputStream(getFile(index)))) {
      Part part = RecordCodec.decode(Part.class, input.readAllBytes());
      if (!part.subject().equals(subject) || part.index() != index) {
        throw new IOException(
            "%s is part %d for %s, but must be part %d for %s"
                .formatted(getFile(index), part.index(), part.subject(), index, subject));
      }
      return part.evidence();
    }
  }

  private Path getFile(int index) {
    return directory.resolve("%s.%d-of-%d.gz".formatted(jobName, index, partCount));
  }
}

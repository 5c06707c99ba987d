package com.bilwater.winnow.server.coordinator.service;

import com.bilwater.winnow.core.io.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** Stores a line for each {@link PeerMessage.Replacement}, and then a hash of those lines. */
final class ReplacementFile {
  private static final String FILE_NAME = "replaced-peers";

  private ReplacementFile() {}

  static List<PeerMessage.Replacement> readReplacements(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (Files.notExists(file)) {
      return List.of();
    }
    String content = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    String lines = content.substring(0, content.lastIndexOf('\n') + 1);
    if (!content.equals(appendHash(lines))) {
      throw new IOException(file + " is corrupt; copy it from another coordinator");
    }
    return lines.lines().map(ReplacementFile::parseLine).toList();
  }

  static void writeReplacements(Path directory, List<PeerMessage.Replacement> replacements)
      throws IOException {
    String lines =
        replacements.stream().map(ReplacementFile::formatLine).collect(Collectors.joining());
    DurableFiles.writePrivateFile(directory, FILE_NAME, appendHash(lines));
  }

  private static String appendHash(String lines) {
    return lines + Integer.toHexString(lines.hashCode());
  }

  private static String formatLine(PeerMessage.Replacement replacement) {
    return replacement.index()
        + " "
        + replacement.version()
        + " "
        + replacement.address()
        + replacement.replacedAddresses().stream().map(" "::concat).collect(Collectors.joining())
        + "\n";
  }

  private static PeerMessage.Replacement parseLine(String line) {
    List<String> fields = List.of(line.split(" ", -1));
    return new PeerMessage.Replacement(
        Integer.parseInt(fields.get(0)),
        Long.parseLong(fields.get(1)),
        fields.get(2),
        fields.subList(3, fields.size()));
  }
}

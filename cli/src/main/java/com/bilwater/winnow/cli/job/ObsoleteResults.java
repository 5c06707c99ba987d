package com.bilwater.winnow.cli.job;

import com.bilwater.winnow.cli.console.OutputOptions;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.formats.source.S3ObjectWriter;
import com.bilwater.winnow.formats.source.S3ObjectWriter.StoredText;
import java.util.List;

/**
 * The object {@code _OBSOLETE.json} under a batch's S3 prefix. After a change of the output format,
 * it has the manifest entries of the earlier results until a batch deletes them. A client without
 * access to it records nothing.
 */
final class ObsoleteResults {
  private static final String FILE_NAME = "_OBSOLETE.json";

  private final String prefix;
  private final ExportedObjects objects;
  private final S3ObjectWriter writer;
  private List<OutputManifest.Entry> storedEntries = List.of();

  ObsoleteResults(String prefix, ExportedObjects objects) {
    this.prefix = prefix;
    this.objects = objects;
    writer = objects.openObject(prefix + FILE_NAME);
  }

  /**
   * Omits an entry if any of its tables has changed, because a later result may share the others.
   */
  List<OutputManifest.Entry> readUnchangedEntries() {
    try {
      storedEntries =
          OutputManifest.parseManifest(writer.findText().map(StoredText::text).orElse("")).jobs();
      return storedEntries.stream()
          .filter(entry -> entry.listTables().stream().allMatch(this::isUnchanged))
          .toList();
    } catch (WinnowException e) {
      BatchPrefix.requireDeniedAccess(e);
      return List.of();
    }
  }

  private boolean isUnchanged(OutputManifest.Table table) {
    return table.digest() == null
        || objects
            .openObject(prefix + table.file())
            .findObject()
            .filter(object -> object.digest().equals(table.digest()))
            .isPresent();
  }

  /** Deletes the object if {@code entries} is empty, and sends no request if they are unchanged. */
  void writeEntries(List<OutputManifest.Entry> entries) {
    if (entries.equals(storedEntries)) {
      return;
    }
    try {
      if (entries.isEmpty()) {
        writer.deleteObject();
      } else {
        writer.putObject(
            "application/json", OutputOptions.formatJson(new OutputManifest(1, "", entries)));
      }
      storedEntries = entries;
    } catch (WinnowException e) {
      BatchPrefix.requireDeniedAccess(e);
    }
  }
}

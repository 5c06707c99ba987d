package com.bilwater.winnow.server.coordinator;

import com.bilwater.winnow.protocol.api.ReplicatedSettings;
import com.bilwater.winnow.protocol.api.SettingsOverrides;
import com.bilwater.winnow.server.coordinator.catalog.CatalogFormat;
import com.bilwater.winnow.server.coordinator.raft.BackupFile;
import com.bilwater.winnow.server.node.ConfigurationRejectedException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;

/** Refuses a restore after which the coordinator would exit for its settings. */
final class BackupSettings {
  private BackupSettings() {}

  /** Throws if {@code overrides} has another value than the backup in {@code file}. */
  static void checkSettings(Path file, SettingsOverrides overrides) throws IOException {
    ReplicatedSettings stored;
    try (InputStream snapshot = BackupFile.openSnapshot(file)) {
      stored = CatalogFormat.readSettings(snapshot).orElse(null);
    }
    if (stored == null) {
      return;
    }
    ReplicatedSettings configured = overrides.applyTo(stored);
    if (!configured.equals(stored)) {
      throw new ConfigurationRejectedException(
          ("This coordinator has %s but backup %s has %s, so nothing was restored. Start every"
                  + " coordinator with the backup's value, and this one with --restore again; to"
                  + " change that value afterwards, run 'winnow cluster configure %1$s'")
              .formatted(
                  configured.formatDifferences(stored),
                  file,
                  stored.formatDifferences(configured)));
    }
  }
}

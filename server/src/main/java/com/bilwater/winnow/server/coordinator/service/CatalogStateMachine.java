package com.bilwater.winnow.server.coordinator.service;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogFormat;
import com.bilwater.winnow.server.coordinator.raft.LogStateMachine;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/** Applies log entries and snapshots to a {@link Catalog}, under the catalog's monitor. */
public final class CatalogStateMachine implements LogStateMachine {
  private final Catalog catalog;
  private final RegistrationQuorum registrationQuorum;

  public CatalogStateMachine(Catalog catalog) {
    this.catalog = catalog;
    registrationQuorum = new RegistrationQuorum(catalog);
  }

  public Catalog getCatalog() {
    return catalog;
  }

  RegistrationQuorum getRegistrationQuorum() {
    return registrationQuorum;
  }

  @Override
  public byte[] applyCommand(byte[] command) {
    CatalogFormat.LogEntry entry = CatalogFormat.decodeValue(CatalogFormat.LogEntry.class, command);
    synchronized (catalog) {
      Reason rejection = catalog.applyRecord(entry.record(), entry.time());
      // Every member thus lists the same workers, those at the start of the generation.
      registrationQuorum.updateState();
      return rejection == null ? new byte[0] : RecordCodec.encode(Reason.class, rejection);
    }
  }

  /** Decodes the result of {@link #applyCommand}. */
  static @Nullable Reason decodeRejection(byte[] result) {
    return result.length == 0 ? null : RecordCodec.decode(Reason.class, result);
  }

  /** Takes no lock: this is the only thread that changes the catalog, and the disk may be slow. */
  @Override
  public void writeSnapshot(OutputStream output) throws IOException {
    CatalogFormat.writeSnapshot(catalog, output);
  }

  @Override
  public void readSnapshot(InputStream input) throws IOException {
    synchronized (catalog) {
      CatalogFormat.readSnapshot(catalog, input);
    }
  }
}

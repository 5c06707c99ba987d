package com.bilwater.winnow.server.coordinator.term;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.LogTime;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stamps records with the time and appends them. */
public final class RecordAppender {
  private final LeaderEnvironment environment;
  private final long clockOffsetMillis;
  private final FragmentWriter writer = new FragmentWriter(this::appendEntry);
  private final Set<Object> pendingKeys = new HashSet<>();

  public RecordAppender(Catalog catalog, LeaderEnvironment environment) {
    this.environment = environment;
    clockOffsetMillis = catalog.getClusterMillis() - environment.getTimeMillis();
  }

  /** Returns the current {@link LogTime#clusterMillis}. */
  public long getClusterMillis() {
    return environment.getTimeMillis() + clockOffsetMillis;
  }

  public void appendRecord(CatalogRecord record, Consumer<@Nullable Reason> onApplied) {
    writer.appendRecord(record, onApplied);
  }

  private void appendEntry(CatalogRecord record, Consumer<@Nullable Reason> onApplied) {
    environment.appendRecord(
        record, new LogTime(environment.getWallClockMillis(), getClusterMillis()), onApplied);
  }

  /** Appends a record that a periodic check derives, unless one with an equal key is in flight. */
  public void proposeRecord(Object key, CatalogRecord record) {
    if (pendingKeys.add(key)) {
      appendRecord(record, _ -> pendingKeys.remove(key));
    }
  }

  public void proposeRecord(CatalogRecord record) {
    proposeRecord(record, record);
  }

  /** Returns the reply to a node whose request has led to an append with this outcome. */
  public static Message createReply(@Nullable Reason rejection) {
    if (rejection == null) {
      return new Message.Ack();
    }
    return rejection.code() == ErrorCode.CLUSTER_UNAVAILABLE
        ? new MembershipMessage.NotLeader(null)
        : new Message.Failure(rejection);
  }
}

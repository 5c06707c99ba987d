package com.bilwater.winnow.server.coordinator.raft;

import static com.bilwater.winnow.core.io.DurableFiles.syncPath;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adapts a {@link LogStateMachine} to Ratis. Its monitor keeps the repair of a snapshot from
 * overlapping a command or an installation.
 */
final class RatisStateMachine extends BaseStateMachine {
  private static final Logger SNAPSHOT_LOG = LoggerFactory.getLogger(RatisStateMachine.class);

  /** Ratis's storage would keep the old size and MD5 hash of a snapshot that was rewritten. */
  private static final class SnapshotStorage extends SimpleStateMachineStorage {
    private volatile @Nullable SingleFileSnapshotInfo latest;

    @Override
    public synchronized @Nullable SingleFileSnapshotInfo updateLatestSnapshot(
        @Nullable SingleFileSnapshotInfo snapshot) {
      SingleFileSnapshotInfo previous = latest;
      if (snapshot != null && (previous == null || snapshot.getIndex() >= previous.getIndex())) {
        latest = snapshot;
      }
      return latest;
    }

    @Override
    public @Nullable SingleFileSnapshotInfo getLatestSnapshot() {
      return latest == null ? loadLatestSnapshot() : latest;
    }
  }

  private final SnapshotStorage storage = new SnapshotStorage();
  private final LogStateMachine delegate;
  private final LogDirectory directory;
  private final Consumer<Throwable> failureHandler;

  RatisStateMachine(
      LogStateMachine delegate, LogDirectory directory, Consumer<Throwable> failureHandler) {
    this.delegate = delegate;
    this.directory = directory;
    this.failureHandler = failureHandler;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, groupId, raftStorage);
    directory.recoverSnapshot();
    storage.init(raftStorage);
    SingleFileSnapshotInfo snapshot = storage.getLatestSnapshot();
    if (snapshot != null) {
      SnapshotFile.recoverFile(snapshot.getFile().getPath());
    }
    reinitialize();
    directory.recoverSegments(
        LogPosition.fromEntry(snapshot == null ? null : snapshot.getTermIndex()));
  }

  /** Ratis calls this before each fsync of its log. */
  @Override
  public CompletableFuture<Void> flush(long logIndex) {
    try {
      directory.syncSegmentNames();
      return CompletableFuture.allOf();
    } catch (IOException exception) {
      return CompletableFuture.failedFuture(exception);
    }
  }

  /** Ratis calls this just before it publishes a received snapshot. */
  @Override
  public synchronized void pause() {
    try {
      directory.prepareDownloads();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
      getLifeCycle().transition(LifeCycle.State.PAUSED);
    }
  }

  @Override
  public synchronized void reinitialize() throws IOException {
    getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
  }

  private void loadSnapshot() throws IOException {
    SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
    if (snapshot == null) {
      return;
    }
    Path file = snapshot.getFile().getPath();
    syncSnapshot(file);
    try (InputStream input = SnapshotFile.openContent(file)) {
      delegate.readSnapshot(input);
    }
    setLastAppliedTermIndex(snapshot.getTermIndex());
  }

  @Override
  public synchronized long takeSnapshot() throws IOException {
    TermIndex lastApplied = getLastAppliedTermIndex();
    File file = storage.getSnapshotFile(lastApplied.getTerm(), lastApplied.getIndex());
    SnapshotFile.writeFile(file.toPath(), delegate::writeSnapshot);
    storage.updateLatestSnapshot(
        new SingleFileSnapshotInfo(
            new FileInfo(file.toPath(), MD5FileUtil.readStoredMd5ForFile(file)), lastApplied));
    return lastApplied.getIndex();
  }

  synchronized void writeBackup(Path file, String clusterId) throws IOException {
    BackupFile.writeFile(file, clusterId, getLastAppliedTermIndex(), delegate);
  }

  /** Verifies the latest snapshot, and replaces a damaged one with the state in memory. */
  void repairSnapshot() throws IOException {
    SingleFileSnapshotInfo snapshot = storage.getLatestSnapshot();
    if (snapshot == null) {
      return;
    }
    try {
      SnapshotFile.verifyFile(snapshot.getFile().getPath());
    } catch (IOException exception) {
      synchronized (this) {
        // An installation may have replaced the file meanwhile.
        if (getLifeCycleState() == LifeCycle.State.RUNNING
            && snapshot.getIndex() == getLatestSnapshot().getIndex()) {
          SNAPSHOT_LOG.warn("Writing a new snapshot from memory: {}", exception.toString());
          takeSnapshot();
        }
      }
    }
  }

  /** Makes a snapshot durable. Ratis syncs neither a received snapshot nor a renamed directory. */
  private static void syncSnapshot(Path file) throws IOException {
    syncPath(file);
    syncPath(file.resolveSibling("."));
    syncPath(file.resolveSibling(".."));
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  @Override
  public synchronized CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    byte[] result =
        delegate.applyCommand(entry.getStateMachineLogEntry().getLogData().toByteArray());
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(Message.valueOf(ByteString.copyFrom(result)));
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
    failureHandler.accept(cause);
  }
}

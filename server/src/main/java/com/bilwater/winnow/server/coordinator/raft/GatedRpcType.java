package com.bilwater.winnow.server.coordinator.raft;

import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * The extension point through which Ratis, which instantiates it by name, finds {@link GatedRpc}.
 */
public final class GatedRpcType implements RpcType {
  private static final String FACTORY_KEY = "winnow.rpc.factory";

  @Override
  public String name() {
    return GatedRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return parameters.getNonNull(FACTORY_KEY, Factory.class);
  }

  /** Supplies one member's {@link GatedRpc} and tracks its log appenders. */
  static final class Factory implements ServerFactory {
    private final GatedRpc rpc;
    private final VoteTally tally;
    private final Map<RaftPeerId, LogAppender> appenders = new ConcurrentHashMap<>();

    Factory(GatedRpc rpc, VoteTally tally) {
      this.rpc = rpc;
      this.tally = tally;
    }

    Parameters toParameters() {
      Parameters parameters = new Parameters();
      parameters.put(FACTORY_KEY, this, Factory.class);
      return parameters;
    }

    /**
     * Sends new commit indexes and wakes the appenders. Ratis checks for entries and then waits
     * without holding a lock, so a lost signal would otherwise delay an entry until the next
     * heartbeat.
     */
    void signalAppenders() {
      for (LogAppender appender : appenders.values()) {
        FollowerInfo follower = appender.getFollower();
        RaftLog log = appender.getRaftLog();
        // A heartbeat takes precedence over entries, so it would starve a follower that lags.
        if (follower.getNextIndex() >= log.getNextIndex()
            && follower.getCommitIndex() < log.getLastCommittedIndex()) {
          appender.triggerHeartbeat();
        }
        appender.notifyLogAppender();
      }
    }

    @Override
    public LogAppender newLogAppender(
        RaftServer.Division division, LeaderState state, FollowerInfo follower) {
      // A new leader creates its appenders under its monitor, before it writes its first entry.
      if (Thread.holdsLock(division)) {
        tally.requireMajority(division.getInfo().getCurrentTerm());
      }
      markCaughtUp(follower);
      LogAppender appender =
          LogAppender.newLogAppenderDefault(createAppenderView(division), state, follower);
      appenders.put(follower.getId(), appender);
      return appender;
    }

    /**
     * Returns {@code division} with a monitor of its own. A leader that steps down holds the real
     * monitor while it waits up to 5 s for its appenders, and they take the monitor to handle a
     * refusal or to build a snapshot request. Neither changes state that the monitor guards.
     */
    private static RaftServer.Division createAppenderView(RaftServer.Division division) {
      return (RaftServer.Division)
          Proxy.newProxyInstance(
              division.getClass().getClassLoader(),
              new Class<?>[] {RaftServer.Division.class},
              (_, method, arguments) -> method.invoke(division, arguments));
    }

    /** Ratis treats the follower of a restarted appender as a new member, and ignores its term. */
    private static void markCaughtUp(FollowerInfo follower) {
      try {
        var catchUp = follower.getClass().getDeclaredMethod("catchUp");
        catchUp.setAccessible(true);
        catchUp.invoke(follower);
      } catch (ReflectiveOperationException exception) {
        throw new IllegalStateException("Cannot call Ratis's FollowerInfoImpl.catchUp", exception);
      }
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
      return rpc;
    }

    @Override
    public RpcType getRpcType() {
      return rpc.getRpcType();
    }
  }
}

package com.bilwater.winnow.simulation.network;

import com.bilwater.winnow.simulation.scheduler.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * TCP between named hosts. As in TCP, a partition breaks no connection: the sender retransmits
 * until the link is back, and only deadlines end a wait.
 */
public final class SimulatedNetwork {
  private final Scheduler scheduler;
  private final Map<String, NetworkHost> hostsByName = new HashMap<>();
  private BiPredicate<String, String> blockedLinks = (_, _) -> false;
  private long minDelayNanos = 50_000;
  private long maxDelayNanos = 500_000;

  public SimulatedNetwork(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Adds a host that is powered on. */
  public NetworkHost addHost(String name) {
    NetworkHost host = new NetworkHost(this, name);
    if (hostsByName.putIfAbsent(name, host) != null) {
      throw new IllegalArgumentException("Host name '" + name + "' is in use; choose another");
    }
    return host;
  }

  /** Sets the range of the one-way delay, which is 0.05 to 0.5 ms at first. */
  public void setDelay(Duration minDelay, Duration maxDelay) {
    minDelayNanos = minDelay.toNanos();
    maxDelayNanos = maxDelay.toNanos();
  }

  /** Separates {@code hostNames} from all other hosts, and ends any earlier partition. */
  public void partitionHosts(Set<String> hostNames) {
    blockLinks((source, target) -> hostNames.contains(source) != hostNames.contains(target));
  }

  /** Drops what a source host sends to a target host if {@code links} accepts their names. */
  public void blockLinks(BiPredicate<String, String> links) {
    blockedLinks = links;
  }

  public void healPartition() {
    blockLinks((_, _) -> false);
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  @Nullable NetworkHost findHost(String name) {
    return hostsByName.get(name);
  }

  /** Returns whether what {@code source} sends now arrives at {@code target}. */
  public boolean isReachable(NetworkHost source, NetworkHost target) {
    return target.isPoweredOn()
        && (source.equals(target) || !blockedLinks.test(source.getName(), target.getName()));
  }

  long drawDelayNanos(RandomGenerator random) {
    return random.nextLong(minDelayNanos, maxDelayNanos + 1);
  }
}

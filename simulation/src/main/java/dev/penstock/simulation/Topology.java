package dev.penstock.simulation;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/** The partitions, delays and losses of the simulated network. */
public final class Topology {
  private record Link(String source, String target) {}

  private static final int SLOW_MESSAGE_PERIOD = 100;
  private static final int SLOW_MESSAGE_FACTOR = 10;

  private final Simulation simulation;
  private final Set<Link> blockedLinks = new HashSet<>();
  private final Set<String> isolatedServers = new HashSet<>();
  private final Map<String, Double> lossRatesByServer = new HashMap<>();
  private final Map<Class<?>, Long> messageCountsByType = new HashMap<>();
  private long minDelayNanos = 100_000;
  private long maxDelayNanos = 1_000_000;
  private long messageCount;
  private int maxMessageBytes;

  Topology(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Sets the range of one-way delays. One message in 100 takes ten times as long. */
  public void setDelay(Duration minDelay, Duration maxDelay) {
    minDelayNanos = minDelay.toNanos();
    maxDelayNanos = maxDelay.toNanos();
  }

  /** Blocks traffic between the two groups, in addition to earlier partitions. */
  public void partition(Collection<String> first, Collection<String> second) {
    partitionOneWay(first, second);
    partitionOneWay(second, first);
  }

  /** Blocks traffic from {@code sources} to {@code targets} only. */
  public void partitionOneWay(Collection<String> sources, Collection<String> targets) {
    for (String source : sources) {
      targets.forEach(target -> blockedLinks.add(new Link(source, target)));
    }
    simulation.onConnectivityChanged();
  }

  /** Blocks all traffic to and from {@code server}. */
  public void isolate(String server) {
    isolatedServers.add(server);
    simulation.onConnectivityChanged();
  }

  /** Loses {@code rate} of the messages to and from {@code server}, which TCP then repeats. */
  public void setLossRate(String server, double rate) {
    if (rate < 0 || rate >= 1) {
      throw new IllegalArgumentException("Expected 0 <= rate < 1, but found rate=" + rate);
    }
    lossRatesByServer.put(server, rate);
  }

  /** Ends every partition. */
  public void heal() {
    blockedLinks.clear();
    isolatedServers.clear();
    simulation.onConnectivityChanged();
  }

  /** Ends the sessions between two servers, like a TCP reset that {@code first} sees first. */
  public void resetSession(String first, String second) {
    SimulatedServer server = simulation.getServer(first);
    if (server.isRunning()) {
      server.getProcess().execute(() -> server.getProcess().network.resetSession(second));
    }
    resetShardSession(first, second);
  }

  /** Like {@link #resetSession}, but only for the session between the servers' shards. */
  public void resetShardSession(String first, String second) {
    for (SimulatedShard shard : simulation.getServer(first).getShards()) {
      shard.execute(() -> shard.network.resetSession(second));
    }
  }

  /** Returns the number of remote messages sent so far. */
  public long getMessageCount() {
    return messageCount;
  }

  /** Returns the number of remote messages of exactly {@code type} sent so far. */
  public long getMessageCount(Class<?> type) {
    return messageCountsByType.getOrDefault(type, 0L);
  }

  /** Returns the size of the largest remote message since the previous call. */
  public int takeMaxMessageBytes() {
    int sizeBytes = maxMessageBytes;
    maxMessageBytes = 0;
    return sizeBytes;
  }

  void countMessage(Object message, byte[] bytes) {
    messageCountsByType.merge(message.getClass(), 1L, Long::sum);
    messageCount++;
    maxMessageBytes = Math.max(maxMessageBytes, bytes.length);
    simulation.recordTrace(Arrays.hashCode(bytes));
  }

  boolean isReachable(String source, String target) {
    return (blockedLinks.isEmpty() && isolatedServers.isEmpty())
        || source.equals(target)
        || !(isolatedServers.contains(source)
            || isolatedServers.contains(target)
            || blockedLinks.contains(new Link(source, target)));
  }

  boolean isConnected(String first, String second) {
    return isReachable(first, second) && isReachable(second, first);
  }

  /** Returns how often one message between two servers is lost before it arrives. */
  int drawLossCount(String source, String target) {
    double rate =
        Math.max(
            lossRatesByServer.getOrDefault(source, 0.0),
            lossRatesByServer.getOrDefault(target, 0.0));
    int lossCount = 0;
    while (rate > 0 && simulation.getRandom().nextDouble() < rate) {
      lossCount++;
    }
    return lossCount;
  }

  long drawDelayNanos() {
    RandomGenerator random = simulation.getRandom();
    long delayNanos = random.nextLong(minDelayNanos, maxDelayNanos + 1);
    return random.nextInt(SLOW_MESSAGE_PERIOD) == 0 ? SLOW_MESSAGE_FACTOR * delayNanos : delayNanos;
  }
}

package dev.penstock.server;

import dev.penstock.control.agent.ShardRouter;
import dev.penstock.core.connector.Connectors;
import dev.penstock.engine.DataPlane;
import dev.penstock.engine.api.EngineLimits;
import dev.penstock.engine.api.Inspector;
import dev.penstock.log.LogConfig;
import dev.penstock.log.LogService;
import dev.penstock.log.ReplicaManager;
import dev.penstock.operator.step.JunctionCompiler;
import dev.penstock.runtime.Disk;
import dev.penstock.runtime.system.CycleClock;
import dev.penstock.runtime.system.NettyEventLoop;
import dev.penstock.server.backup.BackupPeers;
import dev.penstock.server.backup.BackupRuntime;
import dev.penstock.server.state.FileStateDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The data planes of a server's shards, and what observes them together. */
final class DataShards {
  private final ServerLoops loops;
  private final ShardRouter router;
  private final Connectors connectors;
  private final JunctionCompiler compiler;
  private final List<DataPlane> planes = new CopyOnWriteArrayList<>();
  private final List<ReplicaManager> logServices = new CopyOnWriteArrayList<>();

  DataShards(
      ServerLoops loops, ShardRouter router, Connectors connectors, JunctionCompiler compiler) {
    this.loops = loops;
    this.router = router;
    this.connectors = connectors;
    this.compiler = compiler;
  }

  /** Recovers the logs of every shard. Blocks. */
  void createPlanes(Disk disk, FileStateDisk stateDisk, LogConfig serverConfig, long incarnation)
      throws IOException {
    LogConfig config =
        serverConfig.withCacheBytes(serverConfig.storage().cacheBytes() / loops.shards.size());
    for (ServerLoops.ShardLoop shard : loops.shards) {
      Function<LogService.Listener, LogService> logFactory =
          listener -> {
            logServices.add(
                new ReplicaManager(
                    shard.loop(), shard.network(), disk, incarnation, config, listener));
            logServices.getLast().chargeExternalFiles(stateDisk::getSizeBytes);
            return logServices.getLast();
          };
      planes.add(
          shard
              .loop()
              .call(() ->
                  new DataPlane(
                      shard.loop(),
                      shard.network(),
                      logFactory,
                      connectors,
                      compiler,
                      router.createReporter(planes.size()),
                      EngineLimits.DEFAULT,
                      stateDisk)));
      router.addShard(new ShardRouter.Target(shard.loop(), planes.getLast()));
    }
  }

  /** Lets every shard answer the steps of a backup, and returns the first shard's peers. */
  BackupPeers createBackupPeers() throws IOException {
    List<BackupPeers> peers = new ArrayList<>();
    for (ServerLoops.ShardLoop shard : loops.shards) {
      ReplicaManager logs = logServices.isEmpty() ? null : logServices.get(peers.size());
      peers.add(
          shard
              .loop()
              .call(() ->
                  new BackupPeers(shard.loop(), shard.network(), logs, BackupRuntime.SYSTEM)));
    }
    return peers.getFirst();
  }

  /** Returns the data planes by shard index; none without the data role. */
  List<DataPlane> getPlanes() {
    return planes;
  }

  /** Tests {@code predicate} on each shard's loop, and returns whether it holds on any. */
  CompletableFuture<Boolean> testAnyPlane(Predicate<DataPlane> predicate) {
    return IntStream.range(0, planes.size())
        .mapToObj(index ->
            CompletableFuture.supplyAsync(
                () -> predicate.test(planes.get(index)), loops.shards.get(index).loop()))
        .reduce(
            CompletableFuture.completedFuture(false),
            (first, second) -> first.thenCombine(second, Boolean::logicalOr));
  }

  /** Returns how long the oldest unfinished write has taken, or 0. Thread-safe. */
  long getWriteAgeNanos() {
    return logServices.stream().mapToLong(ReplicaManager::getWriteAgeNanos).max().orElse(0);
  }

  /** Returns whether a shard is out of disk space. Thread-safe. */
  boolean pollDiskFull() {
    return logServices.stream().anyMatch(ReplicaManager::pollDiskFull);
  }

  /** Returns the load of the busiest shard. Thread-safe. */
  Inspector.ShardLoad getLoad(Map<String, Integer> waitingRequestCounts) {
    List<CycleClock.Statistics> statistics =
        loops.listShardLoops().stream().map(NettyEventLoop::getStatistics).toList();
    return new Inspector.ShardLoad(
        statistics.stream().mapToDouble(CycleClock.Statistics::utilization).max().orElse(0),
        statistics.stream().mapToLong(CycleClock.Statistics::longestCycleNanos).max().orElse(0),
        waitingRequestCounts);
  }
}

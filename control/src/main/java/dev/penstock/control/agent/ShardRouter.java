package dev.penstock.control.agent;

import com.google.common.collect.Maps;
import dev.penstock.control.api.ServerInfo;
import dev.penstock.core.ShardSlots;
import dev.penstock.graph.FlowNode;
import dev.penstock.log.LogStatus;
import dev.penstock.runtime.ShardAddresses;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceConsumer;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a server's slice among its shards, and merges their reports. The control plane knows only
 * servers, and a shard only {@link ShardAddresses}. Used only on the agent's loop.
 */
public final class ShardRouter implements SliceConsumer {
  /** A shard's data plane, and the loop that runs it. */
  public record Target(Executor loop, SliceConsumer consumer) {}

  private final Function<String, @Nullable ServerInfo> directory;
  private final Executor agentLoop;
  private final Consumer<Report> reports;
  private final List<Target> shards = new ArrayList<>();

  /** For each preparation, the errors of each shard that has answered. */
  private final Map<Long, Map<Integer, List<String>>> answersById = new HashMap<>();

  private final Map<Long, SliceItem.PendingChange> changes = new TreeMap<>();
  private final Map<Long, Set<Integer>> shardsByRevision = new HashMap<>();
  private final NavigableSet<Long> primaryLogIds = new TreeSet<>();
  private final String localName;

  /** {@code directory} must be as recent as the slice that is being applied, and no more. */
  public ShardRouter(
      String localName,
      Function<String, @Nullable ServerInfo> directory,
      Executor agentLoop,
      Consumer<Report> reports) {
    this.localName = localName;
    this.directory = directory;
    this.agentLoop = agentLoop;
    this.reports = reports;
  }

  /** Adds the next shard, before the agent starts. */
  public void addShard(Target shard) {
    shards.add(shard);
  }

  /** Returns the receiver of one shard's reports. Both it and this method are thread-safe. */
  public Consumer<Report> createReporter(int shardIndex) {
    return report -> agentLoop.execute(() -> mergeReport(shardIndex, report));
  }

  @Override
  public void applySlice(List<SliceItem> upserts, List<SliceItem> removals) {
    removals.forEach(this::forgetItem);
    List<SliceItem> items = upserts.stream().map(this::translateItem).toList();
    Map<Long, Set<Integer>> formerShards = new HashMap<>(shardsByRevision);
    if (upserts.stream()
        .anyMatch(
            item -> item instanceof SliceItem.Log || item instanceof SliceItem.PendingChange)) {
      changes.forEach((revision, change) -> shardsByRevision.put(revision, selectShards(change)));
    }
    for (int index = 0; index < shards.size(); index++) {
      List<SliceItem> ownUpserts = new ArrayList<>();
      for (SliceItem item : items) {
        if (item instanceof SliceItem.Preparation preparation) {
          addPart(preparation, index, ownUpserts);
        } else if (!(item instanceof SliceItem.PendingChange) && isForShard(item, index)) {
          ownUpserts.add(item);
        }
      }
      for (SliceItem.PendingChange change : changes.values()) {
        if (shardsByRevision.getOrDefault(change.revision(), Set.of()).contains(index)
            && !formerShards.getOrDefault(change.revision(), Set.of()).contains(index)) {
          ownUpserts.add(change);
        }
      }
      int shardIndex = index;
      List<SliceItem> ownRemovals =
          removals.stream().filter(item -> isForShard(item, shardIndex)).toList();
      Target shard = shards.get(index);
      shard.loop.execute(() -> shard.consumer.applySlice(ownUpserts, ownRemovals));
    }
  }

  @Override
  public void setFeatureLevel(int level) {
    shards.forEach(shard -> shard.loop.execute(() -> shard.consumer.setFeatureLevel(level)));
  }

  /** The reports follow, since the agent never waits for a shard. */
  @Override
  public List<Report> collectReports() {
    for (int index = 0; index < shards.size(); index++) {
      Target shard = shards.get(index);
      Consumer<Report> reporter = createReporter(index);
      shard.loop.execute(() -> shard.consumer.collectReports().forEach(reporter));
    }
    return List.of();
  }

  /** An item that is neither a log nor a task starts no work, so every shard gets it. */
  private boolean isForShard(SliceItem item, int index) {
    return switch (item) {
      case SliceItem.Log log -> selectShard(log.assignment().logId()) == index;
      case SliceItem.Task task -> selectShard(task.taskId()) == index;
      default -> true;
    };
  }

  private int selectShard(long id) {
    return ShardSlots.selectShard(id, shards.size());
  }

  /** Returns the shards that have the primary of a partition in the change's scope. */
  private Set<Integer> selectShards(SliceItem.PendingChange change) {
    if (shards.size() == 1) {
      return Set.of(0);
    }
    return change.barriers().stream()
        .map(Barrier::ingestorKey)
        .flatMap(key -> primaryLogIds.subSet(key, key + FlowNode.MAX_PARTITION_COUNT).stream())
        .map(this::selectShard)
        .collect(Collectors.toSet());
  }

  private void forgetItem(SliceItem item) {
    switch (item) {
      case SliceItem.Log log -> primaryLogIds.remove(log.assignment().logId());
      case SliceItem.Preparation preparation -> answersById.remove(preparation.preparationId());
      case SliceItem.PendingChange change -> {
        changes.remove(change.revision());
        shardsByRevision.remove(change.revision());
      }
      default -> {}
    }
  }

  /** Records {@code item}, and returns it with shards in place of servers. */
  private SliceItem translateItem(SliceItem item) {
    switch (item) {
      case SliceItem.Log log -> {
        forgetItem(log);
        if (log.assignment().primary().equals(localName)) {
          primaryLogIds.add(log.assignment().logId());
        }
        return log.withAssignment(
            log.assignment().mapServers(server -> getAddress(server, log.assignment().logId())));
      }
      case SliceItem.Location location -> {
        return translateLocation(location);
      }
      case SliceItem.PendingChange change -> {
        forgetItem(change);
        changes.put(
            change.revision(),
            change.withParticipants(
                change.participants().stream().map(this::translateLocation).toList()));
      }
      case SliceItem.Preparation preparation ->
          answersById.put(preparation.preparationId(), new TreeMap<>());
      default -> {}
    }
    return item;
  }

  private SliceItem.Location translateLocation(SliceItem.Location location) {
    return new SliceItem.Location(
        location.logId(), location.generation(), getAddress(location.primary(), location.logId()));
  }

  private String getAddress(String server, long id) {
    ServerInfo info = directory.apply(server);
    return info == null ? server : info.getShardAddress(id);
  }

  /** Every shard compiles, since any may get an instance. The first checks the connectors. */
  private void addPart(SliceItem.Preparation whole, int index, List<SliceItem> items) {
    List<SliceItem.EmitterMove> moves =
        whole.moves().stream()
            .filter(move -> selectShard(move.taskId()) == index)
            .map(move ->
                new SliceItem.EmitterMove(
                    move.taskId(),
                    move.generation(),
                    getAddress(move.target(), move.taskId()),
                    move.nodeId(),
                    move.sinkJsons()))
            .toList();
    items.add(
        new SliceItem.Preparation(
            whole.preparationId(),
            whole.signatures(),
            whole.partitionIds().stream().filter(id -> selectShard(id) == index).toList(),
            index == 0 ? whole.emitterJsonBySignature() : Map.of(),
            index == 0 ? whole.ingestorJsonByNodeId() : Map.of(),
            whole.peers().stream().flatMap(this::streamAddresses).toList(),
            moves,
            new TreeMap<>(
                Maps.filterKeys(whole.idleNanosByPartitionId(), id -> selectShard(id) == index)),
            whole.minBarrierRevision()));
  }

  private Stream<String> streamAddresses(String server) {
    ServerInfo info = directory.apply(server);
    return info == null ? Stream.of(server) : info.listShardAddresses().stream();
  }

  private void mergeReport(int shardIndex, Report report) {
    switch (report) {
      case Report.Prepared(long id, List<String> errors) -> {
        Map<Integer, List<String>> answers = answersById.get(id);
        if (answers != null) {
          answers.put(shardIndex, errors);
          if (answers.size() == shards.size()) {
            reports.accept(
                new Report.Prepared(
                    id, answers.values().stream().flatMap(List::stream).distinct().toList()));
          }
        }
      }
      case Report.LogChanged(LogStatus status) ->
          reports.accept(new Report.LogChanged(status.mapServers(ShardAddresses::getServer)));
      default -> reports.accept(report);
    }
  }
}

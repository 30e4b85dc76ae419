package dev.penstock.engine;

import dev.penstock.core.ShardSlots;
import dev.penstock.engine.api.Claim;
import dev.penstock.engine.api.Inspector;
import dev.penstock.runtime.ShardAddresses;
import dev.penstock.slice.SliceItem;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends each inspection to the shard of its log or task, and merges the statuses of all shards. */
public final class ShardInspector implements Inspector {
  private final Inspector client;
  private final ToIntFunction<String> shardCounts;

  /** {@code client} takes the addresses of shards, and {@code shardCounts} the name of a server. */
  public ShardInspector(Inspector client, ToIntFunction<String> shardCounts) {
    this.client = client;
    this.shardCounts = shardCounts;
  }

  @Override
  public CompletableFuture<ServerStatus> getStatus(String server, @Nullable String nodeId) {
    return collectStatuses(server, address -> client.getStatus(address, nodeId));
  }

  @Override
  public CompletableFuture<ServerStatus> getStatus(
      String server, @Nullable String nodeId, List<Long> splitRevisions) {
    return collectStatuses(server, address -> client.getStatus(address, nodeId, splitRevisions));
  }

  @Override
  public CompletableFuture<Void> fenceCursors(String server, long logId, List<Claim> claims) {
    return client.fenceCursors(getAddress(server, logId), logId, claims);
  }

  @Override
  public CompletableFuture<DeadLetterPage> readDeadLetters(
      String server, String nodeId, long offset) {
    return client.readDeadLetters(
        getAddress(server, SliceItem.getDeadLetterLogId(nodeId)), nodeId, offset);
  }

  @Override
  public CompletableFuture<Void> purgeDeadLetters(String server, String nodeId, long endOffset) {
    return client.purgeDeadLetters(
        getAddress(server, SliceItem.getDeadLetterLogId(nodeId)), nodeId, endOffset);
  }

  @Override
  public CompletableFuture<EntryPage> readEntries(
      String server, long logId, long offset, int maxBytes) {
    return client.readEntries(getAddress(server, logId), logId, offset, maxBytes);
  }

  @Override
  public CompletableFuture<EntryPage> readReplica(
      String server, long logId, long offset, int maxBytes) {
    return client.readReplica(getAddress(server, logId), logId, offset, maxBytes);
  }

  @Override
  public CompletableFuture<DeliveryResult> deliverRecords(String server, DeliveryRequest request) {
    return client.deliverRecords(getAddress(server, request.taskId()), request);
  }

  @Override
  public CompletableFuture<Void> addState(String server, long logId, long revision, byte[] delta) {
    return client.addState(getAddress(server, logId), logId, revision, delta);
  }

  private String getAddress(String server, long id) {
    return ShardAddresses.formatAddress(
        server, ShardSlots.selectShard(id, shardCounts.applyAsInt(server)));
  }

  private CompletableFuture<ServerStatus> collectStatuses(
      String server, Function<String, CompletableFuture<ServerStatus>> request) {
    return IntStream.range(0, shardCounts.applyAsInt(server))
        .mapToObj(index -> request.apply(ShardAddresses.formatAddress(server, index)))
        .reduce((first, second) -> first.thenCombine(second, ShardInspector::mergeStatuses))
        .orElseThrow();
  }

  /** The first shard reports the load and the rejections of the whole server. */
  private static ServerStatus mergeStatuses(ServerStatus first, ServerStatus second) {
    Map<String, PipelineUsage> usages = new LinkedHashMap<>();
    concatLists(first.pipelines(), second.pipelines())
        .forEach(usage -> usages.merge(usage.pipeline(), usage, ShardInspector::addUsages));
    return new ServerStatus(
        concatLists(first.tasks(), second.tasks()),
        concatLists(first.logs(), second.logs()),
        List.copyOf(usages.values()),
        first.shard(),
        first.rejections(),
        concatLists(first.retentions(), second.retentions()),
        concatLists(first.removedTasks(), second.removedTasks()));
  }

  /** The shards share their lookup tables. */
  private static PipelineUsage addUsages(PipelineUsage first, PipelineUsage second) {
    return new PipelineUsage(
        first.pipeline(),
        first.shardNanos() + second.shardNanos(),
        first.workerNanos() + second.workerNanos(),
        first.throttledNanos() + second.throttledNanos(),
        first.stateBytes() + second.stateBytes(),
        Math.max(first.tableBytes(), second.tableBytes()));
  }

  private static <T> List<T> concatLists(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}

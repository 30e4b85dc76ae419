package dev.penstock.server.inspection;

import dev.penstock.control.api.NodeFlows;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.engine.api.Inspector;
import dev.penstock.operator.state.StateStore.TableUsage;
import dev.penstock.slice.SliceItem;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tasks and logs that a set of servers reported at one time. Immutable once collected. */
public final class ClusterSample {
  private static final long TIMEOUT_MILLIS = 1000;

  private final Map<String, Answer> answers = new HashMap<>();
  private final Set<String> unreachableServers = new TreeSet<>();

  /** One server's answer. A superseded primary may still answer, so answers are kept apart. */
  private record Answer(
      long receivedNanos,
      Inspector.ServerStatus status,
      Map<Long, Inspector.TaskStatus> tasks,
      Map<Long, Inspector.LogUsage> logs) {
    static Answer of(long receivedNanos, Inspector.ServerStatus status) {
      Answer answer = new Answer(receivedNanos, status, new HashMap<>(), new HashMap<>());
      status.tasks().forEach(task -> answer.tasks.put(task.taskId(), task));
      status.logs().forEach(log -> answer.logs.put(log.logId(), log));
      return answer;
    }
  }

  /** Asks the primaries of {@code nodes} and of their input and dead-letter logs, all at once. */
  public ClusterSample(Inspector inspector, List<NodePlacement> nodes) {
    this(inspector, nodes, List.of());
  }

  public ClusterSample(
      Inspector inspector, List<NodePlacement> nodes, List<NodeFlows.Segment> segments) {
    this(
        inspector,
        nodes.stream()
            .flatMap(node ->
                Stream.concat(
                    node.instances().stream().map(NodePlacement.Instance::primary),
                    Stream.concat(
                            node.inputLogs().stream(), Stream.ofNullable(node.deadLetterLog()))
                        .map(SliceItem.Location::primary))),
        segments);
  }

  /**
   * Asks each of {@code serverNames}, all at once. The many cursors of a long backlog are merged,
   * but not across the bounds of {@code segments}.
   */
  public ClusterSample(
      Inspector inspector, Stream<String> serverNames, List<NodeFlows.Segment> segments) {
    List<Long> splitRevisions =
        segments.stream()
            .flatMap(segment -> Stream.of(segment.openRevision(), segment.closeRevision()))
            .distinct()
            .toList();
    Set<String> servers = new TreeSet<>(serverNames.toList());
    servers.remove("");
    Map<String, CompletableFuture<Inspector.ServerStatus>> requests = new TreeMap<>();
    Map<String, CompletableFuture<Long>> times = new TreeMap<>();
    for (String server : servers) {
      CompletableFuture<Inspector.ServerStatus> request =
          inspector
              .getStatus(server, null, splitRevisions)
              .copy()
              .orTimeout(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      requests.put(server, request);
      times.put(server, request.handle((_, _) -> System.nanoTime()));
    }
    times.forEach((server, time) -> {
      long receivedNanos = time.join();
      CompletableFuture<Inspector.ServerStatus> request =
          Objects.requireNonNull(requests.get(server));
      if (request.isCompletedExceptionally()) {
        unreachableServers.add(server);
      } else {
        answers.put(server, Answer.of(receivedNanos, request.join()));
      }
    });
  }

  /** Returns the answers by server name. */
  Map<String, Inspector.ServerStatus> getStatuses() {
    Map<String, Inspector.ServerStatus> statuses = new TreeMap<>();
    answers.forEach((server, answer) -> statuses.put(server, answer.status()));
    return statuses;
  }

  public Set<String> getUnreachableServers() {
    return unreachableServers;
  }

  public Inspector.@Nullable TaskStatus findTask(String server, long taskId) {
    Answer answer = answers.get(server);
    return answer == null ? null : answer.tasks().get(taskId);
  }

  /** Returns the tasks of {@code node} whose primaries have answered. */
  List<Inspector.TaskStatus> listTasks(NodePlacement node) {
    return IntStream.range(0, node.instances().size())
        .mapToObj(index -> findTask(node.instances().get(index).primary(), node.nodeKey() + index))
        .flatMap(Stream::ofNullable)
        .toList();
  }

  /** Returns the tasks of a junction that have had an input since the last output of any. */
  List<Inspector.TaskStatus> listTasksSinceOutput(NodePlacement node) {
    List<Inspector.TaskStatus> tasks = listTasks(node);
    long outputAgeNanos =
        tasks.stream()
            .flatMap(task -> Stream.ofNullable(task.baseline()))
            .mapToLong(Inspector.Baseline::outputAgeNanos)
            .min()
            .orElse(Long.MAX_VALUE);
    return tasks.stream()
        .filter(
            task -> task.baseline() == null || task.baseline().inputAgeNanos() <= outputAgeNanos)
        .toList();
  }

  public Inspector.@Nullable LogUsage findLog(String server, long logId) {
    Answer answer = answers.get(server);
    return answer == null ? null : answer.logs().get(logId);
  }

  /** Returns the time between the answers of {@code server} in {@code earlier} and in this. */
  public double getSecondsSince(ClusterSample earlier, String server) {
    return (Objects.requireNonNull(answers.get(server)).receivedNanos()
            - Objects.requireNonNull(earlier.answers.get(server)).receivedNanos())
        / 1e9;
  }

  /** Returns the totals of a junction's tables over its logs, or null if one has not answered. */
  public @Nullable List<TableUsage> sumTables(NodePlacement node) {
    Map<String, TableUsage> totals = new TreeMap<>();
    for (int index = 0; index < node.instances().size(); index++) {
      Inspector.LogUsage log =
          findLog(node.instances().get(index).primary(), node.nodeKey() + index);
      if (log == null) {
        return null;
      }
      log.tables().forEach(table -> totals.merge(table.tableName(), table, TableUsage::plus));
    }
    return List.copyOf(totals.values());
  }
}

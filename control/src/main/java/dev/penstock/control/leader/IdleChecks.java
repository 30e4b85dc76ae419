package dev.penstock.control.leader;

import dev.penstock.control.state.Assignment;
import dev.penstock.graph.SortInterruptions.Conflict;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceItem;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Asks ingestors whether they have been idle for so long that no sort holds their records. A {@link
 * Conflict} does not apply then.
 */
final class IdleChecks {
  /**
   * One check. Its partitions append no record before their barrier or {@link #release}. From the
   * commit on, {@link SliceItem.Log#deferralRevision} tells every primary the same.
   */
  final class Check {
    private final Conflict conflict;
    private final long minBarrierRevision;
    private final Consumer<Boolean> onResult;
    private final Map<String, SliceItem.Preparation> itemsByServer = new TreeMap<>();
    private final Set<Long> awaitedIds = new HashSet<>();
    private Map<Long, Long> generationsByPartitionId = Map.of();
    private Map<Long, Long> confirmedGenerations = Map.of();

    private Check(Conflict conflict, long minBarrierRevision, Consumer<Boolean> onResult) {
      this.conflict = conflict;
      this.minBarrierRevision = minBarrierRevision;
      this.onResult = onResult;
    }

    boolean hasPassed() {
      return awaitedIds.isEmpty();
    }

    /** Returns the partitions' generations at the time when the check last passed. */
    Map<Long, Long> getConfirmedGenerations() {
      return confirmedGenerations;
    }

    void release() {
      checks.remove(this);
      List.copyOf(itemsByServer.keySet()).forEach(this::withdrawRequest);
    }

    private void updateRequests() {
      Map<String, Map<Long, Long>> durationsByServer = new TreeMap<>();
      Map<Long, Long> previous = generationsByPartitionId;
      generationsByPartitionId = new TreeMap<>();
      conflict
          .idleNanosByIngestorKey()
          .forEach((key, idleNanos) -> {
            for (Assignment partition : context.state.getInstances(key)) {
              durationsByServer
                  .computeIfAbsent(partition.primary(), _ -> new TreeMap<>())
                  .put(partition.id(), idleNanos);
              generationsByPartitionId.put(partition.id(), partition.generation());
            }
          });
      new TreeMap<>(itemsByServer)
          .forEach((server, item) -> {
            if (!item.idleNanosByPartitionId().equals(durationsByServer.get(server))
                || item.idleNanosByPartitionId().keySet().stream()
                    .anyMatch(id ->
                        !Objects.equals(previous.get(id), generationsByPartitionId.get(id)))) {
              withdrawRequest(server);
            }
          });
      durationsByServer.keySet().removeAll(itemsByServer.keySet());
      durationsByServer.forEach(this::sendRequest);
    }

    private void sendRequest(String server, Map<Long, Long> idleNanosByPartitionId) {
      SliceItem.Preparation item =
          SliceItem.Preparation.createIdleCheck(
              context.generateId(), idleNanosByPartitionId, minBarrierRevision);
      itemsByServer.put(server, item);
      awaitedIds.add(item.preparationId());
      checksById.put(item.preparationId(), this);
      slices.setPreparation(
          item.preparationId(), new SliceRenderer.Overlay(server, item, List.of()));
    }

    private void withdrawRequest(String server) {
      SliceItem.Preparation item = itemsByServer.remove(server);
      if (item != null) {
        awaitedIds.remove(item.preparationId());
        checksById.remove(item.preparationId());
        slices.setPreparation(item.preparationId(), null);
      }
    }
  }

  private final LeaderContext context;
  private final SlicePublisher slices;
  private final Set<Check> checks = new LinkedHashSet<>();
  private final Map<Long, Check> checksById = new HashMap<>();

  IdleChecks(LeaderContext context, SlicePublisher slices) {
    this.context = context;
    this.slices = slices;
  }

  /**
   * Starts a check. {@code onResult} gets whether all are idle, and again after a failover.
   *
   * @param minBarrierRevision the lowest revision that the change can get; 0 delays no record
   */
  Check startCheck(Conflict conflict, long minBarrierRevision, Consumer<Boolean> onResult) {
    Check check = new Check(conflict, minBarrierRevision, onResult);
    checks.add(check);
    check.updateRequests();
    return check;
  }

  /** Sends each unreleased check to the current primaries. */
  void updateRequests() {
    checks.forEach(Check::updateRequests);
  }

  void handlePrepared(Report.Prepared report) {
    Check check = checksById.remove(report.preparationId());
    if (check == null) {
      return;
    }
    if (!report.errors().isEmpty()) {
      check.onResult.accept(false);
    } else if (check.awaitedIds.remove(report.preparationId()) && check.hasPassed()) {
      check.confirmedGenerations = check.generationsByPartitionId;
      check.onResult.accept(true);
    }
  }
}

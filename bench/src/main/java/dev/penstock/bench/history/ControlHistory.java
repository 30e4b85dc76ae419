package dev.penstock.bench.history;

import dev.penstock.bench.reference.AffectedFlows;
import dev.penstock.bench.reference.Operation;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What the operator of a run did and observed.
 *
 * @param measureNanos the end of the warm-up; earlier records count for safety only
 * @param endNanos the end of the scheduled load
 * @param oneMachine whether all servers share a machine, which relaxes P9, P11 and P12
 * @param finalGraph the definitions by node id that the cluster reported at the end, if it did
 */
public record ControlHistory(
    String workload,
    long slotNanos,
    long startNanos,
    long measureNanos,
    long endNanos,
    boolean oneMachine,
    int sourceCount,
    int sinkCount,
    List<Change> changes,
    List<Fault> faults,
    @Nullable Map<String, JsonNode> finalGraph,
    @Nullable Usage usage,
    List<ResourceSample> resources,
    List<Episode> episodes,
    List<Overload> overloads) {
  public ControlHistory {
    resources = Objects.requireNonNullElse(resources, List.of());
    episodes = Objects.requireNonNullElse(episodes, List.of());
    overloads = Objects.requireNonNullElse(overloads, List.of());
  }

  /** Returns the latency that P9, P11 and P12 allow a change or a pipeline to add. */
  public double getMaxDelayMillis() {
    return oneMachine ? 250 : 100;
  }

  /** The last known state of a change. */
  public enum Outcome {
    ACTIVE,
    /** Committed, but never seen to be active. */
    COMMITTED,
    REFUSED,
    UNKNOWN
  }

  /**
   * One change request.
   *
   * @param valid false if the operator expects a refusal
   * @param revisions the revision in every response to this id; empty unless it was committed
   * @param finishNanos when the outcome was first seen
   * @param plannedScope the scope of the dry run, or null if there was none
   */
  public record Change(
      String id,
      String kind,
      List<Operation> operations,
      boolean valid,
      Outcome outcome,
      List<Long> revisions,
      long submitNanos,
      long finishNanos,
      @Nullable List<AffectedFlows.Flow> plannedScope,
      List<AffectedFlows.Flow> scope,
      String detail) {}

  /**
   * A period in which more was offered than the cluster can accept.
   *
   * @param pipeline the overloaded pipeline, or null for all
   * @param downServers the servers that were declared down during it or in the following 10 s
   */
  public record Overload(
      @Nullable String pipeline,
      long startNanos,
      long endNanos,
      long offeredCount,
      List<String> downServers) {
    /** How long an overload's effects are attributed to it after its end. */
    public static final long TAIL_NANOS = 10_000_000_000L;
  }

  /** A period in which a server was faulted or still recovering. */
  public record Fault(String kind, String server, long startNanos, long endNanos) {
    /** The kind of a period in which the cluster reported a server as down, with no fault scheduled. */
    public static final String UNPLANNED = "unplanned fault";

    /** Like {@link #UNPLANNED}, for a server that was slow or recovering. It excuses no delay. */
public static final String DEGRADED = "degradation";

public boolean wasObserved() { return kind.equals(UNPLANNED) || kind.equals(DEGRADED);
    }

    public boolean overlaps(long fromNanos, long toNanos) {
      return startNanos <= toNanos && fromNanos <= endNanos;
    }
  }

  /**
   * The resources that the server processes used after the warm-up.
   *
   * @param readingCount the readings scheduled in that period
   * @param maxResidentBytes the largest RSS of one server
   */
  public record Usage(long readingCount, double cpuSeconds, long maxResidentBytes) {}

  /**
   * One measurement after a full garbage collection. {@code server} is empty for the whole cluster.
   */
  public record ResourceSample(long timeNanos, String server, Resource resource, double value) {}
}

package dev.penstock.control.api;

import dev.penstock.graph.NodeProblem;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The flows in the scope of an uncommitted change, with everything upstream of them.
 *
 * @param revision the revision that the change was planned against
 * @param problems why the change is invalid; then there are no flows
 * @param ingestors the first {@link #MAX_INGESTOR_COUNT} of the {@code ingestorCount} in scope.
 *     Beyond that limit, new ingestors do not count, because they have no records
 * @param flowCountsByEmitter for each emitter in scope that the change leaves in the graph, the
 *     number of ingestors that will reach it, in scope or not
 */
public record CandidateFlows(
    long revision,
    List<NodeProblem> problems,
    int ingestorCount,
    List<Ingestor> ingestors,
    Map<String, Integer> flowCountsByEmitter) {
  public static final int MAX_INGESTOR_COUNT = 128;

  /**
   * One ingestor's flows. A side is null if its graph lacks the ingestor. {@code after} has no
   * logs.
   */
  public record Ingestor(String nodeId, @Nullable FlowGraph before, @Nullable FlowGraph after) {}
}

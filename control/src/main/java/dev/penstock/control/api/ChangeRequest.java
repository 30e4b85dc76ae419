package dev.penstock.control.api;

import dev.penstock.graph.Operation;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A request to edit the graph.
 *
 * @param id the idempotency key
 * @param author the name of the caller's token
 * @param baseRevision if set, the change is refused unless this revision is current
 * @param dependsOn pipelines and node ids; if there are any, a change after {@code baseRevision}
 *     conflicts only if it edited one of them
 * @param planHash if set, the change is refused unless its plan still has this hash
 * @param scopes the pipelines to which the author is limited; empty for no limit
 * @param requiresOrder whether to refuse, from feature level 2, a change after which emitters of
 *     one sink cannot keep the order of a key
 * @param orderConflicts by node id, why new records would overtake that emitter's backlog unless
 *     the change redirects it
 */
public record ChangeRequest(
    String id,
    String author,
    String message,
    @Nullable Long baseRevision,
    List<String> dependsOn,
    @Nullable String planHash,
    boolean dryRun,
    List<Operation> operations,
    List<String> scopes,
    boolean requiresOrder,
    Map<String, String> orderConflicts) {
  /** Creates a request of an author without scopes. */
  public ChangeRequest(
      String id,
      String author,
      String message,
      @Nullable Long baseRevision,
      List<String> dependsOn,
      @Nullable String planHash,
      boolean dryRun,
      List<Operation> operations) {
    this(
        id,
        author,
        message,
        baseRevision,
        dependsOn,
        planHash,
        dryRun,
        operations,
        List.of(),
        false,
        Map.of());
  }

  /** Creates a request that depends on the whole graph if it has a base revision. */
  public ChangeRequest(
      String id,
      String author,
      String message,
      @Nullable Long baseRevision,
      @Nullable String planHash,
      boolean dryRun,
      List<Operation> operations) {
    this(id, author, message, baseRevision, List.of(), planHash, dryRun, operations);
  }

  public ChangeRequest withOrderConflicts(Map<String, String> conflicts) {
    return new ChangeRequest(
        id,
        author,
        message,
        baseRevision,
        dependsOn,
        planHash,
        dryRun,
        operations,
        scopes,
        requiresOrder,
        conflicts);
  }
}

package dev.penstock.control.api;

import dev.penstock.graph.Operation;
import java.util.List;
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
 * @param requiresOrder whether to refuse a change after which emitters of one sink cannot keep the
 *     order of a key
 * @param keepsBacklog whether it states that backlogs stay with the sinks that emitters leave
 * @param requiresKeyState whether to refuse a change that can move keys away from their state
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
    boolean keepsBacklog,
    boolean requiresKeyState,
    @Nullable Guard guard) {
  /** Creates a request without a guard, which may move keys. */
  public ChangeRequest(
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
      boolean keepsBacklog) {
    this(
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
        keepsBacklog,
        false,
        null);
  }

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
        false);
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
}

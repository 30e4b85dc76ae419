package dev.penstock.control.leader;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ControlException;
import dev.penstock.control.api.Guard;
import dev.penstock.control.state.ChangeRecord;
import dev.penstock.control.state.ControlState;
import dev.penstock.graph.FlowChange;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeIds;
import dev.penstock.graph.Operation;
import dev.penstock.graph.PlanResult;
import dev.penstock.graph.PlanSummary;
import dev.penstock.graph.SecretBinding;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks a plan against the pipelines to which its author is limited, on any thread. */
final class ScopeCheck {
  private final ChangeRequest request;
  private final List<ChangeRecord> changes;

  /** A guard has the rights of the guarded change's author. */
  private final String author;

  ScopeCheck(ChangeRequest request, ControlState state) {
    this.request = request;
    ChangeView revertedChange = GuardReverts.findRevertedChange(state.getHistory(), request);
    author = revertedChange == null ? request.author() : revertedChange.author();
    changes = request.scopes().isEmpty() ? List.of() : state.getHistory().copyCommittedAfter(0);
  }

  /** Returns why the author may not commit {@code plan} on {@code graph}, or null. */
  ChangeView.@Nullable Refusal findRefusal(Graph graph, PlanResult.Plan plan) {
    if (request.scopes().isEmpty()) {
      return null;
    }
    return findEditOutsideScope(plan.summary())
        .or(() -> findWindowsOutsideScope(plan))
        .or(() -> findNewBinding(graph, plan.summary()))
        .map(cause ->
            new ChangeView.Refusal(
                ControlException.Code.FORBIDDEN,
                "Token '%s' is limited to %s, but %s".formatted(author, request.scopes(), cause),
                List.of()))
        .orElse(null);
  }

  private Optional<String> findEditOutsideScope(PlanSummary plan) {
    return plan.diff().stream()
        .filter(diff -> !isInScope(diff.node()))
        .findFirst()
        .map(diff ->
            "the change " + (diff.resetState() ? "discards state of " : "edits ") + diff.node());
  }

  private Optional<String> findWindowsOutsideScope(PlanResult.Plan plan) {
    Set<Long> downstreamKeys =
        plan.flowChanges().stream().map(FlowChange::nodeKey).collect(Collectors.toSet());
    return plan.summary().windows().stream()
        .filter(windows -> !isInScope(windows.node()))
        .flatMap(windows ->
            Stream.ofNullable(
                findForbiddenEffect(windows, downstreamKeys.contains(windows.nodeKey()))))
        .findFirst();
  }

  /**
   * A junction downstream of an edit takes its default effect. Otherwise a consumer in another
   * pipeline could prevent every edit of the nodes that it reads.
   */
  private @Nullable String findForbiddenEffect(PlanSummary.Windows windows, boolean isDownstream) {
    return switch (windows.effect()) {
      case SPLIT ->
          isDownstream
              ? null
              : "the change splits the open windows of "
                  + windows.node()
                  + "; keepWindows=true leaves them open";
      case DRAIN -> isDownstream ? null : "the change drains the sort in " + windows.node();
      case KEEP, REROUTE ->
          isDownstream && request.operations().contains(new Operation.KeepWindows())
              ? "keepWindows=true would mix two revisions in the open windows of " + windows.node()
              : null;
      case HOLD -> null;
    };
  }

  private Optional<String> findNewBinding(Graph graph, PlanSummary plan) {
    Set<SecretBinding> granted = null;
    for (PlanSummary.NodeDiff diff : plan.diff()) {
      for (SecretBinding binding : subtractBindings(diff.afterJson(), diff.beforeJson())) {
        granted = granted == null ? collectGrantedBindings(graph) : granted;
        if (!granted.contains(binding)
            && request.scopes().stream().noneMatch(binding::isSubscriptionOf)) {
          return Optional.of(binding.describeRefusal(request.scopes()) + ": nodeId=" + diff.node());
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Returns the bindings of the author's pipelines, and those that the author was the last to
   * remove from them, so that it can undo its own changes.
   */
  private Set<SecretBinding> collectGrantedBindings(Graph graph) {
    Set<SecretBinding> granted = new HashSet<>();
    Set<Long> ownRevertRevisions = new HashSet<>();
    for (ChangeRecord change : changes) {
      boolean isOwn =
          change.view().author().equals(author)
              || ownRevertRevisions.contains(change.view().revision());
      Guard guard = change.view().guard();
      if (isOwn && guard != null) {
        ownRevertRevisions.add(guard.revertRevision());
      }
      for (PlanSummary.NodeDiff diff : Objects.requireNonNull(change.view().plan()).diff()) {
        if (isInScope(diff.node())) {
          subtractBindings(diff.beforeJson(), diff.afterJson())
              .forEach(isOwn ? granted::add : granted::remove);
        }
      }
    }
    for (GraphNode node : graph.getNodes()) {
      if (isInScope(node.nodeId())) {
        granted.addAll(SecretBinding.findInDefinition(node.definitionJson()));
      }
    }
    return granted;
  }

  private static List<SecretBinding> subtractBindings(
      @Nullable String definitionJson, @Nullable String otherJson) {
    List<SecretBinding> bindings = new ArrayList<>(SecretBinding.findInDefinition(definitionJson));
    if (!bindings.isEmpty()) {
      bindings.removeAll(SecretBinding.findInDefinition(otherJson));
    }
    return bindings;
  }

  private boolean isInScope(String nodeId) {
    return request.scopes().contains(NodeIds.getPipeline(nodeId));
  }
}

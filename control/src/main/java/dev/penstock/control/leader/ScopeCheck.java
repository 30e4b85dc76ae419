package dev.penstock.control.leader;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ControlException;
import dev.penstock.control.state.ChangeRecord;
import dev.penstock.control.state.ControlState;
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
import org.jspecify.annotations.Nullable;

/** Checks a plan against the pipelines to which its author is limited, on any thread. */
final class ScopeCheck {
  private final ChangeRequest request;
  private final List<ChangeRecord> changes;

  ScopeCheck(ChangeRequest request, ControlState state) {
    this.request = request;
    changes = request.scopes().isEmpty() ? List.of() : state.getHistory().copyCommittedAfter(0);
  }

  /** Returns why the author may not commit {@code plan} on {@code graph}, or null. */
  ChangeView.@Nullable Refusal findRefusal(Graph graph, PlanResult.Plan plan) {
    if (request.scopes().isEmpty()) {
      return null;
    }
    return findEditOutsideScope(plan.summary())
        .or(() -> findWindowsOutsideScope(plan.summary()))
        .or(() -> findNewBinding(graph, plan.summary()))
        .map(cause ->
            new ChangeView.Refusal(
                ControlException.Code.FORBIDDEN,
                "Token '%s' is limited to %s, but %s"
                    .formatted(request.author(), request.scopes(), cause),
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

  private Optional<String> findWindowsOutsideScope(PlanSummary plan) {
    if (!request.operations().contains(new Operation.KeepWindows())) {
      return Optional.empty();
    }
    Set<String> gatedIds =
        plan.gates().stream().map(PlanSummary.Gate::node).collect(Collectors.toSet());
    return plan.windows().stream()
        .filter(windows -> windows.effect() != PlanSummary.WindowEffect.SPLIT)
        .map(PlanSummary.Windows::node)
        .filter(nodeId -> gatedIds.contains(nodeId) && !isInScope(nodeId))
        .findFirst()
        .map(nodeId -> "keepWindows=true would mix two revisions in the open windows of " + nodeId);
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
    for (ChangeRecord change : changes) {
      boolean isOwn = change.view().author().equals(request.author());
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

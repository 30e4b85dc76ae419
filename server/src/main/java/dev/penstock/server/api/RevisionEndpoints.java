package dev.penstock.server.api;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.GraphView;
import dev.penstock.control.api.HistoryFilter;
import dev.penstock.core.connector.Connectors;
import dev.penstock.graph.GraphFile;
import dev.penstock.graph.NodeIds;
import dev.penstock.graph.Operation;
import dev.penstock.graph.Operations;
import dev.penstock.graph.PlanSummary;
import dev.penstock.server.response.Documents;
import dev.penstock.server.response.HttpProblem;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads revisions, and drafts the changes that undo them. A draft is submitted like any other
 * change, so it gets the same plan, authorization and idempotent retry.
 */
final class RevisionEndpoints {

  private static final int MAX_SEARCHED_CHANGE_COUNT = 100;
  private static final int MAX_NAMED_CHANGE_COUNT = 5;

  private final ControlClient control;
  private final Connectors connectors;

  RevisionEndpoints(ControlClient control, Connectors connectors) {
    this.connectors = connectors;
    this.control = control;
  }

  List<Endpoint> getEndpoints() {
    return List.of(
        Endpoint.get("/v1/graph", Permission.READ, call -> call.sendJson(renderGraph(call))),
        Endpoint.get(
            "/v1/graph/file",
            Permission.READ,
            call ->
                call.context()
                    .contentType("application/yaml; charset=utf-8")
                    .result(
                        GraphFile.formatYaml(renderGraph(call)).getBytes(StandardCharsets.UTF_8))),
        Endpoint.get(
            "/v1/revisions/{revision}",
            Permission.READ,
            call ->
                call.sendJson(
                    ChangeDocuments.renderChange(getChange(call.getPathNumber("revision"))))),
        Endpoint.get("/v1/revisions/{revision}/rollback", Permission.READ, this::draftRollback),
        Endpoint.get("/v1/revisions/{revision}/revert", Permission.READ, this::draftRevert));
  }

  private ObjectNode renderGraph(Call call) {
    call.allowParameters("revision", "pipeline");
    GraphView graph = awaitResult(control.getGraph(call.findNumber("revision")));
    Map<String, String> definitions = new LinkedHashMap<>(graph.definitionJsonByNodeId());
    Set<String> pipelines = new HashSet<>(call.context().queryParams("pipeline"));
    if (!pipelines.isEmpty()) {
      definitions.keySet().removeIf(nodeId -> !pipelines.contains(NodeIds.getPipeline(nodeId)));
    }
    ObjectNode document = Documents.createObject().put("revision", graph.revision());
    document.set("pipelines", GraphFile.createPipelines(definitions));
    return document;
  }

  private void draftRollback(Call call) {
    long revision = call.getPathNumber("revision");
    GraphView target = awaitResult(control.getGraph(revision));
    GraphView current = awaitResult(control.getGraph(target.currentRevision()));
    sendDraft(
        call,
        "Roll back to revision " + revision,
        current,
        revision + 1,
        List.of(),
        Operations.createRestoration(
            current.definitionJsonByNodeId(),
            target.definitionJsonByNodeId(),
            target.currentRevision() == null ? null : target.currentIds()));
  }

  private void draftRevert(Call call) {
    long revision = call.getPathNumber("revision");
    PlanSummary plan = Objects.requireNonNull(getChange(revision).plan());
    GraphView current = awaitResult(control.getGraph(null));
    List<PlanSummary.NodeDiff> undone = new ArrayList<>();
    List<String> editedIds = new ArrayList<>();
    List<String> absentIds = new ArrayList<>();
    Map<String, String> newIds = plan.invertRenames();
    newIds.values().retainAll(current.definitionJsonByNodeId().keySet());
    Set<String> renamedIds = new HashSet<>(newIds.keySet());
    renamedIds.addAll(newIds.values());
    for (PlanSummary.NodeDiff node : plan.diff()) {
      String definition = current.definitionJsonByNodeId().get(node.node());
      if (definition == null && node.beforeJson() == null) {
        absentIds.add(node.node());
      }
      if (Objects.equals(node.beforeJson(), node.afterJson())
          ? !renamedIds.contains(node.node())
          : Objects.equals(definition, node.beforeJson())) {
        continue;
      }
      if (!Objects.equals(definition, node.afterJson())) {
        editedIds.add(node.node());
      }
      undone.add(node);
    }
    editedIds.addAll(findRenamedIds(absentIds, revision));
    if (!editedIds.isEmpty()) {
      throw new HttpProblem(
          409,
          "Cannot revert revision %d, because later changes edited %s%s"
              .formatted(revision, editedIds, describeLaterChanges(editedIds, revision)));
    }
    sendDraft(
        call,
        "Revert revision " + revision,
        current,
        revision,
        plan.diff().stream().map(PlanSummary.NodeDiff::node).toList(),
        Operations.createRevert(undone, newIds));
  }

  /** Names the newest changes after {@code revision} that have edited one of {@code nodeIds}. */
  private String describeLaterChanges(List<String> nodeIds, long revision) {
    List<String> changes =
        awaitResult(
                control.searchHistory(
                    Long.MAX_VALUE,
                    MAX_NAMED_CHANGE_COUNT,
                    new HistoryFilter(List.of(), nodeIds, "")))
            .stream()
            .filter(change -> change.revision() > revision)
            .map(change -> "revision " + change.revision() + " by " + change.author())
            .toList();
    return changes.isEmpty() ? "" : ", most recently " + String.join(", ", changes);
  }

  /** Returns those of {@code nodeIds} that a change after {@code revision} has renamed. */
  private Set<String> findRenamedIds(List<String> nodeIds, long revision) {
    Set<String> formerIds = new TreeSet<>();
    long before = Long.MAX_VALUE;
    while (!nodeIds.isEmpty() && before > revision) {
      List<ChangeView> page =
          awaitResult(
              control.searchHistory(
                  before, MAX_SEARCHED_CHANGE_COUNT, new HistoryFilter(List.of(), nodeIds, "")));
      before = page.isEmpty() ? 0 : page.getLast().revision();
      page.stream()
          .filter(change -> change.revision() > revision)
          .forEach(
              change -> formerIds.addAll(Objects.requireNonNull(change.plan()).renames().values()));
    }
    formerIds.retainAll(Set.copyOf(nodeIds));
    return formerIds;
  }

  private ChangeView getChange(long revision) {
    return awaitResult(control.getHistory(revision + 1, 1)).stream()
        .filter(change -> change.revision() == revision)
        .findFirst()
        .orElseThrow(() -> {
          boolean expired =
              revision >= 1
                  && awaitResult(control.getHistory(Long.MAX_VALUE, 1)).stream()
                      .anyMatch(newest -> newest.revision() > revision);
          return new HttpProblem(
              expired ? 410 : 404,
              "The history has no change with revision="
                  + revision
                  + (expired ? "; it has expired" : ""));
        });
  }

  private void sendDraft(
      Call call,
      String message,
      GraphView current,
      long firstUndoneRevision,
      List<String> dependsOn,
      List<Operation> operations) {
    ObjectNode draft =
        Documents.createObject().put("message", message).put("baseRevision", current.revision());
    new RedirectChoice(control, connectors, current)
        .findChoice(operations, firstUndoneRevision)
        .ifPresent(choice -> draft.put("redirectBacklog", choice));
    if (!dependsOn.isEmpty()) {
      Documents.putStrings(draft, "dependsOn", dependsOn);
    }
    draft.set("operations", Operations.renderOperations(operations));
    call.sendJson(draft);
  }
}

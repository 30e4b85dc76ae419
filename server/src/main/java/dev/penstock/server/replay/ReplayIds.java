package dev.penstock.server.replay;

import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.IdHistory;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.SuffixRestorer;
import dev.penstock.server.response.Futures;
import dev.penstock.server.response.HttpProblem;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives one flow's current node versions the id suffixes of a replayed record. Confined to one
 * thread.
 */
final class ReplayIds {
  private final List<FlowNode> nodes;
  private final Map<String, FlowNode> nodesBySignature = new HashMap<>();
  private final ControlClient control;
  private final @Nullable String statedSuffix;
  private final IdHistory history;
  private final Map<List<Long>, List<FlowNode>> nodesByIngestorAndRevision = new HashMap<>();

  /** Blocks. {@code statedSuffix} overrides the stored suffix of every emitter. */
  ReplayIds(
      ControlClient control,
      List<FlowNode> nodes,
      long fromRevision,
      @Nullable String statedSuffix) {
    this.nodes = nodes;
    this.control = control;
    this.statedSuffix = statedSuffix;
    nodes.forEach(node -> nodesBySignature.put(node.signature(), node));
    history =
        new IdHistory(
            Futures.awaitResult(
                control.getIdPeriods(
                    nodes.stream().map(FlowNode::nodeKey).toList(), fromRevision)));
  }

  /**
   * Returns the first revision of each period from {@code fromRevision} for which the last node has
   * no stored suffix.
   */
  List<Long> listUnknownRevisions(long ingestorKey, long fromRevision) {
    FlowNode emitter = nodes.getLast();
    return Stream.concat(
            Stream.of(fromRevision),
            history
                .getEndRevisions(emitter.nodeKey(), ingestorKey)
                .subSet(fromRevision + 1, Long.MAX_VALUE)
                .stream())
        .filter(revision -> findStoredSuffix(emitter, ingestorKey, revision) == null)
        .toList();
  }

  /** Returns the nodes in their order. Throws a 409 if an emitter needs a stated suffix. */
  List<FlowNode> restoreSuffixes(long ingestorKey, long revision) {
    return nodesByIngestorAndRevision.computeIfAbsent(
        List.of(ingestorKey, revision),
        _ -> {
          SuffixRestorer restorer =
              new SuffixRestorer(
                  signature -> Objects.requireNonNull(nodesBySignature.get(signature)),
                  node ->
                      history
                          .getSuffixes(node.nodeKey(), ingestorKey, revision)
                          .withEmitterSuffix(selectEmitterSuffix(node, ingestorKey, revision)));
          return nodes.stream().map(node -> restorer.restoreNode(node.signature())).toList();
        });
  }

  /**
   * Returns the suffix with which a dead letter leaves {@code restored}, a result of {@link
   * #restoreSuffixes}.
   */
  String convertLetterSuffix(FlowNode restored, long ingestorKey, long revision, String suffix) {
    if (restored.getEmitterSuffix().equals(findStoredSuffix(restored, ingestorKey, revision))) {
      return suffix;
    }
    String former = history.getSuffixes(restored.nodeKey(), ingestorKey, revision).emitterSuffix();
    String start =
        suffix.endsWith(former) ? suffix.substring(0, suffix.length() - former.length()) : suffix;
    return start.endsWith(restored.getEmitterSuffix())
        ? start
        : start + restored.getEmitterSuffix();
  }

  private @Nullable String findStoredSuffix(FlowNode node, long ingestorKey, long revision) {
    String destination = node.destination();
    return destination == null
        ? ""
        : history.findEmitterSuffix(node.nodeKey(), ingestorKey, revision, destination);
  }

  private String selectEmitterSuffix(FlowNode node, long ingestorKey, long revision) {
    if (statedSuffix != null && node.destination() != null) {
      return statedSuffix;
    }
    return Optional.ofNullable(findStoredSuffix(node, ingestorKey, revision))
        .or(() ->
            Optional.ofNullable(
                Futures.awaitResult(control.getNodeFlows(node.nodeId()))
                    .node()
                    .findDeclaredSuffix()))
        .orElseThrow(() ->
            new HttpProblem(
                409,
                IdHistory.describeMissingSuffix(
                        node, Objects.requireNonNull(node.destination()), revision)
                    + ". A stated suffix applies to all records of this replay. It cannot restore the suffix of an input that was rewired or renamed before release 0.4.0"));
  }
}

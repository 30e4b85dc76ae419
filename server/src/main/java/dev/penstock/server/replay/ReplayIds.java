package dev.penstock.server.replay;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.IdHistory;
import dev.penstock.control.api.SharedIdCheck;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.IdSuffixes;
import dev.penstock.graph.InputMatcher;
import dev.penstock.graph.SuffixRestorer;
import dev.penstock.server.repair.StatedSuffixes;
import dev.penstock.server.response.Futures;
import dev.penstock.server.response.HttpProblem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives one flow's current node versions the id suffixes of a replayed record. Confined to one
 * thread.
 */
final class ReplayIds {
  private record Restoration(List<FlowNode> nodes, List<String> conflicts) {}

  private final List<FlowNode> nodes;

  /** The nodes that the records pass, from the one at which they start. */
  private final Map<String, FlowNode> passedBySignature = new LinkedHashMap<>();

  private final ControlClient control;
  private final StatedSuffixes stated;
  private final IdHistory history;
  private final ListMultimap<String, FlowNode> emittersByScope = ArrayListMultimap.create();
  private final Map<List<Long>, Restoration> restorationsByIngestorAndRevision = new HashMap<>();

  /** Blocks. The records start at the node {@code startKey}, with the suffixes of its inputs. */
  ReplayIds(
      ControlClient control,
      List<FlowNode> nodes,
      long startKey,
      long fromRevision,
      StatedSuffixes stated) {
    this.nodes = nodes;
    this.control = control;
    this.stated = stated;
    for (FlowNode node : nodes) {
      if (node.nodeKey() == startKey
          || node.inputs().stream()
              .anyMatch(input -> passedBySignature.containsKey(input.signature()))) {
        passedBySignature.put(node.signature(), node);
        if (node.destination() != null) {
          emittersByScope.put(IdSuffixes.getScope(node.destination()), node);
        }
      }
    }
    history =
        new IdHistory(
            Futures.awaitResult(
                control.getIdPeriods(
                    nodes.stream().map(FlowNode::nodeKey).toList(), fromRevision)));
  }

  /**
   * Returns the first revision of each period from {@code fromRevision} that needs a stated suffix.
   */
  List<Long> listAmbiguousRevisions(long ingestorKey, long fromRevision) {
    return Stream.concat(
            Stream.of(fromRevision),
            history
                .collectEndRevisions(ingestorKey)
                .subSet(fromRevision + 1, Long.MAX_VALUE)
                .stream())
        .filter(revision -> !getRestoration(ingestorKey, revision).conflicts.isEmpty())
        .toList();
  }

  /** Returns the nodes in their order. Throws a 409 if one needs a stated suffix. */
  List<FlowNode> restoreSuffixes(long ingestorKey, long revision) {
    Restoration restoration = getRestoration(ingestorKey, revision);
    if (!restoration.conflicts.isEmpty()) {
      throw new HttpProblem(
          409,
          "Cannot replay the records of revision %s. %s. A stated suffix applies to all records of this replay"
              .formatted(revision, restoration.conflicts.getFirst()));
    }
    return restoration.nodes;
  }

  /**
   * Like {@link #restoreSuffixes}, but keeps the current suffix where the stored one is missing or
   * ambiguous.
   */
  List<FlowNode> findSuffixes(long ingestorKey, long revision) {
    return getRestoration(ingestorKey, revision).nodes;
  }

  private Restoration getRestoration(long ingestorKey, long revision) {
    return restorationsByIngestorAndRevision.computeIfAbsent(
        List.of(ingestorKey, revision), _ -> restoreNodes(ingestorKey, revision));
  }

  private Restoration restoreNodes(long ingestorKey, long revision) {
    List<String> conflicts = new ArrayList<>();
    SuffixRestorer restorer =
        new SuffixRestorer(
            new InputMatcher(nodes, history.listNodes(ingestorKey, revision), ingestorKey),
            stated.suffixesByInput(),
            (node, newInputs) ->
                node.destination() == null
                    ? ""
                    : selectEmitterSuffix(node, newInputs, ingestorKey, revision, conflicts));
    List<FlowNode> restored =
        nodes.stream().map(node -> restorer.restoreNode(node.signature()).node()).toList();
    passedBySignature.keySet().stream()
        .skip(1)
        .flatMap(signature -> Stream.ofNullable(restorer.restoreNode(signature).conflict()))
        .forEach(conflicts::add);
    SharedIdCheck sharedIds = new SharedIdCheck();
    for (FlowNode emitter : emittersByScope.values()) {
      String suffix = restorer.restoreNode(emitter.signature()).node().getEmitterSuffix();
      String conflict =
          sharedIds.addEmitter(
              emitter,
              ingestorKey,
              suffix,
              suffix.equals(findStoredSuffix(emitter, ingestorKey, revision))
                  && restorer.restoreNode(emitter.signature()).newInputs().isEmpty());
      if (conflict != null) {
        conflicts.add(conflict);
      }
    }
    return new Restoration(restored, conflicts);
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

  /** One stated suffix cannot replace the stored ones of several emitters of a sink. */
  private String selectEmitterSuffix(
      FlowNode emitter,
      Set<String> newInputs,
      long ingestorKey,
      long revision,
      List<String> conflicts) {
    String destination = Objects.requireNonNull(emitter.destination());
    String stored = findStoredSuffix(emitter, ingestorKey, revision);
    String suffix = stated.emitterSuffix();
    if (stored != null
        && !history.mayRepeatOtherIds(emitter, nodes.getFirst().nodeKey(), stored, newInputs)
        && (suffix == null || emittersByScope.get(IdSuffixes.getScope(destination)).size() > 1)) {
      return stored;
    }
    if (suffix != null) {
      return suffix;
    }
    String declared =
        Futures.awaitResult(control.getNodeFlows(emitter.nodeId())).node().findDeclaredSuffix();
    if (declared != null && !declared.equals(stored)) {
      return declared;
    }
    conflicts.add(
        stored == null
            ? IdHistory.describeMissingSuffix(emitter, destination, revision)
            : IdHistory.describeSharedIds(emitter, stored, newInputs));
    return emitter.getEmitterSuffix();
  }
}

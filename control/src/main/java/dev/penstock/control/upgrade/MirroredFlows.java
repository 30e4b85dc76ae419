package dev.penstock.control.upgrade;

import dev.penstock.control.protocol.Hashes;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.FlowId;
import dev.penstock.control.state.FlowRecord;
import dev.penstock.control.state.FlowRecord.Segment;
import dev.penstock.control.state.FlowRecord.Version;
import dev.penstock.control.state.FlowTable;
import dev.penstock.control.state.GraphEdit;
import dev.penstock.control.state.NodeRecord;
import dev.penstock.control.state.SegmentId;
import dev.penstock.graph.Flow;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Derives the flows of the streams of holding junctions, which have a {@code window} or a {@code
 * sort}, from the stored flows by ingestor. A junction can still have input of any unretired
 * revision, so each stored segment behind it gets a mirror with the same revisions and logic.
 */
final class MirroredFlows {
  /** A stored segment whose node gets records from a holding junction. */
  private record Source(FlowId flowId, Segment segment) {}

  private final ControlState state;
  private final FlowTable stored;
  private final Map<String, FlowNode> programs = new LinkedHashMap<>();
  private final Map<Long, NavigableSet<Long>> revisionsByIngestor = new TreeMap<>();
  private final List<FlowRecord> flows = new ArrayList<>();

  /** The node versions that the current flows of each stream read. */
  private final Map<FlowId, FlowNode> currentInputs = new HashMap<>();

  MirroredFlows(ControlState state) {
    this.state = state;
    stored = state.getFlows();
    for (GraphNode node : state.getGraph().getNodes()) {
      state
          .getGraph()
          .getStreamFlows(node.nodeId())
          .forEach((streamKey, flow) ->
              flow.getInputs()
                  .forEach(input ->
                      currentInputs.put(
                          new FlowId(input.getNode().nodeKey(), streamKey), input.getNode())));
    }
    Map<FlowId, List<Source>> sourcesByMirror = new TreeMap<>();
    for (FlowRecord flow : stored.getAll()) {
      for (Segment segment : flow.segments()) {
        Source source = new Source(flow.id(), segment);
        Set<Long> streamKeys = findStreamKeys(source);
        for (long streamKey : streamKeys) {
          sourcesByMirror
              .computeIfAbsent(new FlowId(flow.id().nodeKey(), streamKey), _ -> new ArrayList<>())
              .add(source);
        }
        if (!streamKeys.isEmpty() || stored.getProgram(segment.version().signature()).holdsRows()) {
          addBounds(
              revisionsByIngestor.computeIfAbsent(flow.id().ingestorKey(), _ -> new TreeSet<>()),
              segment);
        }
      }
    }
    sourcesByMirror.forEach((id, sources) -> flows.add(mergeSources(id, sources)));
  }

  /** Each segment has the stored segments that it mirrors as its predecessors. */
  List<FlowRecord> getFlows() {
    return flows;
  }

  Collection<FlowNode> getPrograms() {
    return programs.values();
  }

  /**
   * Returns the revisions of the ingestor's barriers that a holding junction may have to follow.
   */
  NavigableSet<Long> getBarrierRevisions(long ingestorKey) {
    return revisionsByIngestor.getOrDefault(ingestorKey, new TreeSet<>());
  }

  private static void addBounds(Set<Long> revisions, Segment segment) {
    revisions.add(segment.openRevision());
    if (segment.isClosed()) {
      revisions.add(segment.closeRevision());
    }
  }

  /** Returns the nearest holding junctions upstream that may not have finished the segment. */
  private Set<Long> findStreamKeys(Source source) {
    Set<Long> keys = new TreeSet<>();
    for (long logKey : source.segment.version().inputLogKeys()) {
      keys.addAll(findStreamKeys(source, logKey));
    }
    return keys;
  }

  private Set<Long> findStreamKeys(Source reader, long logKey) {
    FlowRecord flow = stored.find(new FlowId(logKey, reader.flowId.ingestorKey()));
    int count = flow == null ? 0 : flow.countSegmentsBefore(reader.segment.openRevision() + 1);
    if (flow == null || count == 0) {
      return Set.of();
    }
    Segment writer = flow.segments().get(count - 1);
    return stored.getProgram(writer.version().signature()).holdsRows()
        ? Set.of(logKey)
        : findStreamKeys(new Source(flow.id(), writer));
  }

  /** Cuts the mirror wherever the flow of any ingestor is cut. */
  private FlowRecord mergeSources(FlowId id, List<Source> sources) {
    sources.sort(Comparator.comparingLong(source -> source.segment.openRevision()));
    NavigableSet<Long> bounds = new TreeSet<>();
    sources.forEach(source -> addBounds(bounds, source.segment));
    List<Segment> segments = new ArrayList<>();
    List<Source> covering = new ArrayList<>();
    int nextIndex = 0;
    for (long revision : bounds) {
      covering.removeIf(source -> source.segment.closeRevision() == revision);
      while (nextIndex < sources.size()
          && sources.get(nextIndex).segment.openRevision() == revision) {
        covering.add(sources.get(nextIndex++));
      }
      if (!covering.isEmpty()) {
        Long closeRevision = bounds.higher(revision);
        segments.add(
            new Segment(
                revision,
                Objects.requireNonNullElse(closeRevision, 0L),
                closeRevision == null
                    ? createCurrentVersion(id)
                    : mirrorVersion(covering, id.ingestorKey()),
                covering.stream().map(source -> new SegmentId(source.flowId, revision)).toList(),
                covering.getLast().segment.overtakenAt()));
      }
    }
    NodeRecord junction = state.getNode(id.ingestorKey());
    return new FlowRecord(id, junction.definition().nodeId(), junction.instanceCount(), segments);
  }

  private Version createCurrentVersion(FlowId id) {
    String nodeId = state.getNode(id.nodeKey()).definition().nodeId();
    Flow flow = state.getGraph().getStreamFlows(nodeId).get(id.ingestorKey());
    return GraphEdit.createVersion(
        Objects.requireNonNull(flow),
        GraphEdit.listUpstreamIngestors(state.getGraph(), id.ingestorKey()),
        programs);
  }

  /**
   * Returns the newest source's version with only the paths that start at the junction {@code
   * streamKey}.
   */
  private Version mirrorVersion(List<Source> sources, long streamKey) {
    Source source = sources.getLast();
    Version version = source.segment.version();
    Map<String, @Nullable FlowNode> mirrors = new LinkedHashMap<>();
    FlowNode root =
        Objects.requireNonNull(mirrorNode(version.signature(), sources, streamKey, mirrors));
    List<FlowNode> nodes = mirrors.values().stream().filter(Objects::nonNull).toList().reversed();
    nodes.forEach(node -> programs.put(node.signature(), node));
    return new Version(
        root.signature(),
        version.destination(),
        nodes.stream().map(FlowNode::signature).toList(),
        version.inputLogKeys().stream()
            .filter(logKey -> findStreamKeys(source, logKey).contains(streamKey))
            .toList(),
        sources.stream().map(other -> stored.get(other.flowId).ingestorId()).toList());
  }

  /**
   * Returns whether {@code sources} read the current version of a log's owner, so a reprocess fits
   * them.
   */
  private boolean isOutputUnchanged(long ownerKey, List<Source> sources) {
    GraphNode owner = state.getGraph().findNodeByKey(ownerKey);
    return owner != null
        && sources.stream()
            .allMatch(source -> {
              Flow current =
                  state.getGraph().getFlows(owner.nodeId()).get(source.flowId.ingestorKey());
              return current != null
                  && source
                      .segment
                      .version()
                      .programSignatures()
                      .contains(current.getNode().signature());
            });
  }

  /** Returns null if the stream does not reach the node version {@code signature}. */
  private @Nullable FlowNode mirrorNode(
      String signature,
      List<Source> sources,
      long streamKey,
      Map<String, @Nullable FlowNode> mirrors) {
    if (mirrors.containsKey(signature)) {
      return mirrors.get(signature);
    }
    Source source = sources.getLast();
    FlowNode node = stored.getProgram(signature);
    List<FlowNode.Input> inputs = new ArrayList<>();
    boolean isReached;
    if (node.ownsLog() && node.nodeKey() != source.flowId.nodeKey()) {
      isReached =
          node.kind() != NodeKind.INGESTOR
              && findStreamKeys(source, node.nodeKey()).contains(streamKey);
      FlowNode current =
          isReached && isOutputUnchanged(node.nodeKey(), sources)
              ? currentInputs.get(new FlowId(node.nodeKey(), streamKey))
              : null;
      if (current != null) {
        mirrors.put(signature, current);
        return current;
      }
      if (node.nodeKey() != streamKey) {
        // A log owner's inputs are not evaluated, and only distinguish it from the stream's root.
        inputs.add(new FlowNode.Input("", null, ""));
      }
    } else {
      for (FlowNode.Input input : node.inputs()) {
        FlowNode upstream = mirrorNode(input.signature(), sources, streamKey, mirrors);
        if (upstream != null) {
          inputs.add(
              new FlowNode.Input(
                  upstream.signature(), input.route(), input.idSuffix(), input.emitterSuffix()));
        }
      }
      isReached = !inputs.isEmpty();
    }
    FlowNode mirror =
        isReached
            ? node.deriveVersion(
                Hashes.computeSha256(signature + " " + streamKey + " " + inputs),
                inputs,
                node.destination())
            : null;
    mirrors.put(signature, mirror);
    return mirror;
  }
}

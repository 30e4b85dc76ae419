package dev.penstock.repair;

import static dev.penstock.repair.Results.awaitResult;

import dev.penstock.connectors.session.UndecodableMessages;
import dev.penstock.control.api.ControlException.Code;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.core.format.FormatException;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.operator.Junction;
import dev.penstock.operator.RecordMerger;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Runs a page of one node's dead letters through it again, under the current revision. The outputs
 * are delivered from here, unless the node or one downstream is stateful. Then the records are
 * appended to their ingestor's log, exactly once. Blocks; confined to one thread.
 */
public final class LetterReplay {
  /** Bounds the origin rows of one group, for which a merge allocates counters. */
  private static final int MAX_GROUP_SPAN = 1 << 16;

  /**
   * The node and everything downstream of it, for one ingestor.
   *
   * @param isStateful whether each record may enter it only once
   * @param reprocessedRevisions for each stateful junction behind the node that has reprocessed a
   *     backlog, by ingestor key, the revision at which that backlog ended
   */
  private record Path(
      ReplayAppender.Target target,
      List<FlowNode> nodes,
      String keyField,
      boolean isStateful,
      Map<String, Map<Long, Long>> reprocessedRevisions) {
    Path withSource(UndecodableMessages source) {
      return new Path(
          new ReplayAppender.Target(target.ingestorKey(), target.node(), source),
          nodes,
          keyField,
          true,
          reprocessedRevisions);
    }
  }

  private final RepairContext context;
  private final NodeFlows flows;
  private final GraphNode node;
  private final Consumer<String> scopeCheck;
  private final SliceItem.Location log;
  private final long startPosition;
  private final DeadLetterParser parser;
  private final Function<FlowNode, Junction> junctions;
  private final Redelivery redelivery;
  private final ReplayAppender appender;
  private final Map<Long, Path> pathsByOriginKey = new HashMap<>();

  /** Records of one partition and revision, in order, that are evaluated together. */
  private final List<Records> group = new ArrayList<>();

  private long endPosition;
  private long nextPosition;
  private long endToken;

  /**
   * Creates a replay of the first page in {@code [startPosition, endPosition)}.
   *
   * @param scopeCheck refuses the id of a node that the replay may not deliver to
   */
  public LetterReplay(
      RepairContext context,
      NodeFlows flows,
      long startPosition,
      long endPosition,
      Consumer<String> scopeCheck) {
    this.context = context;
    this.flows = flows;
    this.startPosition = startPosition;
    this.endPosition = endPosition;
    this.scopeCheck = scopeCheck;
    node = flows.node();
    log = awaitResult(context.control().locateDeadLetters(node.nodeId()));
    parser = new DeadLetterParser(node);
    junctions = context.createJunctionCache();
    redelivery = new Redelivery(context);
    appender =
        new ReplayAppender(
            context,
            log,
            () -> ReplayAppender.readLedger(context, log, "letters/" + node.nodeId()),
            ReplayAppender.createToken(startPosition, 0));
  }

  /** Reads and evaluates the page, without any effect. */
  public void evaluatePage() {
    Inspector.DeadLetterPage page =
        awaitResult(
            context.inspector().readDeadLetters(log.primary(), node.nodeId(), startPosition));
    nextPosition = Math.min(page.nextOffset(), endPosition);
    List<Long> positions = page.positions();
    for (int index = 0; index < positions.size() && positions.get(index) < endPosition; index++) {
      long token = Math.max(endToken, ReplayAppender.createToken(positions.get(index), 0));
      endToken = token + 1;
      redelivery.addInputCount(1);
      evaluateLetter(page.records().get(index), token);
    }
    evaluateGroup();
  }

  /** Delivers or appends what the page has produced, and returns the counts. */
  public ObjectNode applyPage() {
    if (endPosition == Long.MAX_VALUE
        && pathsByOriginKey.values().stream().anyMatch(Path::isStateful)) {
      // A record that fails again becomes a later dead letter, which this replay must not reach.
      endPosition = appender.getEndOffset();
    }
    redelivery.addAppendedCount(appender.appendRows(endToken));
    redelivery.deliverOutputs();
    return redelivery
        .renderCounts()
        .put("next", nextPosition + (endPosition == Long.MAX_VALUE ? "" : "." + endPosition));
  }

  private void evaluateLetter(RecordFailure letter, long token) {
    long originKey = FlowNode.getNodeKey(DeadLetterParser.parsePartitionId(letter));
    Path path = getPath(originKey);
    UndecodableMessages source = parser.findIdentitySource(letter);
    path = source == null ? path : path.withSource(source);
    if (path.isStateful() && appender.isReplayed(token)) {
      return;
    }
    String error = path.isStateful() ? findObstacle(letter, token, originKey, path) : null;
    if (error == null) {
      try {
        Records records = parser.parseRecords(letter, path.keyField());
        if (!path.isStateful()) {
          addToGroup(records);
          appender.deferTokens(token, token + 1);
          return;
        }
        error = findFailure(path.target().node(), records);
        if (error == null) {
          long[] tokens = new long[records.getRowCount()];
          Arrays.fill(tokens, token);
          appender.addRows(path.target(), originKey, ReplayAppender.numberRows(records), tokens);
          return;
        }
      } catch (FormatException e) {
        error = "The record does not fit the current schema: " + e.getMessage();
      }
    }
    redelivery.addFailures(node.nodeId(), letter.id(), error, 1);
    appender.deferTokens(token, token + 1);
  }

  /** Returns why a stateful junction might count the record twice or for another key, or null. */
  private @Nullable String findObstacle(
      RecordFailure letter, long token, long originKey, Path path) {
    if (letter.reprocessed()) {
      return "The record failed in a reprocessed backlog, so a stateful junction may have counted it";
    } else if (!parser.hasKey(letter, path.keyField())) {
      return "The dead letter lacks the key field '" + path.keyField() + "'";
    }
    for (Map.Entry<String, Map<Long, Long>> junction : path.reprocessedRevisions().entrySet()) {
      if (letter.revision() < junction.getValue().getOrDefault(originKey, 0L)) {
        return "%s has reprocessed a backlog of revision %d or later, so it may have counted the record"
            .formatted(junction.getKey(), letter.revision());
      }
    }
    return appender.isUncertain(token, originKey, path.target())
        ? "A replay was interrupted before the ingestor was replaced or repartitioned, and may have appended the record"
        : null;
  }

  /** Returns the error with which a stateless node still fails on the records, or null. */
  private @Nullable String findFailure(FlowNode start, Records records) {
    List<RecordFailure> failures = new ArrayList<>();
    try (FlowEvaluator evaluator = FlowEvaluator.createStateless(junctions, List.of(start))) {
      evaluator.evaluateInput(
          start,
          records,
          outputs -> outputs.values().forEach(output -> failures.addAll(output.failures())));
    }
    return failures.isEmpty() ? null : failures.getFirst().error();
  }

  private void addToGroup(Records records) {
    if (records.getRowCount() == 0) {
      return;
    }
    if (!group.isEmpty() && !continuesGroup(records)) {
      evaluateGroup();
    }
    Origin origin = group.isEmpty() ? records.origin() : group.getFirst().origin();
    int[] originRows = new int[records.getRowCount()];
    Arrays.fill(
        originRows, (int) (records.origin().firstRecordNumber() - origin.firstRecordNumber()));
    group.add(
        new Records(
            origin,
            records.batch(),
            originRows,
            records.keys(),
            records.suffixes(),
            records.sinkKeys()));
  }

  private boolean continuesGroup(Records records) {
    Origin origin = group.getFirst().origin();
    long originRow = records.origin().firstRecordNumber() - origin.firstRecordNumber();
    return records.origin().partitionId() == origin.partitionId()
        && records.origin().revision() == origin.revision()
        && records.keys().getClass() == group.getFirst().keys().getClass()
        && records.getSinkKeys().getClass() == group.getFirst().getSinkKeys().getClass()
        && originRow >= group.getLast().originRows()[0]
        && originRow < MAX_GROUP_SPAN;
  }

  private void evaluateGroup() {
    if (group.isEmpty()) {
      return;
    }
    Path path = getPath(FlowNode.getNodeKey(group.getFirst().origin().partitionId()));
    try (FlowEvaluator evaluator = new FlowEvaluator(junctions, path.nodes())) {
      evaluator.evaluateInput(
          path.target().node(),
          RecordMerger.merge(group),
          outputs -> redelivery.addOutputs(path.nodes(), outputs));
    }
    group.clear();
  }

  /**
   * The records of an ingestor that has been replaced or repartitioned take the flow of another.
   */
  private Path getPath(long originKey) {
    return pathsByOriginKey.computeIfAbsent(
        originKey,
        _ ->
            readPath(
                flows.flows().stream()
                    .map(FlowGraph::getIngestor)
                    .filter(ingestor -> ingestor.nodeKey() == originKey)
                    .findAny()
                    .orElseGet(() -> flows.flows().getFirst().getIngestor())));
  }

  private Path readPath(FlowNode ingestor) {
    List<FlowNode> nodes =
        awaitResult(context.control().getDownstreamFlows(node.nodeId(), ingestor.nodeKey()));
    List<FlowNode> downstream = FlowPaths.listDownstream(nodes, node.nodeKey());
    if (downstream.isEmpty()) {
      throw new RepairException(
          Code.UNAVAILABLE, node.nodeId() + " has changed during the replay; repeat the request");
    }
    downstream.stream()
        .filter(version -> version.kind() == NodeKind.EMITTER || FlowEvaluator.isStateful(version))
        .forEach(version -> scopeCheck.accept(version.nodeId()));
    Map<String, Map<Long, Long>> reprocessedRevisions = new TreeMap<>();
    if (node.kind() != NodeKind.INGESTOR && !downstream.getFirst().ownsLog()) {
      FlowPaths.listEvaluatingNodes(downstream).stream()
          .filter(version -> version.kind() == NodeKind.JUNCTION)
          .forEach(version ->
              reprocessedRevisions.put(
                  version.nodeId(),
                  awaitResult(context.control().getNodeFlows(version.nodeId()))
                      .reprocessedRevisions()));
    }
    return new Path(
        new ReplayAppender.Target(ingestor.nodeKey(), downstream.getFirst(), null),
        nodes,
        awaitResult(context.control().locateIngestor(ingestor.nodeId())).keyField(),
        downstream.stream().anyMatch(FlowEvaluator::isStateful),
        reprocessedRevisions);
  }
}

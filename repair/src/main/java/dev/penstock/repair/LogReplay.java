package dev.penstock.repair;

import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.operator.Junction;
import dev.penstock.slice.SliceItem;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replays consecutive entries of one log through the stateless nodes behind it: to the emitter, and
 * to the stateful junctions that have missed them. Blocks; confined to one thread.
 */
final class LogReplay {
  /** A log whose content cannot be computed again: a partition, or a stateful junction's. */
  record Source(FlowNode node, SliceItem.Location log) {
    boolean isPartition() {
      return node.kind() == NodeKind.INGESTOR;
    }
  }

  private final Source source;
  private final LogReader reader;
  private final Function<FlowNode, Junction> junctions;
  private final PastGraphs pastGraphs;
  private final Redelivery redelivery;
  private final Consumer<String> gapListener;
  private final Map<Long, FlowGraph> flowsByIngestorKey = new LinkedHashMap<>();
  private final Map<Long, JunctionFeed> feedsByNodeKey = new LinkedHashMap<>();
  private long routesRevision = -1;
  private List<String> pastRouteNames = List.of();

  LogReplay(
      RepairContext context,
      NodeFlows flows,
      Source source,
      Function<FlowNode, Junction> junctions,
      PastGraphs pastGraphs,
      Redelivery redelivery,
      Consumer<String> gapListener) {
    this.source = source;
    this.junctions = junctions;
    this.pastGraphs = pastGraphs;
    this.redelivery = redelivery;
    this.gapListener = gapListener;
    reader = new LogReader(context.inspector(), source.log());
    for (FlowGraph flow : flows.flows()) {
      flowsByIngestorKey.put(flow.getIngestor().nodeKey(), flow);
      flow.getParentLogs(flow.getIngestor().nodeKey())
          .forEach(log -> flowsByIngestorKey.put(FlowNode.getNodeKey(log.logId()), flow));
      for (FlowNode node : FlowPaths.listDownstream(flow.nodes(), source.node().nodeKey())) {
        if (FlowEvaluator.isStateful(node) && node.nodeKey() != source.node().nodeKey()) {
          feedsByNodeKey.computeIfAbsent(
              node.nodeKey(),
              _ ->
                  new JunctionFeed(
                      context, pastGraphs, junctions, node, source.log(), gapListener));
        }
      }
    }
  }

  /**
   * Returns the logs upstream of the node, by log id. Parents come first, which keeps the order of
   * each key.
   */
  static Map<Long, Source> listSources(NodeFlows flows) {
    Map<Long, Source> sources = new LinkedHashMap<>();
    for (FlowGraph flow : flows.flows()) {
      for (FlowNode node : flow.nodes()) {
        if (node.kind() == NodeKind.INGESTOR
            || (FlowEvaluator.isStateful(node) && node.nodeKey() != flows.node().nodeKey())) {
          Stream.concat(
                  flow.getParentLogs(node.nodeKey()).stream(),
                  flow.getLogs(node.nodeKey()).stream())
              .forEach(log -> sources.put(log.logId(), new Source(node, log)));
        }
      }
    }
    return sources;
  }

  LogReader getReader() {
    return reader;
  }

  void skipEntries(long startOffset, long endOffset) {
    deferTokens(
        ReplayAppender.createToken(startOffset, 0), ReplayAppender.createToken(endOffset, 0));
  }

  /** Queues what follows from the entry. */
  void evaluateEntry(LogReader.Entry entry) {
    FlowGraph flow = flowsByIngestorKey.get(FlowNode.getNodeKey(entry.getOrigin().partitionId()));
    // A junction's log has only copies of the rows that were replayed for other nodes.
    boolean isNodeInput = entry.getTargetKey() != 0;
    long startKey = isNodeInput ? entry.getTargetKey() : source.node().nodeKey();
    FlowNode start =
        flow == null || (isNodeInput && !source.isPartition())
            ? null
            : flow.nodes().stream()
                .filter(node -> node.nodeKey() == startKey)
                .findAny()
                .orElse(null);
    if (flow == null || start == null) {
      skipEntries(entry.getOffset(), entry.getOffset() + 1);
      return;
    }
    long nextToken = ReplayAppender.createToken(entry.getOffset(), 0);
    for (Junction.Output stored : reader.decodeRows(entry)) {
      long token = nextToken;
      nextToken += stored.records().getRowCount();
      Junction.Output rows = convertRows(flow, start, isNodeInput, stored);
      if (rows == null) {
        deferTokens(token, nextToken);
        continue;
      }
      ReplayInput input = new ReplayInput(flow, start, isNodeInput, stored, rows);
      input.evaluateRows(
          junctions,
          flow.nodes(),
          start,
          rows,
          outputs -> {
            redelivery.addOutputs(flow.nodes(), outputs);
            if (redelivery.isFull()) {
              redelivery.deliverOutputs();
            }
          });
      feedsByNodeKey.values().forEach(feed -> feed.addInput(input, token));
    }
  }

  /** Appends what the stateful junctions have missed of the entries below {@code endOffset}. */
  void appendRows(long endOffset) {
    feedsByNodeKey
        .values()
        .forEach(feed -> redelivery.addAppendedCount(feed.appendRows(endOffset)));
  }

  private void deferTokens(long start, long end) {
    feedsByNodeKey.values().forEach(feed -> feed.deferTokens(start, end));
  }

  /**
   * Returns the rows with the node's current schema and routes, or null after reporting why not.
   */
  private Junction.@Nullable Output convertRows(
      FlowGraph flow, FlowNode node, boolean isNodeInput, Junction.Output stored) {
    Records records = stored.records();
    Schema schema = isNodeInput ? node.inputSchema() : node.outputSchema();
    String mismatch = records.batch().schema().findMismatch(schema);
    byte[] routes = null;
    if (mismatch == null && !isNodeInput && !source.isPartition()) {
      List<String> names = findPastRouteNames(flow, records.origin().revision());
      if (names == null) {
        return null;
      }
      routes = new byte[records.getRowCount()];
      for (int row = 0; row < routes.length; row++) {
        String name = names.get(stored.routes() == null ? 0 : stored.routes()[row]);
        routes[row] = (byte) node.routeNames().indexOf(name);
        mismatch = node.routeNames().contains(name) ? mismatch : "there is no route '" + name + "'";
      }
    }
    if (mismatch != null) {
      redelivery.addFailures(
          node.nodeId(),
          records.getId(0),
          "The record does not fit the current schema: " + mismatch,
          records.getRowCount());
      return null;
    }
    return new Junction.Output(
        records.withBatch(records.batch().project(schema)), routes, List.of());
  }

  private @Nullable List<String> findPastRouteNames(FlowGraph flow, long revision) {
    String nodeId = source.node().nodeId();
    try {
      if (revision != routesRevision) {
        List<FlowNode> nodes =
            pastGraphs.getFlowNodes(revision, flow.getIngestor().nodeId(), List.of(nodeId));
        pastRouteNames =
            nodes.isEmpty() ? source.node().routeNames() : nodes.getLast().routeNames();
        routesRevision = revision;
      }
      return pastRouteNames;
    } catch (PastGraphs.UnavailableException e) {
      gapListener.accept(
          "Cannot read the routes in the log of " + nodeId + ", because " + e.getMessage());
      return null;
    }
  }
}

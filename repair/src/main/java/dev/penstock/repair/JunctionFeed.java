package dev.penstock.repair;

import static dev.penstock.repair.Results.awaitResult;

import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Junction;
import dev.penstock.repair.FeedLedger.Pass;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a stateful junction the records of one log that it has missed: those that reach it now, and
 * under their own revision neither reached it nor became dead letters on the way, unless an earlier
 * replay has appended them. Blocks; confined to one thread.
 */
final class JunctionFeed {
  /** A flow at an earlier revision, and the stateful junctions in it that stand for this one. */
  private record PastFlow(List<FlowNode> nodes, @Nullable FlowNode start, Set<String> counterIds) {}

  private record PastFlowKey(long revision, long ingestorKey, long startKey) {}

  private final RepairContext context;
  private final PastGraphs pastGraphs;
  private final Function<FlowNode, Junction> junctions;
  private final long junctionKey;
  private final String junctionId;
  private final Consumer<String> gapListener;
  private final FeedLedger ledger;
  private final Map<PastFlowKey, PastFlow> pastFlows = new HashMap<>();
  private @Nullable Map<Long, Long> reprocessedRevisions;

  JunctionFeed(
      RepairContext context,
      PastGraphs pastGraphs,
      Function<FlowNode, Junction> junctions,
      FlowNode junction,
      SliceItem.Location log,
      Consumer<String> gapListener) {
    this.context = context;
    this.pastGraphs = pastGraphs;
    this.junctions = junctions;
    this.gapListener = gapListener;
    junctionKey = junction.nodeKey();
    junctionId = junction.nodeId();
    ledger = new FeedLedger(context, log, junction);
  }

  /** Leaves rows that the replay does not consider to a later one. */
  void deferTokens(long start, long end) {
    ledger.deferTokens(start, end);
  }

  /** Queues the missed rows of {@code input}, whose row 0 has {@code firstToken}. */
  void addInput(ReplayInput input, long firstToken) {
    int rowCount = input.rows().records().getRowCount();
    List<FlowNode> nodes = input.flow().nodes();
    FlowNode junction =
        nodes.stream().filter(node -> node.nodeKey() == junctionKey).findAny().orElse(null);
    if (junction == null) {
      return;
    }
    List<Records> arrivals = new ArrayList<>();
    input.evaluateRows(
        junctions,
        nodes,
        input.node(),
        numberRows(input.rows()),
        outputs -> {
          Junction.Output arrived = outputs.get(junctionKey);
          if (arrived != null && arrived.records().getRowCount() > 0) {
            arrivals.add(arrived.records());
          }
        });
    BitSet counted = arrivals.isEmpty() ? new BitSet() : findCountedRows(input, junction);
    if (counted == null) {
      ledger.deferTokens(firstToken, firstToken + rowCount);
      return;
    }
    ReplayAppender.Target target =
        new ReplayAppender.Target(input.flow().getIngestor().nodeKey(), junction, null);
    long originKey = FlowNode.getNodeKey(input.rows().records().origin().partitionId());
    BitSet missed = new BitSet();
    arrivals.forEach(records -> Arrays.stream(records.originRows()).forEach(missed::set));
    missed.andNot(counted);
    List<Pass> passes =
        ledger.getPasses(originKey, junction, pastGraphs.getCurrentRevision(), firstToken);
    @Nullable Pass[] owners = selectOwners(input, firstToken, missed, passes, target);
    for (Pass pass : passes) {
      // An earlier version covers only the rows that are appended for it now.
      boolean isCurrent = pass.signature().equals(junction.signature());
      for (int row = 0; row < rowCount; row++) {
        if (!pass.equals(owners[row]) && (!isCurrent || missed.get(row))) {
          pass.appender().deferTokens(firstToken + row, firstToken + row + 1);
        }
      }
      for (Records records : arrivals) {
        int[] rows =
            IntStream.range(0, records.getRowCount())
                .filter(row -> pass.equals(owners[records.originRows()[row]]))
                .toArray();
        if (rows.length > 0) {
          long[] tokens =
              Arrays.stream(rows)
                  .mapToLong(row -> firstToken + records.originRows()[row])
                  .toArray();
          pass.appender().addRows(target, originKey, records.selectRows(rows, rows.length), tokens);
        }
      }
    }
  }

  /**
   * Appends the queued rows, which are all those below {@code endOffset}, and counts the new ones.
   */
  long appendRows(long endOffset) {
    return ledger.appendRows(ReplayAppender.createToken(endOffset, 0));
  }

  /**
   * Removes from {@code missed} the rows that have been appended, and returns the pass that appends
   * each of the others: the one that was interrupted at the row, because the partitions recognize
   * only its tokens, or else the current one. A row without a pass has been reported as a gap.
   */
  private @Nullable Pass[] selectOwners(
      ReplayInput input,
      long firstToken,
      BitSet missed,
      List<Pass> passes,
      ReplayAppender.Target target) {
    @Nullable Pass[] owners = new Pass[input.rows().records().getRowCount()];
    BitSet unknown = new BitSet();
    Pass current = null;
    for (Pass pass : passes) {
      BitSet rows = new BitSet();
      missed.stream().filter(row -> pass.appender().hasIntent(firstToken + row)).forEach(rows::set);
      if (pass.signature().equals(target.node().signature())) {
        current = pass;
      } else if (!rows.isEmpty()) {
        try {
          rows.and(findArrivingRows(input, target.node(), pass.revision()));
        } catch (PastGraphs.UnavailableException e) {
          reportGap(String.valueOf(e.getMessage()));
          unknown.or(rows);
          continue;
        }
      }
      for (int row : rows.stream().toArray()) {
        if (pass.appender().isReplayed(firstToken + row)) {
          missed.clear(row);
        } else if (owners[row] != null) {
          unknown.set(row);
        }
        owners[row] = pass;
      }
    }
    long originKey = FlowNode.getNodeKey(input.rows().records().origin().partitionId());
    for (int row = 0; row < owners.length; row++) {
      Pass owner = owners[row] != null ? owners[row] : Objects.requireNonNull(current);
      boolean isUncertain =
          missed.get(row)
              && (unknown.get(row)
                  || owner.appender().isUncertain(firstToken + row, originKey, target));
      if (isUncertain) {
        reportGap("an earlier replay may have appended records of revision " + input.getRevision());
      }
      owners[row] = missed.get(row) && !isUncertain ? owner : null;
    }
    return owners;
  }

  /** Returns the rows that reached the junction in a replay at {@code revision}. */
  private BitSet findArrivingRows(ReplayInput input, FlowNode junction, long revision)
      throws PastGraphs.UnavailableException {
    PastFlow past = getPastFlow(input, junction, revision);
    String pastId = pastGraphs.getPastId(junctionId, revision);
    FlowNode start = past.start();
    Junction.Output rows = start == null ? null : input.convertRows(start);
    BitSet arriving = new BitSet();
    if (start != null && rows != null) {
      input.evaluateRows(
          junctions,
          past.nodes(),
          start,
          numberRows(rows),
          outputs -> {
            for (FlowNode node : past.nodes()) {
              Junction.Output output = outputs.get(node.nodeKey());
              if (output != null && node.nodeId().equals(pastId)) {
                Arrays.stream(output.records().originRows()).forEach(arriving::set);
              }
            }
          });
    }
    return arriving;
  }

  private static Junction.Output numberRows(Junction.Output output) {
    return new Junction.Output(
        ReplayAppender.numberRows(output.records()), output.routes(), List.of());
  }

  /**
   * Returns the rows that the junction has counted or that are dead letters, or null if unknown.
   */
  private @Nullable BitSet findCountedRows(ReplayInput input, FlowNode junction) {
    PastFlow past;
    try {
      past = getPastFlow(input, junction, input.getRevision());
    } catch (PastGraphs.UnavailableException e) {
      reportGap(String.valueOf(e.getMessage()));
      return null;
    }
    BitSet counted = new BitSet();
    Records records = input.storedRows().records();
    FlowNode start = past.start();
    if (start != null) {
      Set<String> failedIds = new HashSet<>();
      input.evaluateRows(
          junctions,
          past.nodes(),
          start,
          numberRows(input.storedRows()),
          outputs -> {
            for (FlowNode node : past.nodes()) {
              Junction.Output output = outputs.get(node.nodeKey());
              if (output != null) {
                output.failures().stream().map(RecordFailure::id).forEach(failedIds::add);
                if (past.counterIds().contains(node.nodeId())
                    && (input.isNodeInput() || !node.equals(start))) {
                  Arrays.stream(output.records().originRows()).forEach(counted::set);
                }
              }
            }
          });
      markFailedRows(records, failedIds, counted);
    }
    if (counted.cardinality() < records.getRowCount() && mayBeReprocessed(input)) {
      reportGap("its backlog of revision " + input.getRevision() + " may have been reprocessed");
      return null;
    }
    return counted;
  }

  /** A failure's id is that of its row, possibly with suffixes. */
  private static void markFailedRows(Records records, Set<String> failedIds, BitSet rows) {
    Set<String> prefixes = new HashSet<>(failedIds);
    for (String id : failedIds) {
      for (int end = id.indexOf('/'); end >= 0; end = id.indexOf('/', end + 1)) {
        prefixes.add(id.substring(0, end));
      }
    }
    for (int row = 0; !prefixes.isEmpty() && row < records.getRowCount(); row++) {
      if (prefixes.contains(records.getId(row))) {
        rows.set(row);
      }
    }
  }

  private boolean mayBeReprocessed(ReplayInput input) {
    if (reprocessedRevisions == null) {
      reprocessedRevisions =
          awaitResult(context.control().getNodeFlows(junctionId)).reprocessedRevisions();
    }
    long originKey = FlowNode.getNodeKey(input.rows().records().origin().partitionId());
    return input.getRevision() < reprocessedRevisions.getOrDefault(originKey, 0L);
  }

  /** A new junction must not pass on a record that a stateful one behind it has already counted. */
  private PastFlow getPastFlow(ReplayInput input, FlowNode junction, long revision)
      throws PastGraphs.UnavailableException {
    FlowNode ingestor = input.flow().getIngestor();
    PastFlowKey key = new PastFlowKey(revision, ingestor.nodeKey(), input.node().nodeKey());
    PastFlow past = pastFlows.get(key);
    if (past != null) {
      return past;
    }
    Set<String> nodeIds = new HashSet<>(Set.of(junctionId));
    Set<String> counterIds =
        listStatefulIds(pastGraphs.getFlowNodes(revision, ingestor.nodeId(), nodeIds));
    if (!counterIds.contains(pastGraphs.getPastId(junctionId, revision))) {
      List<FlowNode> related =
          awaitResult(context.control().getDownstreamFlows(junctionId, ingestor.nodeKey()));
      nodeIds.addAll(listStatefulIds(FlowPaths.listDownstream(related, junctionKey)));
      counterIds = listStatefulIds(pastGraphs.getFlowNodes(revision, ingestor.nodeId(), nodeIds));
    }
    FlowPaths.listUpstream(input.flow().nodes(), junction)
        .forEach(node -> nodeIds.add(node.nodeId()));
    List<FlowNode> nodes = pastGraphs.getFlowNodes(revision, ingestor.nodeId(), nodeIds);
    String startId = pastGraphs.getPastId(input.node().nodeId(), revision);
    past =
        new PastFlow(
            nodes,
            nodes.stream().filter(node -> node.nodeId().equals(startId)).findAny().orElse(null),
            counterIds);
    pastFlows.put(key, past);
    return past;
  }

  private static Set<String> listStatefulIds(List<FlowNode> nodes) {
    return Set.copyOf(
        nodes.stream().filter(FlowEvaluator::isStateful).map(FlowNode::nodeId).toList());
  }

  private void reportGap(String cause) {
    gapListener.accept(
        "Cannot tell which records " + junctionId + " has counted, because " + cause);
  }
}

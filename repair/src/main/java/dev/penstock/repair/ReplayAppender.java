package dev.penstock.repair;

import static dev.penstock.repair.Results.awaitResult;

import dev.penstock.connectors.session.UndecodableMessages;
import dev.penstock.control.api.ControlException.Code;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.BatchCodec;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.api.RangeSet;
import dev.penstock.engine.entry.StateUpdate.ReplayedTokens;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.operator.RecordMerger;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Appends replayed rows to their ingestor's partitions, as the input of one node, each exactly
 * once. Blocks; confined to one thread.
 *
 * <p>A row's <em>token</em> is its address in the log that it is read from. A partition stores the
 * tokens with the rows, and drops the rows of a repeated request. The source log gets the tokens
 * afterwards, because it may outlive the partitions.
 */
final class ReplayAppender {
  private static final int TOKEN_INDEX_BITS = 22;
  private static final String SOURCE_SUFFIX = "/source";
  private static final int MAX_RANGE_COUNT = 1 << 16;
  private static final long MAX_ENTRY_BYTES = 32 << 20;
  private static final int MAX_ATTEMPT_COUNT = 40;
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * The version of a node in the flow of one ingestor.
   *
   * @param source if not null, the ingestor's source accepts the rows, and drops repeated readings
   */
  record Target(long ingestorKey, FlowNode node, @Nullable UndecodableMessages source) {}

  private record Part(Records records, long[] tokens) {}

  private final RepairContext context;
  private final SliceItem.Location sourceLog;
  private final Supplier<Inspector.Ledger> ledgerReader;
  private final Map<Target, List<Part>> partsByTarget = new LinkedHashMap<>();
  private final Set<String> intentNames = new TreeSet<>();
  private final TreeMap<Long, Long> deferredEndsByStart = new TreeMap<>();
  private final Map<String, RangeSet> intentsByScope = new HashMap<>();
  private final RangeSet replayedTokens = new RangeSet();
  private Inspector.@Nullable Ledger ledger;

  /** Creates an appender whose caller adds or defers every row from {@code startToken} on. */
  ReplayAppender(
      RepairContext context,
      SliceItem.Location sourceLog,
      Supplier<Inspector.Ledger> ledgerReader,
      long startToken) {
    this.context = context;
    this.sourceLog = sourceLog;
    this.ledgerReader = ledgerReader;
    deferTokens(0, startToken);
  }

  static Inspector.Ledger readLedger(
      RepairContext context, SliceItem.Location log, String scopeName) {
    return awaitResult(context.inspector().readLedger(log.primary(), log.logId(), scopeName));
  }

  static long createToken(long offset, int index) {
    return (Math.min(offset, Long.MAX_VALUE >> TOKEN_INDEX_BITS) << TOKEN_INDEX_BITS) + index;
  }

  /** Returns {@code records} with a record number for each row, and with the ids that they had. */
  static Records numberRows(Records records) {
    int[] rows = IntStream.range(0, records.getRowCount()).toArray();
    return records
        .withOriginRows(rows)
        .withSuffixes(
            createStrings(
                IntStream.of(rows)
                    .mapToObj(row -> Records.ID_MARKER + records.getId(row))
                    .toList()));
  }

  static BytesColumn createStrings(List<String> values) {
    Schema schema = Schema.of(new Field("value", FieldType.STRING, false));
    return (BytesColumn)
        Batch.fromRows(schema, values.stream().map(List::of).toList()).columns().getFirst();
  }

  /** Returns the end of the source log when this appender first used it. */
  long getEndOffset() {
    return getLedger().endOffset();
  }

  boolean isReplayed(long token) {
    getLedger();
    return replayedTokens.contains(token);
  }

  /**
   * Returns whether an interrupted replay may have appended the row to partitions that have since
   * been replaced, and so cannot recognize it.
   *
   * @param originKey the ingestor that accepted the record
   */
  boolean isUncertain(long token, long originKey, Target target) {
    String scope = getLedger().scope();
    // A source log that was itself the destination has the tokens of the rows that it got.
    String ownIntent = scope + originKey + ">" + FlowNode.getNodeKey(sourceLog.logId());
    for (Map.Entry<String, RangeSet> intent : intentsByScope.entrySet()) {
      if (intent.getValue().contains(token)
          && !intent.getKey().equals(ownIntent)
          && intent.getKey().startsWith(scope + originKey + ">")
          && !intent.getKey().equals(scope + formatIntent(originKey, target))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a replay has begun to append the row, and may have finished. */
  boolean hasIntent(long token) {
    getLedger();
    return intentsByScope.values().stream().anyMatch(tokens -> tokens.contains(token));
  }

  boolean hasQueuedRows() {
    return !partsByTarget.isEmpty();
  }

  /** Leaves the tokens {@code [start, end)}, which follow all deferred ones, to a later replay. */
  void deferTokens(long start, long end) {
    if (start < end) {
      Map.Entry<Long, Long> last = deferredEndsByStart.lastEntry();
      deferredEndsByStart.put(
          last != null && last.getValue() == start ? last.getKey() : start, end);
    }
  }

  /** Queues rows that {@link #numberRows} has given their ids. */
  void addRows(Target target, long originKey, Records records, long[] tokens) {
    partsByTarget.computeIfAbsent(target, _ -> new ArrayList<>()).add(new Part(records, tokens));
    intentNames.add(formatIntent(originKey, target));
  }

  /**
   * Appends the queued rows, which are all those below {@code endToken}. Returns how many were new.
   */
  long appendRows(long endToken) {
    ReplayedTokens covered = partsByTarget.isEmpty() ? null : computeCoveredTokens(endToken);
    if (!deferredEndsByStart.isEmpty()) {
      deferredEndsByStart.headMap(deferredEndsByStart.lastKey()).clear();
    }
    if (covered == null) {
      return 0;
    }
    addTokens(
        intentNames.stream()
            .map(name -> new ReplayedTokens(covered.scope() + name, covered.bounds()))
            .toList());
    long rowCount = 0;
    for (Map.Entry<Target, List<Part>> entry : partsByTarget.entrySet()) {
      rowCount += appendToIngestor(entry.getKey(), concatenateParts(entry.getValue()), covered);
    }
    addTokens(List.of(covered));
    partsByTarget.clear();
    intentNames.clear();
    return rowCount;
  }

  private static String formatIntent(long originKey, Target target) {
    return originKey + ">" + target.ingestorKey() + (target.source() == null ? "" : SOURCE_SUFFIX);
  }

  private Inspector.Ledger getLedger() {
    if (ledger == null) {
      ledger = ledgerReader.get();
      for (ReplayedTokens entry : ledger.entries()) {
        if (entry.scope().equals(ledger.scope())) {
          replayedTokens.addBounds(entry.bounds());
        } else {
          intentsByScope.put(entry.scope(), RangeSet.of(entry.bounds()));
        }
      }
    }
    return ledger;
  }

  /** Extends each queued token to the nearest deferred ones, so that a ledger has few ranges. */
  private ReplayedTokens computeCoveredTokens(long endToken) {
    String scope = getLedger().scope();
    RangeSet covered = new RangeSet();
    for (Part part : partsByTarget.values().stream().flatMap(List::stream).toList()) {
      for (long token : part.tokens()) {
        if (!covered.contains(token)) {
          Map.Entry<Long, Long> previous = deferredEndsByStart.floorEntry(token);
          covered.addRange(
              previous == null ? 0 : previous.getValue(),
              Math.min(
                  endToken,
                  Objects.requireNonNullElse(deferredEndsByStart.higherKey(token), endToken)));
        }
      }
    }
    replayedTokens.addBounds(covered.toBounds());
    if (replayedTokens.getRangeCount() > MAX_RANGE_COUNT) {
      throw new RepairException(
          Code.CONFLICT,
          "Too many records that fail or are left out lie between the replayed ones: maxRangeCount=%d. Fix or purge them first"
              .formatted(MAX_RANGE_COUNT));
    }
    return new ReplayedTokens(scope, covered.toBounds());
  }

  private void addTokens(List<ReplayedTokens> tokens) {
    awaitResult(context.inspector().addTokens(sourceLog.primary(), sourceLog.logId(), tokens));
  }

  /** With equal origin rows, a merge keeps the order of the parts. */
  private static Part concatenateParts(List<Part> parts) {
    return new Part(
        RecordMerger.merge(
            parts.stream()
                .map(Part::records)
                .map(records -> records.withOriginRows(new int[records.getRowCount()]))
                .toList()),
        parts.stream().flatMapToLong(part -> Arrays.stream(part.tokens())).toArray());
  }

  /**
   * A partition refuses rows while it lacks, or has passed, the revision that they were sent for.
   */
  private long appendToIngestor(Target target, Part all, ReplayedTokens covered) {
    long rowCount = 0;
    Set<Integer> finishedIndexes = new TreeSet<>();
    for (int attempt = 1; ; attempt++) {
      NodeFlows flows = awaitResult(context.control().getNodeFlows(target.node().nodeId()));
      List<SliceItem.Location> partitions = findFlow(flows, target).getLogs(target.ingestorKey());
      Map<Integer, List<Integer>> rowsByIndex =
          IntStream.range(0, all.records().getRowCount())
              .boxed()
              .collect(
                  Collectors.groupingBy(row ->
                      target.source() != null
                          ? 0
                          : Keys.selectPartition(
                              all.records().getSinkKeys(), row, partitions.size())));
      rowsByIndex.keySet().removeAll(finishedIndexes);
      String refusal = null;
      for (Map.Entry<Integer, List<Integer>> rows : rowsByIndex.entrySet()) {
        SliceItem.Location partition = partitions.get(rows.getKey());
        Inspector.ReplayedRows request =
            createRequest(flows, target, partition.logId(), all, rows.getValue(), covered);
        Inspector.AppendedRows result =
            awaitResult(context.inspector().appendReplayed(partition.primary(), request));
        rowCount += result.rowCount();
        if (result.refusal() == null) {
          finishedIndexes.add(rows.getKey());
        } else {
          refusal = result.refusal();
        }
      }
      if (refusal == null) {
        return rowCount;
      } else if (attempt == MAX_ATTEMPT_COUNT) {
        throw new RepairException(
            Code.UNAVAILABLE,
            "Cannot append the replayed records of " + target.node().nodeId() + ": " + refusal);
      }
      LockSupport.parkNanos(RETRY_NANOS);
    }
  }

  private static FlowGraph findFlow(NodeFlows flows, Target target) {
    return flows.flows().stream()
        .filter(flow -> flow.getIngestor().nodeKey() == target.ingestorKey())
        .filter(flow -> flow.nodes().getLast().signature().equals(target.node().signature()))
        .findAny()
        .orElseThrow(() ->
            new RepairException(
                Code.UNAVAILABLE,
                target.node().nodeId() + " has changed during the replay; repeat the request"));
  }

  private static Inspector.ReplayedRows createRequest(
      NodeFlows flows,
      Target target,
      long partitionId,
      Part all,
      List<Integer> rows,
      ReplayedTokens covered) {
    Records records =
        all.records().selectRows(rows.stream().mapToInt(Integer::intValue).toArray(), rows.size());
    if (records.getSizeBytes() > MAX_ENTRY_BYTES) {
      throw new RepairException(
          Code.CONFLICT,
          "The replayed input of %s for one log entry is too large: sizeBytes=%d, maxBytes=%d"
              .formatted(target.node().nodeId(), records.getSizeBytes(), MAX_ENTRY_BYTES));
    }
    return new Inspector.ReplayedRows(
        partitionId,
        target.node().kind() == NodeKind.INGESTOR ? 0 : target.node().nodeKey(),
        flows.segments().stream()
            .filter(segment -> segment.ingestorKey() == target.ingestorKey())
            .mapToLong(NodeFlows.Segment::openRevision)
            .max()
            .orElse(0),
        flows.revision(),
        BatchCodec.encodeRecords(records),
        rows.stream().mapToLong(row -> all.tokens()[row]).toArray(),
        // The partition gets the tokens of one page once with each kind of row.
        target.source() == null
            ? covered
            : new ReplayedTokens(covered.scope() + SOURCE_SUFFIX, covered.bounds()),
        target.node().nodeId(),
        target.source() == null ? new long[0] : target.source().hashRows(records.batch()));
  }
}

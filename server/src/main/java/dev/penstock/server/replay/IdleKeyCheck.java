package dev.penstock.server.replay;

import com.google.common.hash.Hashing;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Records;
import dev.penstock.graph.FlowNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Finds the junctions before a window in which a key has reached {@code idleTimeout}. No log stores
 * when the live junction then released its rows, and that time decides where the window's own idle
 * timeout divides it. Confined to one thread.
 */
final class IdleKeyCheck {
  /** An estimate for a boxed entry of a {@link HashMap}. */
  static final int BYTES_PER_KEY = 80;

  /** The ingest times of one junction's input. */
  private static final class Arrivals {
    final String nodeId;
    final long idleNanos;
    final Set<Long> inputKeys = new HashSet<>();
    final Map<Long, Long> lastNanosByKeyHash = new HashMap<>();
    boolean hasIdleKey;
    boolean precedesWindow;

    Arrivals(FlowNode node) {
      nodeId = node.nodeId();
      idleNanos = WarmUpPlanner.getIdleNanos(node);
    }
  }

  private final ReplayContext context;
  private final Map<Long, Arrivals> arrivalsByNodeKey = new LinkedHashMap<>();

  /** {@link #hasIdleKey} also answers for the junctions {@code holderKeys}. */
  IdleKeyCheck(ReplayContext context, Set<Long> holderKeys) {
    this.context = context;
    context.flows.flows().forEach(flow -> addHolders(flow, holderKeys));
  }

  private void addHolders(FlowGraph flow, Set<Long> holderKeys) {
    Map<String, Long> keysBySignature = new HashMap<>();
    flow.nodes().forEach(node -> keysBySignature.put(node.signature(), node.nodeKey()));
    Set<String> signaturesBeforeWindow = new HashSet<>();
    for (FlowNode node : flow.nodes().reversed()) {
      boolean precedesWindow = signaturesBeforeWindow.contains(node.signature());
      for (FlowNode.Input input : node.inputs()) {
        if (precedesWindow || node.getLogic().hasWindow()) {
          signaturesBeforeWindow.add(input.signature());
        }
        Long inputKey = keysBySignature.get(input.signature());
        if ((precedesWindow || holderKeys.contains(node.nodeKey()))
            && node.holdsRows()
            && inputKey != null) {
          Arrivals arrivals =
              arrivalsByNodeKey.computeIfAbsent(node.nodeKey(), _ -> new Arrivals(node));
          arrivals.inputKeys.add(inputKey);
          arrivals.precedesWindow |= precedesWindow;
        }
      }
    }
  }

  /** Registers the outputs of the node {@code nodeKey} at the ingest time {@code nowNanos}. */
  void addRecords(long nodeKey, Records records, long nowNanos) {
    for (Arrivals arrivals : arrivalsByNodeKey.values()) {
      if (!arrivals.inputKeys.contains(nodeKey)) {
        continue;
      }
      for (int row = 0; row < records.getRowCount() && !arrivals.hasIdleKey; row++) {
        Long lastNanos = arrivals.lastNanosByKeyHash.put(hashKey(records, row), nowNanos);
        arrivals.hasIdleKey = lastNanos != null && nowNanos - lastNanos >= arrivals.idleNanos;
      }
    }
  }

  static long hashKey(Records records, int row) {
    return switch (records.keys()) {
      case LongColumn keys -> keys.values()[row];
      case BytesColumn keys ->
          Hashing.farmHashFingerprint64()
              .hashBytes(keys.data(), keys.offsets()[row], keys.getLength(row))
              .asLong();
    };
  }

  long getMemoryBytes() {
    return arrivalsByNodeKey.values().stream()
        .mapToLong(arrivals -> (long) BYTES_PER_KEY * arrivals.lastNanosByKeyHash.size())
        .sum();
  }

  boolean hasIdleKey(FlowNode holder, long nowNanos) {
    Arrivals arrivals = arrivalsByNodeKey.get(holder.nodeKey());
    return arrivals != null && hasIdleKey(arrivals, nowNanos);
  }

  private static boolean hasIdleKey(Arrivals arrivals, long nowNanos) {
    return arrivals.hasIdleKey
        || arrivals.lastNanosByKeyHash.values().stream()
            .anyMatch(lastNanos -> nowNanos - lastNanos >= arrivals.idleNanos);
  }

  /** Reports a gap if a key has been idle at any time up to {@code nowNanos}. */
  void reportIdleKeys(long nowNanos) {
    for (Arrivals arrivals : arrivalsByNodeKey.values()) {
      if (arrivals.precedesWindow && hasIdleKey(arrivals, nowNanos)) {
        context.reportGap(
            "A key has reached the idleTimeout of %s, so a later window can be divided into other parts than in the live graph, and count a record twice"
                .formatted(arrivals.nodeId));
      }
    }
  }
}

package dev.penstock.engine.program;

import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeIds;
import dev.penstock.graph.NodeKind;
import dev.penstock.operator.Junction;
import dev.penstock.operator.step.JunctionCompiler;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Worker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The node versions in a server's slice, which it compiles off the event loop on first use. */
public final class Programs {
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final class Slot {
    final FlowNode node;
    @Nullable Junction junction;
    @Nullable Program program;
    @Nullable String error;
    boolean isCompiling;

    Slot(FlowNode node) {
      this.node = node;
    }
  }

  private final EventLoop loop;
  private final JunctionCompiler compiler;
  private final Worker expressionWorker;
  private final Worker tableWorker;
  private final Worker standbyWorker;
  private final Map<String, Slot> slots = new HashMap<>(); private long changeCount;
  private final Map<String, Set<Runnable>> waiters = new HashMap<>();

  /** A node has a version for each ingestor, and all of them have one logic. */
  private final Map<String, JsonNode> logicByJson = new WeakHashMap<>();

  public Programs(EventLoop loop, JunctionCompiler compiler) {
    this.loop = loop;
    this.compiler = compiler;
    expressionWorker = loop.createWorker("compiler");
    tableWorker = loop.createWorker("table-compiler");
    standbyWorker = loop.createWorker("standby-compiler");
  }

  public void putNode(FlowNode node) {
    slots.putIfAbsent(node.signature(), new Slot(node));
    wakeWaiters(node.signature());
  }

  public void removeNode(String signature) {
    slots.remove(signature); changeCount++;
    waiters.remove(signature);
  }

  /** Returns the program, or null after arranging for {@code onChange} to run when to ask again. */
  public @Nullable Program find(String signature, Runnable onChange) {
    return link(signature, onChange, new HashSet<>());
  }

  /**
   * Returns {@link Program#listInputLogIds} as far as the slice has the nodes, without compiling.
   */
  public Collection<Long> listInputLogIds(String signature, long partitionId) {
    Slot start = slots.get(signature);
    if (start != null && start.program != null) {
      return start.program.listInputLogIds(partitionId);
    }
    Set<Long> logIds = new TreeSet<>();
    Set<String> visited = new HashSet<>();
    ArrayDeque<FlowNode.Input> unvisited =
        new ArrayDeque<>(start == null ? List.of() : start.node.inputs());
    while (!unvisited.isEmpty()) {
      Slot slot = slots.get(unvisited.remove().signature());
      if (slot != null && slot.node.ownsLog()) {
        logIds.add(slot.node.getLogId(partitionId));
      } else if (slot != null && visited.add(slot.node.signature())) {
        unvisited.addAll(slot.node.inputs());
      }
    }
    return logIds;
  }

  public Map<String, Long> getTableBytesByPipeline() {
    return compiler.getTableBytesByPipeline();
  }

  /** Returns why each evaluation of {@code program} would load its lookup tables again, or null. */
  public @Nullable String findTableShortage(Program program) {
    return compiler.findTableShortage(program.getLookupJunctions());
  }

  /** Returns why the node version or one upstream of it cannot be compiled, or null. */
  public @Nullable String findError(String signature) {
    ArrayDeque<String> unvisited = new ArrayDeque<>(List.of(signature));
    Set<String> visited = new HashSet<>();
    while (!unvisited.isEmpty()) {
      Slot slot = slots.get(unvisited.remove());
      if (slot != null && slot.program == null && visited.add(slot.node.signature())) {
        if (slot.error != null) {
          return slot.error;
        }
        slot.node.inputs().forEach(input -> unvisited.add(input.signature()));
      }
    }
    return null;
  }

  /** Returns the compiled junctions by signature, except those that load a lookup table. */
  Map<String, FlowNode> getPrecompilableJunctions() {
    Map<String, FlowNode> junctions = new HashMap<>();
    slots.forEach((signature, slot) -> {
      if (slot.junction != null && !hasLookup(slot.node)) {
        junctions.put(signature, slot.node);
      }
    });
    return junctions;
  }

  /** Returns a number that grows whenever {@link #getPrecompilableJunctions} may have changed. */
long getChangeCount() { return changeCount; }

/** Fills the compiler's caches. A failure recurs, and is reported, when the junction is used. */
  void precompileJunction(FlowNode node) {
    standbyWorker.submit(() -> compileJunction(node), _ -> {}, _ -> {});
  }

  private @Nullable Program link(String signature, Runnable onChange, Set<String> unready) {
    Slot slot = slots.get(signature);
    if (slot == null) {
      addWaiter(signature, onChange);
      return null;
    }
    if (slot.program != null || !unready.add(signature)) {
      return slot.program;
    }
    FlowNode node = slot.node;
    boolean isReady = node.kind() != NodeKind.JUNCTION || slot.junction != null;
    if (!isReady) {
      addWaiter(signature, onChange);
      compile(slot);
    }
    List<Program.Edge> edges = new ArrayList<>();
    for (FlowNode.Input input : node.inputs()) {
      Slot source = slots.get(input.signature());
      boolean ownsLog = source != null && source.node.ownsLog();
      Program program = ownsLog ? null : link(input.signature(), onChange, unready);
      if (source != null && (ownsLog || program != null)) {
        edges.add(Program.Edge.create(input, source.node, program));
      }
    }
    if (isReady && edges.size() == node.inputs().size()) {
      slot.program =
          new Program(
              node,
              logicByJson.computeIfAbsent(node.logicJson(), JsonMapper.shared()::readTree),
              slot.junction,
              edges);
    }
    return slot.program;
  }

  private void compile(Slot slot) {
    if (slot.isCompiling) {
      return;
    }
    slot.isCompiling = true;
    FlowNode node = slot.node;
    // Loading a lookup table can take seconds, which must not delay other changes.
    Worker worker = hasLookup(node) ? tableWorker : expressionWorker;
    worker.submit(
        () -> compileJunction(node),
        junction -> {
          slot.junction = junction; changeCount++;
          slot.error = null;
          wakeWaiters(node.signature());
        },
        error -> {
          slot.error = node.nodeId() + ": " + error.getMessage();
          wakeWaiters(node.signature());
          loop.schedule(
              RETRY_NANOS,
              () -> {
                slot.isCompiling = false;
                slot.error = null;
                wakeWaiters(node.signature());
              });
        });
  }

  static boolean hasLookup(FlowNode node) {
    return node.logicJson().contains("\"lookup\"");
  }

  /** Runs on a worker. */
  private Junction compileJunction(FlowNode node) {
    return compiler.compile(
        JsonMapper.shared().readTree(node.logicJson()),
        node.inputSchema(),
        NodeIds.getPipeline(node.nodeId()));
  }

  private void addWaiter(String signature, Runnable onChange) {
    waiters.computeIfAbsent(signature, _ -> new LinkedHashSet<>()).add(onChange);
  }

  private void wakeWaiters(String signature) {
    Set<Runnable> woken = waiters.remove(signature);
    if (woken != null) {
      woken.forEach(Runnable::run);
    }
  }
}

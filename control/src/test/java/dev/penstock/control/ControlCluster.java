package dev.penstock.control;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ClusterView;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.ControlException;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.control.api.ServerInfo;
import dev.penstock.control.leader.ColdBackup;
import dev.penstock.control.protocol.ObservedState;
import dev.penstock.core.Problem;
import dev.penstock.core.connector.Connectors;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.data.Schema;
import dev.penstock.graph.Operation;
import dev.penstock.graph.Planner;
import dev.penstock.operator.step.JunctionCompiler;
import dev.penstock.runtime.Network;
import dev.penstock.simulation.SimulatedProcess;
import dev.penstock.simulation.Simulation;
import dev.penstock.slice.SliceItem;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Three control servers, data servers in three zones, and a gateway that only makes calls. */
final class ControlCluster {
  static final String SECRET = "bootstrap-secret";
  static final List<String> CONTROLLERS = List.of("c0", "c1", "c2");
  static final Planner PLANNER =
      new Planner(
          new JunctionCompiler(_ -> "id,name\n1,a\n".getBytes(StandardCharsets.UTF_8)),
          new UrlConnectors());

  final Simulation simulation;
  ColdBackup coldBackup;
  final FakeDataPlane.Shared shared = new FakeDataPlane.Shared();

  /** What each data server reads from its disk when it starts. */
  final Map<String, ObservedState> storedStates = new HashMap<>();

  private final Map<String, ControlAgent> agents = new TreeMap<>();
  private final Map<String, FakeDataPlane> dataPlanes = new TreeMap<>();
  private final Map<String, Network.Endpoint<Traffic>> endpoints = new HashMap<>();
  private final int minDataServerCount;
  private int changeCount;

  record Traffic() {}

  private static final class UrlConnectors implements Connectors {
    @Override
    public List<Problem> validateEmitter(JsonNode emitter, Schema schema) {
      return List.of();
    }

    @Override
    public List<Problem> validateSource(JsonNode ingestor, Schema schema) {
      return List.of();
    }

    @Override
    public String getDestination(JsonNode sink) {
      return sink.path("url").asString();
    }

    @Override
    public List<Problem> checkEmitter(JsonNode emitter, Schema schema) {
      return List.of();
    }

    @Override
    public SinkConnection openSink(String nodeId, JsonNode sink) {
      throw new UnsupportedOperationException("The control plane opens no sink");
    }
  }

  ControlCluster(long seed, int dataServerCount) {
    this(seed, dataServerCount, Math.min(3, dataServerCount));
  }

  ControlCluster(long seed, int dataServerCount, int minDataServerCount) {
    this.minDataServerCount = minDataServerCount;
    simulation = new Simulation(seed);
    CONTROLLERS.forEach(
        name -> simulation.addControlServer(name, p -> startServer(p, true, false, "")));
    simulation.addServer("gateway", p -> startServer(p, false, false, ""));
    IntStream.range(0, dataServerCount).forEach(this::addDataServer);
    simulation.startAll();
    waitUntil(() ->
        agents.size() == dataServerCount + 4
            && agents.values().stream().allMatch(agent -> agent.getClient().isReady()));
  }

  static Operation createIngestor(String nodeId, String extraJson) {
    return createNode(
        nodeId, "'kind':'ingestor','key':'k','schema':{'k':'string','v':'int'}" + extraJson);
  }

  static Operation createRelay(String nodeId, String input, String extraJson) {
    return createNode(nodeId, "'kind':'relay','inputs':['" + input + "']" + extraJson);
  }

  static Operation createFilter(String nodeId, String input, int threshold) {
    return createNode(
        nodeId,
        "'kind':'junction','inputs':['%s'],'steps':[{'filter':'v > %d'}]"
            .formatted(input, threshold));
  }

  static Operation createEmitter(String nodeId, String input, String url, String token) {
    return createNode(
        nodeId,
        "'kind':'emitter','inputs':['%s'],'sink':{'type':'http','url':'%s','token':'%s'}"
            .formatted(input, url, token));
  }

  /** Returns the nodes {@code in}, {@code filter} and {@code out} of a pipeline. */
  static List<Operation> createPipeline(String name) {
    return List.of(
        createIngestor(name + ".in", ""),
        createFilter(name + ".filter", "in", 0),
        createEmitter(name + ".out", "filter", name, ""));
  }

  static ChangeRequest createRequest(String id, List<Operation> operations) {
    return new ChangeRequest(id, "tester", "", null, null, false, operations);
  }

  static Operation createNode(String nodeId, String properties) {
    return Operation.put(nodeId, "{" + properties.replace('\'', '"') + "}");
  }

  void addDataServer(int index) {
    simulation.addServer("d" + index, p -> startServer(p, false, true, "z" + index % 3));
  }

  /** Opens a session between two data servers, as replication would. */
  void sendTraffic(String source, String target) {
    simulation
        .getServer(source)
        .getProcess()
        .execute(() -> endpoints.get(source).send(target, Network.Lane.LIVE, new Traffic()));
  }

  /** Makes the HTTP gateway of {@code server} take {@code share} of a processor. */
  void setGatewayShare(String server, double share) {
    long startNanos = simulation.getNowNanos();
    agents
        .get(server)
        .setGatewayCost(() -> (long) (share * (simulation.getNowNanos() - startNanos)));
  }

  ControlClient getClient() {
    return getClient("gateway");
  }

  ControlClient getClient(String server) {
    return agents.get(server).getClient();
  }

  void waitUntil(BooleanSupplier condition) {
    simulation.runUntil(condition, Duration.ofMinutes(2));
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    waitUntil(future::isDone);
    try {
      return future.join();
    } catch (CompletionException e) {
      throw (ControlException) e.getCause();
    }
  }

  /** Evaluates a condition that itself runs the simulation, until it holds. */
  void pollUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = simulation.getNowNanos() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (simulation.getNowNanos() > deadlineNanos) {
        throw new AssertionError("Timed out after " + timeout + ": " + simulation);
      }
      simulation.runFor(timeout.dividedBy(100));
    }
  }

  ChangeView submitChange(Operation... operations) {
    return submitChange(List.of(operations));
  }

  ChangeView submitChange(List<Operation> operations) {
    return awaitResult(
        getClient().submitChange(createRequest("change-" + ++changeCount, operations)));
  }

  void runCommand(AdminCommand command) {
    awaitResult(getClient().runCommand("tester", command));
  }

  ChangeView.State getChangeState(String changeId) {
    return awaitResult(getClient().getChange(changeId)).state();
  }

  NodePlacement getNode(String nodeId) {
    return awaitResult(getClient().getNode(nodeId));
  }

  NodePlacement.Instance getInstance(String nodeId) {
    return getNode(nodeId).instances().getFirst();
  }

  String getPrimary(String nodeId) {
    return getInstance(nodeId).primary();
  }

  ClusterView.Server getServer(String name) {
    return awaitResult(getClient().getCluster()).servers().stream()
        .filter(server -> server.info().name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the distinct items of one type in the slices of the running servers. */
  <T extends SliceItem> List<T> getItems(Class<T> type) {
    return dataPlanes.entrySet().stream()
        .filter(entry -> simulation.getServer(entry.getKey()).isRunning())
        .flatMap(entry -> entry.getValue().getItems(type).stream())
        .distinct()
        .toList();
  }

  private void startServer(SimulatedProcess process, boolean control, boolean data, String zone) {
    String name = process.getName();
    long incarnation = process.getRandom().nextLong();
    shared.incarnations.put(name, incarnation);
    if (data) {
      dataPlanes.put(
          name, new FakeDataPlane(name, process, shared, r -> agents.get(name).report(r)));
    }
    ServerInfo info = new ServerInfo(name, control, data, zone, Map.of());
    ControlAgent agent =
        new ControlAgent(
            process,
            process.getNetwork(),
            new ControlAgent.Options(info, incarnation, CONTROLLERS, SECRET),
            dataPlanes.get(name),
            _ -> {});
    agents.put(name, agent);
    if (data) {
      agent.startHealthMonitor(process.createMachineProbe(), () -> 0, () -> false);
      agent.setObservedState(
          storedStates.getOrDefault(name, ObservedState.NONE),
          observed -> storedStates.put(name, observed));
    }
    endpoints.put(name, process.getNetwork().openEndpoint(Traffic.class, (_, _) -> {}));
    if (control) {
      agent.startController(
          process, process.getConsensus(), PLANNER, minDataServerCount, coldBackup);
    }
    agent.start();
  }
}

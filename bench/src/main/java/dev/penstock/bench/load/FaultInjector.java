package dev.penstock.bench.load;

import dev.penstock.bench.history.ControlHistory;
import dev.penstock.bench.workload.LoadPlan;
import dev.penstock.bench.workload.Workload;
import dev.penstock.client.cluster.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/**
 * Faults the server processes of a local cluster, one server or zone at a time, and records every
 * fault.
 */
final class FaultInjector {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final String NODE_PREFIX = "node:";
  private static final Duration MONITOR_INTERVAL = Duration.ofSeconds(1);
  private static final long RECOVERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(90);

  /** How long the control plane may take to show a fault, and the flows to settle after one. */
  private static final long DETECTION_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** After this long, a slow server's pipelines should be normal, so the rest is reported apart. */
  private static final Duration MOVE_PERIOD = Duration.ofSeconds(5);

  private final ClusterAccess cluster;
  private final ControlApi api;
  private final RunClock clock;
  private final LoadPlan plan;
  private final Consumer<String> log;
  private final SplittableRandom random;
  private final ResourceSampler resources;
  private final List<ControlHistory.Fault> planned =
      Collections.synchronizedList(new ArrayList<>());
  private final List<ControlHistory.Fault> observed =
      Collections.synchronizedList(new ArrayList<>());
  private final Queue<Map.Entry<Long, String>> downSamples = new ConcurrentLinkedQueue<>();

  FaultInjector(
      ClusterAccess cluster, ControlApi api, RunClock clock, LoadPlan plan, Consumer<String> log)
      throws IOException {
    this.cluster = cluster;
    this.api = api;
    this.clock = clock;
    this.plan = plan;
    this.log = log;
    resources = new ResourceSampler(cluster, api, clock);
    random = new SplittableRandom(plan.getWorkload().seed());
    boolean isLocal =
        cluster.readClusterFile().servers().stream().allMatch(server -> server.pid() != null);
    if (!isLocal
        && plan.getWorkload().faults().stream()
            .anyMatch(fault -> fault.action() != Workload.FaultAction.EXTERNAL)) {
      throw new IllegalArgumentException(
          "Faults other than action=external need a local cluster; pass --set 'faults=[]'");
    }
    if (plan.getWorkload().faults().stream()
        .anyMatch(fault -> fault.action() == Workload.FaultAction.PACKET_LOSS)) {
      PacketLoss.checkSupport();
    }
  }

  /** Returns the planned faults, and the observed ones that no planned fault explains. */
  List<ControlHistory.Fault> listFaults() {
    List<ControlHistory.Fault> faults = new ArrayList<>(planned);
    for (ControlHistory.Fault fault : List.copyOf(observed)) {
      if (planned.stream()
          .noneMatch(other -> other.overlaps(fault.startNanos(), fault.endNanos()))) {
        faults.add(fault);
      }
    }
    return faults;
  }

  /** Returns the workload's overloads, with the servers that were declared down. */
  List<ControlHistory.Overload> listOverloads(long startNanos) {
    Workload workload = plan.getWorkload();
    List<ControlHistory.Overload> overloads = new ArrayList<>();
    for (Workload.Overload overload : workload.load().overloads()) {
      long fromNanos = startNanos + workload.toElapsedNanos(overload.at());
      long toNanos = startNanos + workload.toElapsedNanos(overload.getEnd());
      Integer index = overload.pipeline();
      overloads.add(
          new ControlHistory.Overload(
              index == null ? null : plan.getPipelines().get(index).name(),
              fromNanos,
              toNanos,
              plan.countOfferedReadings(overload),
              downSamples.stream()
                  .filter(sample -> sample.getKey() >= fromNanos)
                  .filter(sample -> sample.getKey() < toNanos + ControlHistory.Overload.TAIL_NANOS)
                  .map(Map.Entry::getValue)
                  .distinct()
                  .toList()));
    }
    return overloads;
  }

  /** Returns the samples of the action {@code collect}, once the schedule has ended. */
  List<ControlHistory.ResourceSample> listResourceSamples() {
    return resources.listSamples();
  }

  /**
   * Records the periods in which the cluster reports a server as not up. Runs until interrupted.
   */
  void monitorServers() throws IOException, InterruptedException {
    while (true) {
      long requestNanos = clock.getNanos();
      Map<String, String> states = api.readFaultedStates();
      Set<String> faulted = states.keySet();
      states.forEach((server, state) -> {
        if (state.equals("down")) {
          downSamples.add(Map.entry(requestNanos, server));
        }
      });
      if (!faulted.isEmpty()) {
        var fault =
            new ControlHistory.Fault(
                states.containsValue("down") ? ControlHistory.Fault.UNPLANNED : ControlHistory.Fault.DEGRADED,
                String.join(" ", faulted),
                requestNanos - DETECTION_NANOS,
                clock.getNanos() + DETECTION_NANOS);
        if (!observed.isEmpty() && observed.getLast().kind().equals(fault.kind()) && observed.getLast().endNanos() >= fault.startNanos()) {
          ControlHistory.Fault first = observed.removeLast();
          fault =
              new ControlHistory.Fault(
                  first.kind(), first.server(), first.startNanos(), fault.endNanos());
        }
        observed.add(fault);
      }
      // Under P12 even a short period in which a server is declared down is a violation.
      Workload workload = plan.getWorkload();
      Thread.sleep(
          workload.hostile().kinds().isEmpty() && workload.load().overloads().isEmpty()
              ? MONITOR_INTERVAL
              : POLL_INTERVAL);
    }
  }

  /** Injects the workload's faults. A fault waits until the cluster has recovered from the last. */
  void runSchedule(long startNanos) throws IOException, InterruptedException {
    Workload workload = plan.getWorkload();
    long endNanos = startNanos + workload.getTotalNanos();
    List<Map.Entry<Long, Workload.Fault>> schedule = new ArrayList<>();
    for (Workload.Fault fault : workload.faults()) {
      long periodNanos = fault.every() == null ? workload.getTotalNanos() : fault.every().toNanos();
      for (long nanos = startNanos + workload.toElapsedNanos(fault.at());
          nanos < endNanos;
          nanos += periodNanos) {
        schedule.add(Map.entry(nanos, fault));
      }
    }
    schedule.sort(Map.Entry.comparingByKey());
    for (Map.Entry<Long, Workload.Fault> entry : schedule) {
      Workload.Fault fault = entry.getValue();
      if (fault.action() == Workload.FaultAction.EXTERNAL) {
        String target = Objects.requireNonNullElse(fault.target(), "unknown");
        planned.add(
            new ControlHistory.Fault(
                "external fault",
                target,
                entry.getKey(),
                entry.getKey() + fault.duration().toNanos()));
      } else if (clock.getNanos() < endNanos) {
        clock.sleepUntil(entry.getKey());
        injectFault(fault);
      }
    }
  }

  private void injectFault(Workload.Fault fault) throws IOException, InterruptedException {
    Workload.FaultAction action = fault.action();
    if (action == Workload.FaultAction.COLLECT) {
      long startNanos = clock.getNanos();
      resources.sampleCluster();
      planned.add(
          new ControlHistory.Fault(
              "full collection", "every server", startNanos, clock.getNanos() + DETECTION_NANOS));
      return;
    }
    Workload.Disk disk = Objects.requireNonNullElse(fault.disk(), Workload.Disk.SAME);
    if (action == Workload.FaultAction.RANDOM) {
      action =
          selectRandom(
              List.of(
                  Workload.FaultAction.KILL,
                  Workload.FaultAction.TERMINATE,
                  Workload.FaultAction.PAUSE));
      disk =
          Objects.requireNonNullElse(fault.disk(), selectRandom(List.of(Workload.Disk.values())));
    }
    List<String> names = selectServers(Objects.requireNonNullElse(fault.target(), "random"));
    String target = String.join(" ", names);
    String kind = action.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    boolean isRestart =
        action == Workload.FaultAction.KILL || action == Workload.FaultAction.TERMINATE;
    if (isRestart && disk != Workload.Disk.SAME) {
      kind += " (" + disk.name().toLowerCase(Locale.ROOT) + " disk)";
    }
    log.accept("Fault: %s of %s".formatted(kind, target));
    long faultNanos = clock.getNanos();
    if (isRestart) {
      restartServers(names, action == Workload.FaultAction.KILL, disk, fault.duration());
    } else if (action == Workload.FaultAction.PAUSE) {
      pauseServers(names, fault.duration());
    } else {
      slowServers(names, fault);
      if (fault.duration().compareTo(MOVE_PERIOD) > 0) {
        long movedNanos = faultNanos + MOVE_PERIOD.toNanos();
        planned.add(new ControlHistory.Fault(kind, target, faultNanos, movedNanos));
        kind += " (after " + MOVE_PERIOD.toSeconds() + " s)";
        faultNanos = movedNanos;
      }
    }
    waitForRecovery(target);
    planned.add(
        new ControlHistory.Fault(kind, target, faultNanos, clock.getNanos() + DETECTION_NANOS));
  }

  private List<String> selectServers(String target) throws IOException {
    if (!target.equals("zone")) {
      return List.of(selectServer(target));
    }
    JsonNode document = api.getDocument("/v1/cluster");
    Map<String, String> zones = new TreeMap<>();
    document
        .path("servers")
        .forEach(
            server -> zones.put(server.path("name").asString(), server.path("zone").asString()));
    String leaderZone = zones.getOrDefault(document.path("leader").asString(), "");
    if (leaderZone.isEmpty()) {
      throw new IOException("faults.target=zone needs a cluster whose servers have zones");
    }
    zones.values().retainAll(Set.of(leaderZone));
    return List.copyOf(zones.keySet());
  }

  private String selectServer(String target) throws IOException {
    return switch (target) {
      case "leader" -> api.getDocument("/v1/cluster").path("leader").asString();
      case "primary" -> findPrimary(plan.getPipelines().getFirst().getNodeId(LoadPlan.INGESTOR));
      case "random" -> selectRandom(cluster.readClusterFile().servers()).name();
      default ->
          target.startsWith(NODE_PREFIX)
              ? findPrimary(target.substring(NODE_PREFIX.length()))
              : target;
    };
  }

  private String findPrimary(String nodeId) throws IOException {
    return api.getDocument("/v1/nodes/" + nodeId).at("/instances/0/primary").asString();
  }

  private void pauseServers(List<String> names, Duration duration)
      throws IOException, InterruptedException {
    List<ProcessHandle> processes = findProcesses(names);
    sendSignal("STOP", processes);
    try {
      Thread.sleep(duration);
    } finally {
      sendSignal("CONT", processes);
    }
  }

  private void slowServers(List<String> names, Workload.Fault fault)
      throws IOException, InterruptedException {
    List<Callable<Boolean>> tasks = new ArrayList<>();
    JsonNode servers = api.getDocument("/v1/cluster").path("servers");
    for (String name : names) {
      tasks.add(() -> {
        switch (fault.action()) {
          case THROTTLE -> Slowdowns.throttleProcess(findProcess(name), fault);
          case SLOW_DISK -> Slowdowns.delaySyncs(getDataDirectory(name), fault);
          default -> Slowdowns.dropPackets(findProcess(name), name, servers, fault);
        }
        return true;
      });
    }
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<Boolean> result : executor.invokeAll(tasks)) {
        result.get();
      }
    } catch (ExecutionException e) {
      throw new IOException("Cannot slow servers=" + names + ": " + e.getCause(), e);
    }
  }

  private void restartServers(
      List<String> names, boolean force, Workload.Disk disk, Duration downtime)
      throws IOException, InterruptedException {
    // The fault model allows one bad disk.
    Path directory = getDataDirectory(names.getLast());
    Path backup = directory.resolveSibling(directory.getFileName() + ".backup");
    stopServers(names, force);
    if (disk == Workload.Disk.RESTORED) {
      // Take the backup while the server is down, and let the server move past it.
      FileTrees.deleteTree(backup);
      FileTrees.copyTree(directory, backup);
      startServers(names);
      Thread.sleep(downtime);
      waitForRecovery(String.join(" ", names));
      stopServers(names, force);
    }
    if (disk != Workload.Disk.SAME) {
      FileTrees.deleteTree(directory);
    }
    if (disk == Workload.Disk.RESTORED) {
      Files.move(backup, directory);
    }
    Thread.sleep(downtime);
    startServers(names);
  }

  private Path getDataDirectory(String name) throws IOException {
    ClusterFile.Server server = cluster.readClusterFile().getServer(name);
    return Path.of(Objects.requireNonNull(server.dataDirectory(), "dataDirectory"));
  }

  private void startServers(List<String> names) throws IOException {
    for (String name : names) {
      cluster.restartServer(name);
    }
  }

  private void stopServers(List<String> names, boolean force)
      throws IOException, InterruptedException {
    List<ProcessHandle> processes = findProcesses(names);
    sendSignal(force ? "KILL" : "TERM", processes);
    long deadlineNanos = clock.getNanos() + RECOVERY_TIMEOUT_NANOS;
    // A zombie is alive but has no command.
    while (processes.stream().anyMatch(p -> p.isAlive() && p.info().command().isPresent())) {
      if (clock.getNanos() > deadlineNanos) {
        throw new IOException("A server did not exit after its signal: names=" + names);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void waitForRecovery(String name) throws IOException, InterruptedException {
    long deadlineNanos = clock.getNanos() + RECOVERY_TIMEOUT_NANOS;
    for (Set<String> faulted = Set.of(name);
        !faulted.isEmpty();
        faulted = api.readFaultedStates().keySet()) {
      if (clock.getNanos() > deadlineNanos) {
        if (api.readFaultedStates().values().stream().allMatch("slow"::equals)) {
          return; // A server that was slow repeatedly must stay healthy for minutes.
        }
        throw new IOException(
            "Servers did not recover from a fault: faulted=%s, target=%s".formatted(faulted, name));
      }
      Thread.sleep(MONITOR_INTERVAL);
    }
  }

  private ProcessHandle findProcess(String name) throws IOException {
    return cluster
        .findProcess(cluster.readClusterFile().getServer(name))
        .orElseThrow(
            () -> new IOException("The server is not running on this machine: name=" + name));
  }

  private List<ProcessHandle> findProcesses(List<String> names) throws IOException {
    List<ProcessHandle> processes = new ArrayList<>();
    for (String name : names) {
      processes.add(findProcess(name));
    }
    return processes;
  }

  private static void sendSignal(String signal, List<ProcessHandle> processes) throws IOException {
    String pids =
        processes.stream().map(p -> Long.toString(p.pid())).collect(Collectors.joining(" "));
    Process kill = new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + pids).start();
    if (kill.onExit().join().exitValue() != 0) {
      throw new IOException("Cannot send signal=%s to pids=%s".formatted(signal, pids));
    }
  }

  private <T> T selectRandom(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}

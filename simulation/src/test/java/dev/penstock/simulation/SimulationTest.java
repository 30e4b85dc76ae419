package dev.penstock.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.runtime.Consensus;
import dev.penstock.runtime.Disk;
import dev.penstock.runtime.Network;
import dev.penstock.runtime.Network.Lane;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private record Ping(int sequence) {}

  private static final Duration SECOND = Duration.ofSeconds(1);

  /** Records what one server receives, across restarts. */
  private static final class Probe implements Consensus.StateMachine {
    final List<String> events = new ArrayList<>();
    final StringBuilder state = new StringBuilder();
    Network.Endpoint<Ping> endpoint;
    String leader;

    void start(SimulatedProcess process) {
      Network network = process.getNetwork();
      endpoint = network.openEndpoint(Ping.class, (_, ping) -> events.add("" + ping.sequence));
      network.addPeerListener((peer, cause) -> events.add(peer + ":" + cause));
      state.setLength(0);
      leader = null;
      process.getConsensus().start(this);
    }

    @Override
    public void apply(long index, byte[] command) {
      state.append((char) command[0]);
    }

    @Override
    public Supplier<byte[]> captureSnapshot() {
      byte[] bytes = state.toString().getBytes(StandardCharsets.UTF_8);
      return () -> bytes;
    }

    @Override
    public void restoreSnapshot(long index, byte[] snapshot) {
      state.replace(0, state.length(), new String(snapshot, StandardCharsets.UTF_8));
    }

    @Override
    public void onLeaderChanged(String newLeader, long term) {
      leader = newLeader;
    }
  }

  private final Map<String, Probe> probes = new TreeMap<>();

  private Simulation startCluster(long seed) {
    Simulation simulation = new Simulation(seed);
    for (String name : List.of("a", "b", "c")) {
      probes.put(name, new Probe());
      simulation.addControlServer(name, probes.get(name)::start);
    }
    simulation.startAll();
    return simulation;
  }

  private void sendPing(String source, String target, int sequence) {
    probes.get(source).endpoint.send(target, Lane.LIVE, new Ping(sequence));
  }

  @Test
  void deliversOneLaneInOrderAcrossAShortPartition() {
    Simulation simulation = startCluster(1);
    IntStream.range(0, 200).forEach(i -> sendPing("a", "b", i));
    simulation.runUntil(() -> !probes.get("b").events.isEmpty(), SECOND);
    simulation.getTopology().isolate("b");
    simulation.runFor(Duration.ofMillis(300));
    assertThat(probes.get("b").events).hasSize(1);
    simulation.getTopology().heal();
    simulation.runFor(SECOND);
    assertThat(probes.get("b").events)
        .isEqualTo(IntStream.range(0, 200).mapToObj(String::valueOf).toList());
  }

  @Test
  void reportsKillAsClosedAndThenRefused() {
    Simulation simulation = startCluster(2);
    sendPing("a", "b", 1);
    simulation.runFor(SECOND);
    simulation.getServer("b").kill();
    simulation.runFor(Duration.ofMillis(20));
    sendPing("a", "b", 2);
    simulation.runFor(SECOND);
    assertThat(probes.get("a").events).containsExactly("b:CLOSED", "b:REFUSED");
  }

  @Test
  void resetsBothEndsAfterALongPause() {
    Simulation simulation = startCluster(3);
    sendPing("a", "b", 1);
    simulation.runFor(SECOND);
    simulation.getServer("b").pause();
    simulation.runFor(SECOND);
    assertThat(probes.get("a").events).containsExactly("b:SILENT");
    simulation.getServer("b").resume();
    sendPing("a", "b", 2);
    simulation.runFor(SECOND);
    assertThat(probes.get("b").events).containsExactly("1", "a:CLOSED", "2");
  }

  @Test
  void keepsSyncedBytesAndTearsOthersOnPowerLoss() throws IOException {
    Set<Long> sizes = new TreeSet<>();
    for (int seed = 0; seed < 50; seed++) {
      SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(seed));
      Disk.File file = disk.openFile("log");
      file.write(0, ByteBuffer.wrap(new byte[] {7}));
      file.sync();
      disk.syncDirectory();
      file.write(1, ByteBuffer.allocate(2047));
      disk.losePower();
      ByteBuffer content = ByteBuffer.allocate(4096);
      sizes.add((long) disk.openFile("log").read(0, content));
      assertThat(content.get(0)).isEqualTo((byte) 7);
    }
    assertThat(sizes).contains(1L, 1536L, 2048L);
  }

  @Test
  void cutsPowerInsideAWorkerTask() {
    Simulation simulation = startCluster(4);
    SimulatedServer server = simulation.getServer("a");
    List<String> completed = new ArrayList<>();
    server.cutPowerDuringDiskWrite();
    Callable<String> task =
        () -> {
          for (int i = 0; i < 10; i++) {
            server.getDisk().openFile("file" + i).sync();
          }
          completed.add("task");
          return "callback";
        };
    server.getProcess().createWorker("disk").submit(task, completed::add, _ -> completed.add("?"));
    simulation.runFor(SECOND);
    assertThat(server.isRunning()).isFalse();
    assertThat(completed).isEmpty();
  }

  @Test
  void endsTheSyncDelayOfATaskInProgress() {
    Simulation simulation = startCluster(4);
    SimulatedServer server = simulation.getServer("a");
    List<String> completed = new ArrayList<>();
    server.getDisk().setSyncDelay(SECOND);
    Callable<String> task =
        () -> {
          for (int i = 0; i < 10; i++) {
            server.getDisk().openFile("file").sync();
          }
          return "callback";
        };
    server.getProcess().createWorker("disk").submit(task, completed::add, _ -> completed.add("?"));
    simulation.runFor(SECOND.multipliedBy(5));
    assertThat(completed).isEmpty();
    server.getDisk().setSyncDelay(Duration.ZERO);
    simulation.runFor(SECOND);
    assertThat(completed).containsExactly("callback");
  }

  @Test
  void convergesOnOneLogAndRepeatsItsTrace() {
    for (int seed = 0; seed < 100; seed++) {
      long traceHash = runConsensusUnderFaults(seed);
      assertThat(probes.get("a").state.toString())
          .isNotEmpty()
          .isEqualTo(probes.get("b").state.toString())
          .isEqualTo(probes.get("c").state.toString());
      assertThat(runConsensusUnderFaults(seed)).isEqualTo(traceHash);
      assertThat(runConsensusUnderFaults(seed + 1)).isNotEqualTo(traceHash);
    }
  }

  private long runConsensusUnderFaults(long seed) {
    Simulation simulation = startCluster(seed);
    RandomGenerator random = simulation.getRandom();
    for (int step = 0; step < 400; step++) {
      SimulatedServer server = simulation.getServers().get(random.nextInt(3));
      switch (random.nextInt(30)) {
        case 0 -> server.restart();
        case 1 -> simulation.getTopology().isolate(server.getName());
        case 2, 3 -> simulation.getTopology().heal();
        default -> {
          if (server.getName().equals(probes.get(server.getName()).leader)) {
            server.getProcess().getConsensus().propose(new byte[] {(byte) (step % 100)}, () -> {});
          }
        }
      }
      simulation.runFor(Duration.ofMillis(random.nextInt(100)));
    }
    simulation.getTopology().heal();
    simulation.runFor(Duration.ofSeconds(2));
    return simulation.getTraceHash();
  }
}

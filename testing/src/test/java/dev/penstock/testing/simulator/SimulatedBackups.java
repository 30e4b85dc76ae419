package dev.penstock.testing.simulator;

import dev.penstock.control.api.CapturedState;
import dev.penstock.control.api.ControlClient;
import dev.penstock.log.ReplicaManager;
import dev.penstock.runtime.system.PendingReplies;
import dev.penstock.server.backup.ArchivePart;
import dev.penstock.server.backup.ArchiveReader;
import dev.penstock.server.backup.ArchiveSummary;
import dev.penstock.server.backup.Backup;
import dev.penstock.server.backup.BackupPeers;
import dev.penstock.server.backup.BackupRuntime;
import dev.penstock.server.backup.Restore;
import dev.penstock.simulation.SimulatedProcess;
import dev.penstock.simulation.SimulatedServer;
import dev.penstock.simulation.SimulatedShard;
import dev.penstock.simulation.Simulation;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Runs the production {@link Backup} and {@link Restore} in a simulated cluster. Their blocking
 * calls run the simulation, so its methods are called outside any event.
 */
final class SimulatedBackups implements BackupRuntime {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(15);
  private static final int MAX_CALL_COUNT = 100;
  private static final Duration MAX_PAUSE = Duration.ofMillis(80);

  /** {@code earlierOutputs} are those that the sinks had received at the time of the manifest. */
  @SuppressWarnings("ArrayRecordComponent")
  record Archive(byte[] bytes, long revision, List<RunHistory.Output> earlierOutputs) {}

  private record Coordinator(
      SimulatedProcess process, BackupPeers peers, Supplier<ControlClient> control) {}

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final List<String> log;
  private final Map<String, Coordinator> coordinatorsByServer = new HashMap<>();
  private Coordinator coordinator;

  /** The coordinator's wall clock less the simulated time, when it read the time of the cut. */
  private long cutClockOffsetNanos;

  /** The coordinator's wall clock once it knew that all logs held their commits. */
  private long holdStartNanos;

  /** Must be created before the servers start. {@code log} receives the outcome of each call. */
  SimulatedBackups(SimulatedCluster cluster, List<String> log) {
    this.cluster = cluster;
    this.log = log;
    simulation = cluster.simulation;
  }

  void addProcess(
      SimulatedProcess process,
      List<SimulatedShard> shards,
      List<ReplicaManager> logs,
      Supplier<ControlClient> control) {
    List<BackupPeers> peers = new ArrayList<>();
    for (SimulatedShard shard : shards) {
      peers.add(new BackupPeers(shard, shard.getNetwork(), logs.get(peers.size()), this));
    }
    coordinatorsByServer.put(
        process.getName(), new Coordinator(process, peers.getFirst(), control));
  }

  /** Takes a backup on a random server, or returns null if it fails. */
  Archive tryBackUp() {
    selectCoordinator();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (Backup backup =
        new Backup(
            coordinator.control.get(), coordinator.peers, LookupTables::readTable, "cluster")) {
      backup.writeArchive(backup.cutCluster(MAX_PAUSE.toNanos()), output);
      byte[] bytes = output.toByteArray();
      ArchivePart.Manifest manifest =
          ArchiveReader.verifyArchive(new ByteArrayInputStream(bytes), _ -> {});
      if (manifest.cutNanos() < holdStartNanos) {
        throw new AssertionError(
            "cutNanos=%d precedes holdStartNanos=%d"
                .formatted(manifest.cutNanos(), holdStartNanos));
      }
      logOutcome("backup of revision=" + manifest.revision());
      return new Archive(
          bytes,
          manifest.revision(),
          cluster.history.outputs.stream()
              .takeWhile(sent -> sent.timeNanos() <= manifest.cutNanos() - cutClockOffsetNanos)
              .toList());
    } catch (IOException e) {
      logOutcome("backup failed: " + e.getMessage());
      return null;
    }
  }

  /** Restores while servers fail, and returns the {@code nextIds} of the archive. */
  Set<String> restoreUnderFaults(Archive archive) {
    for (int count = simulation.getRandom().nextInt(3); count > 0; count--) {
      SimulatedServer server =
          simulation
              .getServers()
              .get(simulation.getRandom().nextInt(simulation.getServers().size()));
      simulation.schedule(
          Duration.ofMillis(simulation.getRandom().nextInt(1500)),
          () -> {
            logOutcome("cut power of " + server.getName());
            server.cutPower();
          });
    }
    simulation.schedule(
        Duration.ofMillis(1500 + simulation.getRandom().nextInt(1500)), simulation::startAll);
    repeatCall("restore", () -> tryRestore(archive) ? archive : null);
    simulation.runFor(Duration.ofSeconds(3));
    try {
      return ArchiveSummary.summarizeArchive(new ByteArrayInputStream(archive.bytes))
          .findValues("nextIds")
          .stream()
          .flatMap(JsonNode::valueStream)
          .map(JsonNode::asString)
          .collect(Collectors.toSet());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the first result of {@code call} that is not null. */
  static <T> T repeatCall(String name, Supplier<T> call) {
    return Stream.generate(call)
        .limit(MAX_CALL_COUNT)
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow(() ->
            new AssertionError("No %s succeeded in callCount=%d".formatted(name, MAX_CALL_COUNT)));
  }

  /** Returns whether the restore has taken effect, which it may have without an answer. */
  private boolean tryRestore(Archive archive) {
    selectCoordinator();
    try {
      new Restore(
              coordinator.control.get(),
              coordinator.peers,
              table -> LookupTables.storeText(new String(table, StandardCharsets.UTF_8)))
          .restoreArchive(new ArchiveReader(new ByteArrayInputStream(archive.bytes)), "operator");
      logOutcome("restore of revision=" + archive.revision);
      return true;
    } catch (IOException e) {
      logOutcome("restore failed: " + e.getMessage());
      return String.valueOf(e.getMessage()).contains("needs a new cluster");
    }
  }

  @Override
  public <T> T awaitReply(CompletableFuture<T> reply) throws IOException {
    SimulatedProcess process = coordinator.process;
    long startNanos = process.getEpochNanos();
    long clockOffsetNanos = startNanos - simulation.getNowNanos();
    simulation.tryRunUntil(() -> reply.isDone() || !process.isAlive(), REPLY_TIMEOUT);
    if (!reply.isDone() || !process.isAlive()) {
      throw new IOException("No reply: isAlive=" + process.isAlive());
    }
    T result = PendingReplies.awaitReply(reply);
    if (result instanceof CapturedState) {
      cutClockOffsetNanos = clockOffsetNanos;
      holdStartNanos = startNanos;
    }
    // Faults and changes then also fall between the steps.
    if (simulation.getRandom().nextInt(8) == 0) {
      sleepFor(Duration.ofMillis(simulation.getRandom().nextInt(60)));
    }
    return result;
  }

  @Override
  public void sleepFor(Duration duration) {
    simulation.runFor(duration);
  }

  @Override
  public long generateRandomLong() {
    return simulation.getRandom().nextLong();
  }

  private void selectCoordinator() {
    do {
      sleepFor(Duration.ofMillis(simulation.getRandom().nextInt(500)));
      coordinator = coordinatorsByServer.get(cluster.pickDataServer());
    } while (!coordinator.process.isAlive());
    logOutcome("call on " + coordinator.process.getName());
  }

  private void logOutcome(String outcome) {
    log.add(simulation.getNowNanos() / 1_000_000 + " ms: " + outcome);
  }
}

package dev.penstock.server.backup;

import dev.penstock.control.api.ArchivedState;
import dev.penstock.control.api.CapturedState;
import dev.penstock.control.api.ClusterView;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.ServerInfo;
import dev.penstock.log.LogCut;
import dev.penstock.log.LogExporter;
import dev.penstock.operator.TableResolver;
import dev.penstock.protocol.Release;
import dev.penstock.slice.SliceItem;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * One backup: a consistent cut of all logs and of the control state, and its copy to an archive.
 * Its methods block, and one thread uses it.
 */
public final class Backup implements AutoCloseable {
  private static final int MAX_ATTEMPT_COUNT = 20;
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);
  private static final long MILLI_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long RENEWAL_INTERVAL_NANOS = LogExporter.LEASE_NANOS / 4;

  private final ControlClient control;
  private final BackupPeers peers;
  private final TableResolver tables;
  private final BackupRuntime runtime;
  private final String clusterId;
  private final long id;
  private final Map<Long, String> serversByLogId = new HashMap<>();
  private volatile boolean isClosed;

  /** The addresses of all shards. */
  private volatile List<String> servers = List.of();

  private List<String> tableHashes = List.of();

  public Backup(ControlClient control, BackupPeers peers, TableResolver tables, String clusterId) {
    this.clusterId = clusterId;
    this.control = control;
    this.peers = peers;
    this.tables = tables;
    runtime = peers.runtime;
    id = runtime.generateRandomLong() | 1;
  }

  /**
   * Cuts the cluster. An attempt fails if a log has no primary, gets another one meanwhile, or has
   * held its commits for {@code maxPauseNanos}.
   */
  public ArchivePart.Manifest cutCluster(long maxPauseNanos) throws IOException {
    peers.loop.execute(this::renewLease);
    for (int attempt = 0; ; attempt++) {
      Map<String, ServerInfo> serversByName = new LinkedHashMap<>();
      runtime.awaitReply(control.getCluster()).servers().stream()
          .filter(server -> server.info().data() && server.state() != ClusterView.State.DOWN)
          .forEach(server -> serversByName.put(server.info().name(), server.info()));
      servers =
          serversByName.values().stream()
              .flatMap(server -> server.listShardAddresses().stream())
              .toList();
      try {
        return attemptCut(serversByName, maxPauseNanos);
      } catch (IOException e) {
        if (attempt + 1 == MAX_ATTEMPT_COUNT) {
          throw e;
        }
        // The logs must not hold their commits or keep their entries until the next attempt.
        peers.announceStep(servers, id, new BackupStep.EndBackup());
        runtime.sleepFor(RETRY_DELAY);
      }
    }
  }

  /** Writes the archive. A failure of the cluster ends it with an {@link ArchivePart.Failure}. */
  public void writeArchive(ArchivePart.Manifest manifest, OutputStream output) throws IOException {
    ArchiveWriter writer = new ArchiveWriter(output);
    writer.writePart(manifest);
    try {
      for (String hash : tableHashes) {
        writer.writePart(new ArchivePart.Table(tables.readTable(hash)));
      }
      for (LogCut log : manifest.logs()) {
        copyLog(log, writer);
      }
      writer.writePart(new ArchivePart.End());
    } catch (IOException e) {
      writer.writePart(new ArchivePart.Failure(String.valueOf(e.getMessage())));
    }
  }

  @Override
  public void close() {
    isClosed = true;
    // On the loop, so that no renewal can follow it and start the backup again.
    peers.loop.execute(() -> peers.announceStep(servers, id, new BackupStep.EndBackup()));
  }

  private ArchivePart.Manifest attemptCut(Map<String, ServerInfo> serversByName, long maxHoldNanos)
      throws IOException {
    // This opens the connections, so that the hold does not wait for handshakes.
    peers.runStep(servers, id, new BackupStep.RenewBackup());
    peers.runStep(servers, id, new BackupStep.CutLogs(maxHoldNanos));
    // All logs hold their commits during the whole millisecond cutNanos. So every delivery that a
    // cut cursor has passed precedes it, and every delivery of a later record follows it.
    long cutNanos = Math.ceilDiv(peers.loop.getEpochNanos(), MILLI_NANOS) * MILLI_NANOS;
    CapturedState state = runtime.awaitReply(control.getBackups().captureState(id));
    runtime.sleepFor(
        Duration.ofNanos(
            Math.clamp(cutNanos + MILLI_NANOS - peers.loop.getEpochNanos(), 0, 2 * MILLI_NANOS)));
    List<BackupMessage.Reply> replies = peers.runStep(servers, id, new BackupStep.ResumeCommits());
    List<Map<Long, LogCut>> cutsByServer =
        replies.stream()
            .map(
                reply -> reply.cuts().stream().collect(Collectors.toMap(LogCut::logId, cut -> cut)))
            .toList();
    List<LogCut> logs = new ArrayList<>();
    for (SliceItem.Location location : state.logs()) {
      ServerInfo primary = serversByName.get(location.primary());
      int index = primary == null ? -1 : servers.indexOf(primary.getShardAddress(location.logId()));
      LogCut cut = index < 0 ? null : cutsByServer.get(index).get(location.logId());
      if (cut == null || cut.generation() != location.generation()) {
        throw new IOException(
            "logId=%d has no serving primary on server %s"
                .formatted(location.logId(), location.primary()));
      }
      logs.add(cut);
      serversByLogId.put(cut.logId(), servers.get(index));
    }
    ArchivedState archived = runtime.awaitReply(control.getBackups().readCapturedState(id));
    tableHashes = archived.tableHashes();
    return new ArchivePart.Manifest(
        Release.CURRENT.version(),
        cutNanos,
        state.revision(),
        logs,
        archived.snapshot(),
        clusterId);
  }

  private void copyLog(LogCut log, ArchiveWriter writer) throws IOException {
    String server = Objects.requireNonNull(serversByLogId.get(log.logId()));
    for (long offset = log.findHeldOffset(log.startOffset()); offset < log.endOffset(); ) {
      List<byte[]> payloads =
          peers
              .runStep(List.of(server), id, new BackupStep.ReadEntries(log.logId(), offset))
              .getFirst()
              .payloads();
      if (payloads.isEmpty()) {
        throw new IOException(
            "Server %s no longer has offset=%d of logId=%d, because the log has moved or is short of disk space"
                .formatted(server, offset, log.logId()));
      }
      long limit = Math.min(log.endOffset(), log.releasedRanges().findNextStart(offset));
      int entryCount = (int) Math.min(payloads.size(), limit - offset);
      writer.writePart(
          new ArchivePart.Entries(log.logId(), offset, payloads.subList(0, entryCount)));
      offset = log.findHeldOffset(offset + entryCount);
    }
    peers.announceStep(List.of(server), id, new BackupStep.FinishLog(log.logId()));
  }

  /** Runs on the loop. */
  private void renewLease() {
    if (!isClosed) {
      peers.announceStep(servers, id, new BackupStep.RenewBackup());
      peers.loop.schedule(RENEWAL_INTERVAL_NANOS, this::renewLease);
    }
  }
}

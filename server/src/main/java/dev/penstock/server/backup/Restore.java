package dev.penstock.server.backup;

import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.RestoredInstance;
import dev.penstock.control.api.ServerInfo;
import dev.penstock.core.data.RestoreGap;
import dev.penstock.log.LogCut;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * One restore. It copies each log to its future replicas, and then commits the control state, so a
 * restore that fails leaves the cluster empty. Its methods block, and one thread uses it.
 */
public final class Restore {
  private static final Logger LOG = LoggerFactory.getLogger(Restore.class);
  private static final Duration BUSY_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration BUSY_RETRY_DELAY = Duration.ofMillis(50);

  /** Stores a lookup table durably. */
  public interface TableStore {
    void storeTable(byte[] content) throws IOException;
  }

  private final ControlClient control;
  private final BackupPeers peers;
  private final TableStore tables;
  private final BackupRuntime runtime;
  private final long id;
  private final Map<Long, RestoredInstance> instances = new LinkedHashMap<>();
  private final Map<String, ServerInfo> serversByName = new LinkedHashMap<>();

  public Restore(ControlClient control, BackupPeers peers, TableStore tables) {
    this.control = control;
    this.peers = peers;
    this.tables = tables;
    runtime = peers.runtime;
    id = runtime.generateRandomLong() | 1;
  }

  /** Restores the archive, and returns the document of its {@link ArchiveSummary}. */
  public ObjectNode restoreArchive(ArchiveReader archive, String author) throws IOException {
    byte[] state = archive.getManifest().controlState();
    List<String> servers = List.of();
    ArchiveSummary summary;
    try {
      runtime
          .awaitReply(control.getBackups().startRestore(id, state))
          .forEach(instance -> instances.put(instance.id(), instance));
      // Also a server that gets no replica must delete what an earlier restore has left.
      control.listServers().stream()
          .filter(ServerInfo::data)
          .forEach(server -> serversByName.put(server.name(), server));
      servers =
          serversByName.values().stream()
              .flatMap(server -> server.listShardAddresses().stream())
              .toList();
      peers.runStep(servers, id, new BackupStep.StartImport());
      summary = importParts(archive);
      peers.runStep(servers, id, new BackupStep.CheckImport());
    } catch (IOException | RuntimeException e) {
      abandonRestore(servers);
      throw e;
    }
    // After a failure here the outcome is unknown, so the imported logs must stay.
    RestoreGap gap =
        new RestoreGap(
            archive.getManifest().cutNanos(),
            peers.loop.getEpochNanos(),
            Objects.requireNonNullElse(archive.getManifest().clusterId(), ""));
    var _ =
        runtime.awaitReply(
            control
                .getBackups()
                .finishRestore(id, author, state, List.copyOf(instances.values()), gap));
    return summary.createDocument();
  }

  private ArchiveSummary importParts(ArchiveReader archive) throws IOException {
    ArchiveSummary summary = new ArchiveSummary(archive.getManifest());
    // A log starts at its release offset, also if its first entries are in a released range.
    for (LogCut cut : archive.getManifest().logs()) {
      if (cut.findHeldOffset(cut.startOffset()) > cut.startOffset()) {
        importEntries(getInstance(cut.logId()), cut.startOffset(), List.of());
      }
    }
    for (ArchivePart part = archive.readPart(); part != null; part = archive.readPart()) {
      summary.addPart(part);
      if (part instanceof ArchivePart.Table(byte[] content)) {
        tables.storeTable(content);
      } else if (part
          instanceof ArchivePart.Entries(long logId, long offset, List<byte[]> payloads)) {
        importEntries(getInstance(logId), offset, payloads);
      }
    }
    for (LogCut cut : archive.getManifest().logs()) {
      // This also creates a log that has no unreleased entry.
      importEntries(getInstance(cut.logId()), cut.endOffset(), List.of());
    }
    return summary;
  }

  private RestoredInstance getInstance(long logId) throws InvalidArchiveException {
    RestoredInstance log = instances.get(logId);
    if (log == null) {
      throw new InvalidArchiveException("The archive's control state lacks logId=" + logId);
    }
    return log;
  }

  private void importEntries(RestoredInstance log, long offset, List<byte[]> payloads)
      throws IOException {
    BackupStep step =
        new BackupStep.ImportEntries(log.id(), log.generation() - 1, offset, payloads);
    long startNanos = peers.loop.getMonotonicNanos();
    for (List<String> servers =
            log.replicas().stream().map(name -> getShardAddress(name, log.id())).toList();
        ;
        runtime.sleepFor(BUSY_RETRY_DELAY)) {
      List<BackupMessage.Reply> replies = peers.runStep(servers, id, step);
      servers =
          IntStream.range(0, replies.size())
              .filter(i -> replies.get(i).isBusy())
              .mapToObj(servers::get)
              .toList();
      if (servers.isEmpty()) {
        return;
      }
      if (peers.loop.getMonotonicNanos() - startNanos > BUSY_TIMEOUT.toNanos()) {
        throw new IOException(
            "Servers %s have no disk space for logId=%d of node '%s'; check diskBudgetMiB"
                .formatted(servers, log.id(), log.nodeId()));
      }
    }
  }

  private String getShardAddress(String name, long logId) {
    ServerInfo server = serversByName.get(name);
    return server == null ? name : server.getShardAddress(logId);
  }

  private void abandonRestore(List<String> servers) {
    try {
      // A server that misses this deletes the logs at its next start or restore.
      peers.announceStep(servers, id, new BackupStep.DiscardImport());
      var _ = runtime.awaitReply(control.getBackups().abandonRestore(id));
    } catch (IOException e) {
      LOG.warn("The cluster refuses changes until a restore has finished: {}", e.getMessage());
    }
  }
}

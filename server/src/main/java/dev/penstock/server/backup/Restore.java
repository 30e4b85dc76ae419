package dev.penstock.server.backup;

import static dev.penstock.runtime.system.PendingReplies.awaitReply;

import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.RestoredInstance;
import dev.penstock.log.LogCut;
import dev.penstock.server.table.TableService;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One restore. It copies each log to its future replicas, and then commits the control state, so a
 * restore that fails leaves the cluster empty. Its methods block, and one thread uses it.
 */
public final class Restore {
  private static final Logger LOG = LoggerFactory.getLogger(Restore.class);
  private static final Duration BUSY_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration BUSY_RETRY_DELAY = Duration.ofMillis(50);

  /** {@code nextId} is the lowest id of the partition that the backup does not have. */
  public record PartitionCut(long recordCount, String nextId) {}

  private final ControlClient control;
  private final BackupPeers peers;
  private final TableService tables;
  private final SecureRandom random = new SecureRandom();
  private final long id = random.nextLong() | 1;
  private final Map<Long, RestoredInstance> instances = new LinkedHashMap<>();
  private final Map<Long, PartitionHead> partitions = new HashMap<>();

  public Restore(ControlClient control, BackupPeers peers, TableService tables) {
    this.control = control;
    this.peers = peers;
    this.tables = tables;
  }

  /** Restores the archive, and returns where each ingestor's partitions were cut. */
  public Map<String, List<PartitionCut>> restoreArchive(ArchiveReader archive, String author)
      throws IOException {
    byte[] state = archive.getManifest().controlState();
    List<String> servers = List.of();
    Map<String, List<PartitionCut>> cuts;
    try {
      awaitReply(control.startRestore(id, state))
          .forEach(instance -> instances.put(instance.id(), instance));
      servers =
          instances.values().stream().flatMap(log -> log.replicas().stream()).distinct().toList();
      peers.runStep(servers, id, new BackupStep.StartImport());
      cuts = importParts(archive);
      peers.runStep(servers, id, new BackupStep.CheckImport());
    } catch (IOException | RuntimeException e) {
      abandonRestore(servers, author);
      throw e;
    }
    // After a failure here the outcome is unknown, so the imported logs must stay.
    var _ = awaitReply(control.finishRestore(id, author, state, List.copyOf(instances.values())));
    return cuts;
  }

  private Map<String, List<PartitionCut>> importParts(ArchiveReader archive) throws IOException {
    for (ArchivePart part = archive.readPart(); part != null; part = archive.readPart()) {
      if (part instanceof ArchivePart.Table(byte[] content)) {
        tables.storeTable(content);
      } else if (part
          instanceof ArchivePart.Entries(long logId, long offset, List<byte[]> payloads)) {
        RestoredInstance log = getInstance(logId);
        if (log.isPartition()) {
          payloads.forEach(partitions.computeIfAbsent(logId, PartitionHead::new)::readEntry);
        }
        importEntries(log, offset, payloads);
      }
    }
    Map<String, List<PartitionCut>> cuts = new TreeMap<>();
    for (LogCut cut : archive.getManifest().logs()) {
      RestoredInstance log = getInstance(cut.logId());
      List<byte[]> lastEntries = List.of();
      if (log.isPartition()) {
        PartitionHead head = partitions.computeIfAbsent(log.id(), PartitionHead::new);
        cuts.computeIfAbsent(log.nodeId(), _ -> new ArrayList<>())
            .add(new PartitionCut(head.getRecordCount(), head.getNextRecordId()));
        lastEntries = List.of(head.createNumberJump(cut.generation(), random));
      }
      // This also creates a log that has no unreleased entry.
      importEntries(log, cut.endOffset(), lastEntries);
    }
    return cuts;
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
    long startNanos = System.nanoTime();
    for (List<String> servers = log.replicas();
        ;
        LockSupport.parkNanos(BUSY_RETRY_DELAY.toNanos())) {
      List<BackupMessage.Reply> replies = peers.runStep(servers, id, step);
      servers =
          IntStream.range(0, replies.size())
              .filter(i -> replies.get(i).isBusy())
              .mapToObj(servers::get)
              .toList();
      if (servers.isEmpty()) {
        return;
      }
      if (System.nanoTime() - startNanos > BUSY_TIMEOUT.toNanos()) {
        throw new IOException(
            "Servers %s have no disk space for logId=%d of node '%s'; check diskBudgetMiB"
                .formatted(servers, log.id(), log.nodeId()));
      }
    }
  }

  private void abandonRestore(List<String> servers, String author) {
    try {
      peers.runStep(servers, id, new BackupStep.DiscardImport());
      var _ = awaitReply(control.finishRestore(id, author, null, List.of()));
    } catch (IOException e) {
      LOG.warn("The cluster refuses changes until a restore has finished: {}", e.getMessage());
    }
  }
}

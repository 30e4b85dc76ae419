package dev.penstock.log;

import dev.penstock.log.ReplicationMessage.Align;
import dev.penstock.log.ReplicationMessage.Append;
import dev.penstock.log.ReplicationMessage.Entries;
import dev.penstock.log.ReplicationMessage.Fetch;
import dev.penstock.log.ReplicationMessage.Fetched;
import dev.penstock.log.ReplicationMessage.Ping;
import dev.penstock.log.ReplicationMessage.Pong;
import dev.penstock.log.ReplicationMessage.QuerySeal;
import dev.penstock.log.ReplicationMessage.Refuse;
import dev.penstock.log.ReplicationMessage.ReportSeal;
import dev.penstock.log.ReplicationMessage.Request;
import dev.penstock.log.ReplicationMessage.Response;
import dev.penstock.log.ReplicationMessage.Seal;
import dev.penstock.log.storage.StoredLog;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica, with its role: {@link Primary}, {@link Follower} or none. Used only on the event
 * loop.
 *
 * <p>A restarted replica may have forgotten seals and entries. It is <em>admitted</em>, and takes
 * part again, once it has learned the current generation from the control plane or from all other
 * replicas. It is <em>trusted</em>, and vouches for its entries, once it has caught up.
 */
final class Replica {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

  private final ServerContext context;
  private final StoredLog log;
  private final Repairer repairer;
  private final ReplicaRetention retention;
  private final LogHandle handle;

  /**
   * Entries of this generation may exist that this replica has lost, so it must not append more.
   */
  private long spentGeneration;

  /** The servers that have reported their seal to this process. */
  private final Set<String> reportedServers = new HashSet<>();

  private @Nullable LogAssignment assignment;
  private @Nullable Primary primary;
  private @Nullable Follower follower;
  private @Nullable LogStatus reportedStatus;
  private long notifiedCommitOffset;
  private boolean isAdmitted;
  private boolean isReplaying;
  private boolean lacksMemory;
  private boolean isTrusted;
  private boolean isRemoved;
  private boolean isUpdateScheduled;
  private boolean isStatusChanged;

  Replica(ServerContext context, StoredLog log, boolean isTrusted) {
    this.context = context;
    this.log = log;
    this.isTrusted = isTrusted;
    this.repairer = new Repairer(context, log, this::handleRepair);
    this.retention = new ReplicaRetention(context, this, log);
    this.handle = new LogHandle(context, this, log);
    this.spentGeneration = log.getSealedGeneration();
  }

  long getLogId() {
    return log.getLogId();
  }

  private long getGeneration() {
    return log.getSealedGeneration();
  }

  LogHandle getHandle() {
    return handle;
  }

  ReplicaRetention getRetention() {
    return retention;
  }

  @Nullable Primary findPrimary() {
    return primary;
  }

  boolean isRemoved() {
    return isRemoved;
  }

  @Nullable Primary findServingPrimary() {
    return primary != null && primary.isServing() ? primary : null;
  }

  boolean isAssigned() {
    return assignment != null;
  }

  boolean isTrusted() {
    return isTrusted;
  }

  void markTrusted() {
    isTrusted = true;
  }

  void applyAssignment(LogAssignment newAssignment) {
    long generation = newAssignment.generation();
    if (assignment != null && generation < assignment.generation()) {
      return;
    }
    assignment = newAssignment;
    isAdmitted = true;
    sealGeneration(generation);
    markStatusChanged();
    if (generation < getGeneration()) {
      return;
    }
    repairer.setVoters(Quorums.listVoters(newAssignment));
    retention.setVoters(Quorums.listVoters(newAssignment));
    discardUnreadableSuffix();
    resolveDeferredEntries(newAssignment);
    if (primary != null) {
      primary.updateAssignment(newAssignment);
    } else if (newAssignment.primary().equals(context.name()) && generation > spentGeneration) {
      primary = new Primary(context, this, log, newAssignment);
      primary.start();
    }
  }

  /** Ends this replica's part in the log. Its entries stay until {@link #deleteEntries}. */
  void close() {
    isRemoved = true;
    if (follower != null) {
      follower.sendRefusal();
    }
    closeRole();
    retention.setVoters(List.of());
  }

  void deleteEntries() {
    context.store().removeLog(log);
  }

  /** Returns the status if this server is the assigned primary. */
  @Nullable LogStatus getStatus() {
    if (assignment == null || !assignment.primary().equals(context.name())) {
      return null;
    }
    return primary != null
        ? primary.getStatus()
        : new LogStatus(
            getLogId(),
            assignment.generation(),
            false,
            Map.of(),
            List.of(),
            assignment.generation() <= spentGeneration,
            List.of());
  }

  void handleMessage(Peer sender, long senderIncarnation, ReplicationMessage message) {
    switch (message) {
      case Seal seal -> handleSeal(sender, senderIncarnation, seal);
      case Request request
          when follower == null || !follower.isSession(senderIncarnation, request.session()) ->
          refuseRequest(sender, request);
      case Align align -> Objects.requireNonNull(follower).handleAlign(align);
      case Append append -> Objects.requireNonNull(follower).handleAppend(append);
      case Ping ping -> sender.sendMessage(new Pong(getLogId(), ping.session(), ping.number()));
      case Refuse refusal when refusal.sealedGeneration() > getGeneration() ->
          sealGeneration(refusal.sealedGeneration());
      case Response response -> {
        if (primary != null) {
          primary.handleResponse(sender, senderIncarnation, response);
        }
      }
      case QuerySeal _ -> sender.sendMessage(new ReportSeal(getLogId(), getGeneration()));
      case ReportSeal report -> {
        sealGeneration(report.sealedGeneration());
        reportedServers.add(sender.getName());
      }
      // The replica manager passes these to the backfiller.
      case ReplicationMessage.FetchRetained _, ReplicationMessage.FetchedRetained _ -> {}
      case Fetch fetch -> handleFetch(sender, fetch);
      case Fetched fetched -> {
        repairer.handleFetched(fetched.entries());
        if (primary != null) {
          primary.handleFetched(sender, fetched.entries());
        }
      }
    }
  }

  void handleCorruption() {
    retention.checkMissingEntries();
    discardUnreadableSuffix();
    repairer.repairIfNeeded();
  }

  void handleSpaceChange() {
    handle.unpinIfOutOfSpace();
    repairer.repairIfNeeded();
    reportToPrimary();
  }

  private void handleRepair() {
    retention.checkMissingEntries();
    reportToPrimary();
    scheduleUpdate();
  }

  void reportToPrimary() {
    if (follower != null) {
      follower.reportChanges();
    }
  }

  void setReplaying(boolean newIsReplaying) {
    if (isReplaying != newIsReplaying) {
      isReplaying = newIsReplaying;
      reportToPrimary();
    }
  }

  boolean isReplaying() {
    return isReplaying;
  }

  void setLacksMemory(boolean newLacksMemory) {
    lacksMemory = newLacksMemory;
    reportToPrimary();
  }

  boolean lacksMemory() {
    return lacksMemory;
  }

  void handleServing() {
    retention.checkMissingEntries();
    isTrusted = true;
    markStatusChanged();
    context.listener().onServing(handle);
  }

  void notifyCommit() {
    if (assignment != null && !isRemoved && log.getCommitOffset() > notifiedCommitOffset) {
      notifiedCommitOffset = log.getCommitOffset();
      context.listener().onCommit(handle);
    }
  }

  void markStatusChanged() {
    isStatusChanged = true;
    scheduleUpdate();
  }

  /** Reports the commit offset and the status once, after the queued tasks. */
  void scheduleUpdate() {
    if (!isUpdateScheduled) {
      isUpdateScheduled = true;
      context.loop().execute(this::publishUpdate);
    }
  }

  private void publishUpdate() {
    isUpdateScheduled = false;
    if (primary != null) {
      primary.advanceCommit();
    }
    notifyCommit();
    if (isStatusChanged && !isRemoved) {
      isStatusChanged = false;
      LogStatus status = getStatus();
      if (status != null && !status.equals(reportedStatus)) {
        reportedStatus = status;
        context.listener().onStatus(status);
      }
    }
  }

  /**
   * No peer may hold an uncommitted entry, so its repair could wait for ever. The replica continues
   * like one that was restored from an older disk: without the suffix, and untrusted.
   */
  private void discardUnreadableSuffix() {
    long offset = log.findCorruptOffset(log.getCommitOffset());
    if (offset < 0 || !repairer.hasSources()) {
      return;
    }
    LOGGER.warn("Discarding uncommitted entries: logId={}, offset={}", getLogId(), offset);
    revokeTrust();
    log.truncateFrom(offset);
  }

  /**
   * A primary and a new replica set need all entries. After a declared loss they need another copy,
   * or have none.
   */
  private void resolveDeferredEntries(LogAssignment current) {
    List<String> peers =
        Quorums.listVoters(current).stream()
            .filter(server -> !server.equals(context.name()))
            .toList();
    repairer.setIgnoresBudget(
        current.primary().equals(context.name())
            || current.nextReplicas().contains(context.name())
            || peers.stream().anyMatch(current.lostServers()::contains));
    if (log.hasDeferredEntries() && !peers.isEmpty() && current.lostServers().containsAll(peers)) {
      LOGGER.warn(
          "Discarding entries after a declared loss: logId={}, offset={}",
          getLogId(),
          log.findCorruptOffset());
      revokeTrust();
      log.truncateAtDeferredEntry();
      notifiedCommitOffset = 0;
    }
  }

  private void revokeTrust() {
    if (primary != null) {
      spentGeneration = primary.getGeneration();
    }
    if (follower != null) {
      follower.sendRefusal();
    }
    closeRole();
    isTrusted = false;
    markStatusChanged();
  }

  private void handleSeal(Peer sender, long senderIncarnation, Seal seal) {
    if (!isAdmitted) {
      List<String> unreported =
          seal.voters().stream()
              .filter(server -> !server.equals(context.name()) && !reportedServers.contains(server))
              .toList();
      for (String server : unreported) {
        context.transport().getPeer(server).sendMessage(new QuerySeal(getLogId()));
      }
      isAdmitted = unreported.isEmpty() && seal.session().generation() >= getGeneration();
    }
    if (!isAdmitted || seal.session().generation() < getGeneration()) {
      refuseRequest(sender, seal);
      return;
    }
    sealGeneration(seal.session().generation());
    closeRole();
    repairer.setVoters(seal.voters());
    retention.setVoters(seal.voters());
    discardUnreadableSuffix();
    follower = new Follower(context, this, log, sender, senderIncarnation, seal.session());
    follower.start();
  }

  private void refuseRequest(Peer sender, Request request) {
    sender.sendMessage(new Refuse(getLogId(), request.session(), getGeneration()));
  }

  private void handleFetch(Peer sender, Fetch fetch) {
    long generation = fetch.entryGeneration();
    Consumer<Entries> reply =
        entries ->
            sender
                .getLiveChannel()
                .sendMessage(new Fetched(getLogId(), entries), entries.getByteCount());
    if (fetch.offset() < log.getEndOffset() && log.getGenerationAt(fetch.offset()) == generation) {
      if (log.isDeferred(fetch.offset())) {
        repairer.requireDeferredEntries();
      }
      Entries.read(log, fetch.offset(), context.config().chunkBytes(), reply);
    } else {
      reply.accept(new Entries(generation, fetch.offset(), List.of()));
    }
  }

  /** Fences every generation below {@code generation}. */
  private void sealGeneration(long generation) {
    if (generation > getGeneration()) {
      closeRole();
      log.sealGeneration(generation);
      context.store().flushThenRun(this::markStatusChanged);
    }
  }

  private void closeRole() {
    if (follower != null) {
      follower.close();
      follower = null;
    }
    if (primary != null) {
      boolean wasServing = primary.isServing();
      primary.close();
      primary = null;
      handle.unpinEntries();
      if (wasServing) {
        context.listener().onDeposed(handle);
      }
    }
  }
}

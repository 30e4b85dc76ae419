package dev.penstock.log;

import dev.penstock.log.ReplicationMessage.Entries;
import dev.penstock.log.ReplicationMessage.Response;
import dev.penstock.log.ReplicationMessage.Sealed;
import dev.penstock.log.storage.LogState;
import dev.penstock.log.storage.StoredLog;
import dev.penstock.runtime.DelayStage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The primary of one generation of one log. Used only on the event loop.
 *
 * <p>It seals a quorum, adopts the most advanced sealed log, appends an empty entry of its own
 * generation, and serves once that entry is committed.
 */
final class Primary {
  private static final Logger LOGGER = LoggerFactory.getLogger(Primary.class);

  private enum Phase {
    SEALING,
    REPLICATING,
    SERVING,
    CLOSED
  }

  private final ServerContext context;
  private final Replica replica;
  private final StoredLog log;
  private final Map<String, FollowerLink> links = new LinkedHashMap<>();
  private final ArrayDeque<Integer> uncommittedSizes = new ArrayDeque<>();

  /** One for each of the latest pings, which a quorum has not answered. */
  private final ArrayDeque<Runnable> unconfirmedActions = new ArrayDeque<>();

  /** The last commit, or the append that followed it if nothing was uncommitted. */
  private long progressNanos;

  private long pingCount;
  private LogAssignment assignment;
  private Phase phase = Phase.SEALING;
  private @Nullable Adoption adoption;
  private boolean isLocallySealed;
  private boolean hasLoggedEmptiedReplicas;
  private boolean isQuorumOutOfSpace;
  private long firstOwnOffset;
  private long syncedOffset;
  private long commitLimit = Long.MAX_VALUE;
  private long uncommittedBytes;

  Primary(ServerContext context, Replica replica, StoredLog log, LogAssignment assignment) {
    this.context = context;
    this.replica = replica;
    this.log = log;
    this.assignment = assignment;
  }

  void start() {
    updateAssignment(assignment);
    context
        .store()
        .flushThenRun(() -> {
          isLocallySealed = true;
          handleLinkChange();
        });
  }

  /** Applies new learners, founders or lost servers, within the generation. */
  void updateAssignment(LogAssignment newAssignment) {
    assignment = newAssignment;
    Set<String> followers = new LinkedHashSet<>(getVoters());
    followers.addAll(assignment.learners());
    followers.remove(context.name());
    for (String server : List.copyOf(links.keySet())) {
      if (!followers.remove(server)) {
        Objects.requireNonNull(links.remove(server)).close();
      }
    }
    for (String server : followers) {
      FollowerLink link = new FollowerLink(context, this, log, server);
      links.put(server, link);
      link.openSession();
    }
    handleLinkChange();
    advanceCommit();
    startServingIfReady();
    runConfirmedActions();
  }

  void close() {
    phase = Phase.CLOSED;
    cancelAdoption();
    links.values().forEach(FollowerLink::close);
  }

  long getGeneration() {
    return assignment.generation();
  }

  List<String> getVoters() {
    return Quorums.listVoters(assignment);
  }

  boolean isServing() {
    return phase == Phase.SERVING;
  }

  /** Returns whether commits depend on a follower that is out of space. */
  boolean isQuorumOutOfSpace() {
    return isQuorumOutOfSpace;
  }

  /** Returns whether commits can proceed without the lagging followers. */
  boolean hasLiveQuorum() {
    return hasQuorumOf(FollowerLink::isLive);
  }

  boolean isFull() {
    return isCongested() || isQuorumOutOfSpace || log.getSpace().isOutOfSpace();
  }

  boolean isCongested() {
    return uncommittedBytes >= context.config().windowBytes() || log.getSpace().isWriteBacklogged();
  }

  long appendEntry(byte[] payload, boolean isUrgent) {
    long offset = log.getEndOffset();
    int charge = Entries.getCharge(payload);
    log.appendEntry(getGeneration(), payload);
    if (assignment.replicas().size() == 1) {
      log.markEnd();
    }
    if (uncommittedSizes.isEmpty()) {
      progressNanos = context.loop().getMonotonicNanos();
    }
    uncommittedSizes.add(charge);
    uncommittedBytes += charge;
    context
        .store()
        .runAfterSync(() -> {
          syncedOffset = offset + 1;
          // The callbacks of one sync run together, so one commit covers all their entries.
          replica.scheduleUpdate();
        });
    links.values().forEach(FollowerLink::markReady);
    context.transport().catchUpThrottle.recordAppend(charge);
    if (isUrgent) {
      context.transport().flushScheduler.requestImmediateFlush();
    } else {
      context.transport().flushScheduler.requestFlush();
    }
    return offset;
  }

  void confirmGeneration(Runnable action) {
    unconfirmedActions.add(action);
    pingCount++;
    links.values().forEach(link -> link.sendPing(pingCount));
    runConfirmedActions();
  }

  void runConfirmedActions() {
    while (isServing()
        && !unconfirmedActions.isEmpty()
        && hasQuorumOf(
            link -> link.getAnsweredPingNumber() > pingCount - unconfirmedActions.size())) {
      unconfirmedActions.remove().run();
    }
  }

  /** Tells the followers about new offsets, with the next frame to each. */
  void announceOffsets() {
    links.values().forEach(FollowerLink::markReady);
    context.transport().flushScheduler.requestLazyFlush();
  }

  void handleResponse(Peer sender, long senderIncarnation, Response response) {
    FollowerLink link = links.get(sender.getName());
    if (link != null) {
      link.handleResponse(senderIncarnation, response);
    }
  }

  void handleFetched(Peer sender, Entries entries) {
    if (adoption != null) {
      adoption.handleFetched(sender, entries);
    }
  }

  void handleSealed(FollowerLink link) {
    if (phase != Phase.SEALING) {
      link.startReplication();
    }
    if (!unconfirmedActions.isEmpty()) {
      link.sendPing(pingCount);
    }
    handleLinkChange();
  }

  void handleLinkChange() {
    if (phase == Phase.SEALING) {
      advanceSeal();
    } else if (phase != Phase.CLOSED) {
      isQuorumOutOfSpace =
          links.values().stream().anyMatch(FollowerLink::isOutOfSpace)
              && !hasQuorumOf(link -> link.isReplicating() && !link.isOutOfSpace());
      replica.getHandle().unpinIfOutOfSpace();
      announceOffsets();
    }
    replica.markStatusChanged();
  }

  void markStatusChanged() {
    replica.markStatusChanged();
  }

  /** Commits no entry from {@code offset} on, until a later call raises it. */
  void setCommitLimit(long offset) {
    commitLimit = offset;
    replica.scheduleUpdate();
  }

  void advanceCommit() {
    if (phase != Phase.REPLICATING && phase != Phase.SERVING) {
      return;
    }
    long offset =
        Quorums.findQuorumOffset(
            assignment,
            this::getSyncedOffset,
            server ->
                testServer(server, log.hasDeferredEntries(), FollowerLink::hasDeferredEntries));
    offset = Math.min(offset, commitLimit);
    // A quorum of an older generation's entry does not commit it: another log could still win.
    if (offset > Math.max(firstOwnOffset, log.getCommitOffset())) {
      commitUpTo(offset);
      startServingIfReady();
      replica.notifyCommit();
    }
  }

  private void commitUpTo(long offset) {
    long nowNanos = context.loop().getMonotonicNanos();
    if (!uncommittedSizes.isEmpty()) {
      context.loop().recordDelay(DelayStage.COMMIT, "", nowNanos - progressNanos);
    }
    progressNanos = nowNanos;
    log.advanceCommit(offset);
    while (uncommittedSizes.size() > log.getEndOffset() - offset) {
      uncommittedBytes -= uncommittedSizes.removeFirst();
    }
    announceOffsets();
  }

  /**
   * A replica that commits alone serves only once the control plane has recorded that it holds
   * entries. Otherwise its emptied disk would be indistinguishable from a new log.
   */
  private void startServingIfReady() {
    if (phase != Phase.REPLICATING || !hasCommittedOwnEntry()) {
      return;
    }
    if (assignment.founders().containsKey(context.name()) && hasQuorumOf(_ -> false)) {
      replica.markStatusChanged();
    } else {
      phase = Phase.SERVING;
      replica.handleServing();
    }
  }

  private boolean hasCommittedOwnEntry() {
    return phase != Phase.SEALING && log.getCommitOffset() > firstOwnOffset;
  }

  LogStatus getStatus() {
    Map<String, Long> caughtUp = new TreeMap<>();
    List<LogStatus.Backfill> backfills = new ArrayList<>();
    // The followers can commit an entry before this replica has synced it.
    if (hasCommittedOwnEntry() && syncedOffset > firstOwnOffset) {
      caughtUp.put(context.name(), context.incarnation());
    }
    for (String source : replica.getRetention().getBackfillSources()) {
      backfills.add(new LogStatus.Backfill(context.name(), source));
    }
    links.forEach((server, link) -> {
      if (link.isCaughtUp()) {
        caughtUp.put(server, link.getIncarnation());
        link.getBackfillSources()
            .forEach(source -> backfills.add(new LogStatus.Backfill(server, source)));
      }
    });
    return new LogStatus(
        log.getLogId(),
        getGeneration(),
        isServing(),
        caughtUp,
        listAwaited(),
        false,
        assignment.learners().stream()
            .filter(server -> testServer(server, false, FollowerLink::isOutOfSpace))
            .toList(),
        false,
        backfills,
        getVoters().stream()
            .filter(server -> testServer(server, false, FollowerLink::lacksMemory))
            .toList());
  }

  private List<String> listAwaited() {
    if (phase == Phase.SEALING) {
      return adoption != null
          ? List.of()
          : listMissing(
              assignment.replicas(),
              isQuorumEmptied() ? this::isEmptied : server -> !isSealed(server));
    }
    return hasQuorumOf(FollowerLink::isReplicating)
        ? List.of()
        : listMissing(
            getVoters(), server -> !testServer(server, true, FollowerLink::isReplicating));
  }

  private List<String> listMissing(List<String> servers, Predicate<String> isMissing) {
    return servers.stream()
        .filter(isMissing)
        .filter(server -> !assignment.lostServers().contains(server))
        .toList();
  }

  private void advanceSeal() {
    if (adoption != null && adoption.isSourceSealed()) {
      return;
    }
    cancelAdoption();
    if (!isLocallySealed
        || !Quorums.isSealComplete(
            assignment,
            this::isSealed,
            server -> testServer(server, replica.isTrusted(), Primary::isSealedAndTrusted))) {
      return;
    }
    if (isQuorumEmptied()) {
      logEmptiedReplicas();
      return;
    }
    LogState mostAdvanced = log.getState();
    FollowerLink source = null;
    for (FollowerLink link : links.values()) {
      Sealed sealed = link.getSealed();
      if (sealed != null && sealed.state().isAheadOf(mostAdvanced)) {
        mostAdvanced = sealed.state();
        source = link;
      }
    }
    if (source == null) {
      startGeneration();
      return;
    }
    for (FollowerLink link : links.values()) {
      Sealed sealed = link.getSealed();
      if (sealed != null) {
        mostAdvanced = mostAdvanced.mergeReleaseOffset(sealed.state());
      }
    }
    adoption =
        new Adoption(
            context,
            log,
            source,
            mostAdvanced.mergeReleaseOffset(log.getState()),
            this::startGeneration);
    adoption.start();
  }

  private boolean isSealed(String server) {
    return testServer(server, true, link -> link.getSealed() != null);
  }

  private boolean isQuorumEmptied() {
    return Quorums.isQuorumEmptied(assignment, this::isEmptied);
  }

  /**
   * Returns whether a sealed replica has no entries although it is known to have held some, or is
   * the only one and may have lost some.
   */
  private boolean isEmptied(String server) {
    return !assignment.founders().containsKey(server)
        && testServer(
            server, log.getEndOffset() == 0 || isOnlyReplicaDamaged(), Primary::isSealedAndEmpty);
  }

  private boolean isOnlyReplicaDamaged() {
    return assignment.replicas().size() == 1
        && !replica.isTrusted()
        && (context.store().hasUnreadableSegment()
            || log.hasLostMarkedEntries()
            || log.getGenerationAt(log.getEndOffset() - 1) < assignment.servedGeneration());
  }

  private void logEmptiedReplicas() {
    if (!hasLoggedEmptiedReplicas) {
      hasLoggedEmptiedReplicas = true;
      if (isOnlyReplicaDamaged() && context.store().hasUnreadableSegment()) {
        LOGGER.error(
            "Not serving logId={}: its only replica has a segment with a corrupt header",
            log.getLogId());
        return;
      }
      if (log.hasLostMarkedEntries() && log.getEndOffset() > 0) {
        LOGGER.error(
            "Not serving logId={}: its only replica has lost committed entries after offset={}."
                + " Restore the data directory, or stop the server and accept the loss with:"
                + " penstock admin declare-lost. The only control server stays running for that",
            log.getLogId(),
            log.getEndOffset() - 1);
        return;
      }
      LOGGER.error(
          "Not serving logId={}: the disks of servers={} no longer hold all its committed entries. Restore their data"
              + " directories, or stop them and accept the loss with: penstock admin declare-lost",
          log.getLogId(),
          listMissing(assignment.replicas(), this::isEmptied));
    }
  }

  private void startGeneration() {
    cancelAdoption();
    phase = Phase.REPLICATING;
    firstOwnOffset = appendEntry(new byte[0], true);
    context.store().runAfterSync(replica::markStatusChanged);
    links.values().forEach(FollowerLink::startReplication);
    replica.markStatusChanged();
  }

  private void cancelAdoption() {
    if (adoption != null) {
      adoption.cancel();
      adoption = null;
    }
  }

  private long getSyncedOffset(String server) {
    FollowerLink link = links.get(server);
    return link == null ? syncedOffset : link.getSyncedOffset();
  }

  private boolean hasQuorumOf(Predicate<FollowerLink> isIncluded) {
    return Quorums.hasCommitQuorum(assignment, server -> testServer(server, true, isIncluded));
  }

  private boolean testServer(String server, boolean localResult, Predicate<FollowerLink> test) {
    FollowerLink link = links.get(server);
    return link == null ? localResult : test.test(link);
  }

  private static boolean isSealedAndEmpty(FollowerLink link) {
    Sealed sealed = link.getSealed();
    return sealed != null && sealed.state().endOffset() == 0;
  }

  private static boolean isSealedAndTrusted(FollowerLink link) {
    Sealed sealed = link.getSealed();
    return sealed != null && sealed.isTrusted();
  }
}

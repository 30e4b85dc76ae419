package dev.penstock.control.leader;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.penstock.control.api.ServerInfo;
import dev.penstock.control.api.TrustPolicy;
import dev.penstock.control.protocol.AgentMessage;
import dev.penstock.control.protocol.ControllerMessage;
import dev.penstock.control.protocol.Hashes;
import dev.penstock.control.protocol.TokenUpdate;
import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.FlowId;
import dev.penstock.control.state.NodeRecord;
import dev.penstock.control.state.PendingRecord;
import dev.penstock.control.state.ServerRecord;
import dev.penstock.control.state.StateDelta;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.SliceItem;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each server's slice up to date, with work proportional to what has changed. A server that
 * is slow to acknowledge accumulates stale keys rather than messages, so its memory is bounded.
 */
final class SlicePublisher {
  private static final int MAX_UNACKNOWLEDGED_UPDATE_COUNT = 8;

  /** The keys that one loop task handles, so that a large flush does not delay consensus. */
  static final int MAX_KEYS_PER_TASK = 4096;

  /** A source counts as one more key for this many needs, of which one flow can have thousands. */
  private static final int NEEDS_PER_KEY = 8;

  /** Multiplied by the slowdown factor, how long joining servers are collected for one update. */
  private static final long DIRECTORY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The updates of one session. */
  private static final class Stream {
    final long sessionId;
    final SentSlice sentItems = new SentSlice();

    /** The digests in the hello, until the slice has been compared with them. */
    Map<Integer, Long> heldDigests = Map.of();

    SequencedSet<SliceKey> staleKeys = new LinkedHashSet<>();
    Set<String> staleServers = new LinkedHashSet<>();
    long sentUpdateCount;
    long appliedUpdateCount;
    boolean needsDirectory;
    boolean tokensStale = true;
    long tokenDigest;
    boolean trustStale = true;

    /** Whether the server holds parts of an update, and waits for the last one. */
    boolean awaitsLastPart;

    Stream(long sessionId) {
      this.sessionId = sessionId;
    }

    /** A complete update has all servers or none. */
    void markServerStale(String name) {
      if (sentUpdateCount == 0) {
        needsDirectory = true;
      } else {
        staleServers.add(name);
      }
    }
  }

  private final LeaderContext context;
  private final ControlState state;
  private final SliceRenderer renderer;
  private final Runnable flushTrigger;
  private final NeedTable needs = new NeedTable(this::onHoldersChanged);

  /** The sets of predecessors that some server needs, by the key of their stream. */
  private final SetMultimap<Long, SliceKey> predecessorKeys = LinkedHashMultimap.create();

  private final Map<String, Stream> streams = new TreeMap<>();
  private final Map<String, ServerInfo> publishedServers = new TreeMap<>();
  private final SequencedSet<String> staleStreams = new LinkedHashSet<>();
  private final StaleSources staleSources = new StaleSources(this::isDeferrable);

  /** The ingestors whose {@link #predecessorKeys} and shared sinks are stale. */
  private final Set<Long> staleIngestorKeys = new LinkedHashSet<>();

  private long directoryDigest;
  private boolean directoryFlushScheduled;
  private boolean continuationScheduled;
  private long tokenEditCount;
  private TrustPolicy publishedTrust;
  private int featureLevel;

  SlicePublisher(LeaderContext context, SliceRenderer renderer) {
    this.context = context;
    this.state = context.state;
    this.renderer = renderer;

    this.publishedTrust = state.getAccess().getTrust();
    this.featureLevel = state.getFeatureLevel();
    this.flushTrigger = context.createTrigger(this::flushUpdates);
  }

  void indexState() {
    state.getServers().forEach(server -> publishServer(server.getName(), server.info()));
    invalidateAssignments(state.getAssignments().getAll().stream().map(Assignment::id).toList());
    state
        .getPendingChanges()
        .forEach(change -> invalidateKey(new SliceKey.Change(change.revision())));
    // The first update of a session replaces the slice, so it would stop a deferred node.
    staleSources.markUrgent();
  }

  void openStream(String server, ControllerMessage.Hello hello) {
    Stream stream = new Stream(hello.sessionId());
    stream.tokenDigest = hello.tokenDigest();
    stream.heldDigests = hello.sliceDigests();
    stream.staleKeys.addAll(needs.getKeys(server));
    stream.needsDirectory = hello.directoryDigest() != directoryDigest;
    streams.put(server, stream);
    if (context.getSlowdownFactor() > 1 && state.getServer(server).info().control()) {
      staleStreams.addFirst(server); // It forwards no call before its first update.
    }
    scheduleStream(server);
  }

  void closeStream(String server) {
    streams.remove(server);
  }

  void acknowledgeUpdates(String server, long appliedUpdateCount) {
    Stream stream = streams.get(server);
    if (stream != null) {
      boolean blocked = isBlocked(stream);
      stream.appliedUpdateCount = appliedUpdateCount;
      if (blocked) {
        scheduleStream(server);
      }
    }
  }

  /** Adds a preparation to its server's slice, or removes it for null. */
  void setPreparation(long preparationId, SliceRenderer.@Nullable Overlay overlay) {
    renderer.setOverlay(preparationId, overlay);
    invalidateKey(new SliceKey.Preparation(preparationId));
  }

  /** Runs {@code callback} once no later update can precede the nodes' current tasks and flows. */
  void runAfterNodes(Set<Long> nodeKeys, Runnable callback) {
    staleSources.addWaiter(nodeKeys, callback);
    flushTrigger.run();
  }

  /**
   * Adds an empty preparation, which {@code server} answers once it has its slice. Returns its id.
   */
  long requestAnswer(String server) {
    long id = context.generateId();
    SliceItem.Preparation item =
        new SliceItem.Preparation(id, List.of(), List.of(), Map.of(), Map.of());
    setPreparation(id, new SliceRenderer.Overlay(server, item, List.of()));
    return id;
  }

  void setBarrierRecipients(long revision, BarrierHolds.Recipients recipients) {
    renderer.setBarrierRecipients(revision, recipients);
    invalidateKey(new SliceKey.Change(revision));
  }

  /** Sets whether the tasks of {@code nodeId} are paused whatever the state says. */
  void setHeld(String nodeId, boolean isHeld) {
    renderer.setHeld(nodeId, isHeld);
    for (NodeRecord node : state.findNodes(nodeId)) {
      invalidateNode(node.getKey());
      if (node.definition().kind() == NodeKind.JUNCTION) {
        state.findFlowsUsingNode(node.getKey()).forEach(this::invalidateFlow);
      } else {
        state.getFlows().getIdsByNode(node.getKey()).forEach(this::invalidateFlow);
      }
    }
    staleSources.markUrgent();
  }

  void handleDelta(StateDelta delta) {
    delta.servers().forEach(this::invalidateServer);
    invalidateAssignments(delta.assignmentIds());
    delta.nodeKeys().forEach(this::invalidateNode);
    staleIngestorKeys.addAll(delta.nodeKeys());
    delta.flowIds().forEach(this::invalidateFlow);
    delta.pendingRevisions().forEach(this::invalidateChange);
    if (featureLevel != state.getFeatureLevel()) {
      featureLevel = state.getFeatureLevel();
      state.getFlows().getAll().forEach(flow -> invalidateFlow(flow.id()));
    }
    if (!publishedTrust.equals(state.getAccess().getTrust())) {
      publishedTrust = state.getAccess().getTrust();
      streams.values().forEach(stream -> stream.trustStale = true);
      scheduleAllStreams();
    }
    if (!delta.tokenHashes().isEmpty()) {
      tokenEditCount++;
      streams.values().forEach(stream -> stream.tokensStale = true);
      scheduleAllStreams();
    }
  }

  void handleActivation(PendingRecord change) {
    invalidateKey(new SliceKey.Change(change.revision()));
    for (Barrier barrier : change.listStreamBarriers()) {
      invalidateNode(barrier.ingestorKey());
      for (Barrier.FlowChange flow : barrier.flows()) {
        invalidateKey(new SliceKey.Flow(new FlowId(flow.nodeKey(), barrier.ingestorKey())));
      }
    }
  }

  /** Updates the items that depend on the flow's segments or on its windows. */
  void invalidateFlow(FlowId id) {
    invalidateKey(new SliceKey.Flow(id));
    staleIngestorKeys.add(id.ingestorKey());
  }

  /** Returns whether each server that runs the flow has been sent its current item. */
  boolean isFlowSent(FlowId id) {
    SliceKey key = new SliceKey.Flow(id);
    return !staleSources.containsSource(key)
        && needs.getHolders(key).stream()
            .map(streams::get)
            .allMatch(stream ->
                stream != null
                    && stream.sentUpdateCount > 0
                    && !stream.awaitsLastPart
                    && !stream.staleKeys.contains(key));
  }

  /** An emitter that a barrier lists as sharing waits for a slice that reflects the barrier. */
  private void invalidateChange(long revision) {
    invalidateKey(new SliceKey.Change(revision));
    PendingRecord change = state.findPendingChange(revision);
    if (change != null) {
      change.idleKeys().forEach(this::invalidateNode);
    }
    for (Barrier barrier : change == null ? List.<Barrier>of() : change.listStreamBarriers()) {
      staleIngestorKeys.add(barrier.ingestorKey());
      for (long nodeKey : barrier.sharingNodeKeys()) {
        invalidateFlow(new FlowId(nodeKey, barrier.ingestorKey()));
      }
    }
  }

  private void invalidateServer(String name) {
    ServerRecord server = state.findServer(name);
    ServerInfo info = server == null ? null : server.info();
    if (!Objects.equals(info, publishedServers.get(name))) {
      publishServer(name, info);
      streams.values().forEach(stream -> stream.markServerStale(name));
      scheduleDirectoryFlush();
    }
    state.getAssignments().getIdsByMember(name).forEach(id -> invalidateKey(new SliceKey.Log(id)));
  }

  private void publishServer(String name, @Nullable ServerInfo info) {
    directoryDigest +=
        Hashes.computeDigest(info) - Hashes.computeDigest(publishedServers.get(name));
    publishedServers.compute(name, (_, _) -> info);
  }

  /** An update that is sent earlier for another reason carries the new servers too. */
  private void scheduleDirectoryFlush() {
    if (context.getSlowdownFactor() == 1) {
      scheduleAllStreams();
    } else if (!directoryFlushScheduled) {
      directoryFlushScheduled = true;
      context.schedule(
          DIRECTORY_DELAY_NANOS * context.getSlowdownFactor(),
          () -> {
            directoryFlushScheduled = false;
            scheduleAllStreams();
          });
    }
  }

  private void invalidateAssignments(Collection<Long> ids) {
    Set<Long> nodeKeys = new HashSet<>();
    for (long id : ids) {
      invalidateKey(new SliceKey.Log(id));
      invalidateKey(new SliceKey.Task(id));
      invalidateKey(new SliceKey.Location(id));
      long nodeKey = FlowNode.getNodeKey(id);
      if (nodeKeys.add(nodeKey)) {
        invalidateKey(new SliceKey.Log(nodeKey));
        state.getFlows().getIdsByNode(nodeKey).forEach(this::invalidateFlow);
        invalidateKey(new SliceKey.Change(state.getPendingRevision(nodeKey)));
      }
    }
  }

  private void invalidateNode(long nodeKey) {
    NodeRecord node = state.findNode(nodeKey);
    if (node != null) {
      for (long id : node.getInstanceIds()) {
        invalidateKey(new SliceKey.Log(id));
        invalidateKey(new SliceKey.Task(id));
      }
    }
  }

  private void invalidateKey(SliceKey key) {
    staleSources.addSource(key);
    flushTrigger.run();
  }

  /** A task must have the generation of its own log, and a flow must match its predecessors. */
  private boolean isDeferrable(SliceKey source) {
    NodeRecord node = state.findNode(StaleSources.getNodeKey(source));
    return node != null
        && !node.definition().ownsLog()
        && (predecessorKeys.isEmpty() || !needs.requiresPredecessors(source));
  }

  private void scheduleAllStreams() {
    staleStreams.addAll(streams.keySet());
    flushTrigger.run();
  }

  private void scheduleStream(String server) {
    staleStreams.add(server);
    flushTrigger.run();
  }

  /** Sends nothing until every due source is up to date, because an update must be atomic. */
  private void flushUpdates() {
    if (continuationScheduled) {
      return;
    }
    staleIngestorKeys.forEach(this::updateSharedSinks);
    staleIngestorKeys.forEach(key -> predecessorKeys.get(key).forEach(staleSources::addSource));
    staleIngestorKeys.clear();
    staleSources.classifySources();
    if (staleStreams.isEmpty()) {
      staleSources.promoteBatch();
    }
    int keyCount = 0;
    while (keyCount < MAX_KEYS_PER_TASK && staleSources.hasDueSource()) {
      SliceKey source = staleSources.takeDueSource();
      int needCount =
          needs.setNeeds(source, renderer.computeNeeds(source, needs.getHolders(source)));
      keyCount += 1 + needCount / NEEDS_PER_KEY;
      needs.getHolders(source).forEach(name -> markStale(name, source));
    }
    while (keyCount < MAX_KEYS_PER_TASK
        && !staleSources.hasDueSource()
        && !staleStreams.isEmpty()) {
      String server = staleStreams.removeFirst();
      Stream stream = streams.get(server);
      if (stream != null && !isBlocked(stream)) {
        if (stream.needsDirectory) {
          stream.needsDirectory = false;
          stream.staleServers.addAll(publishedServers.keySet());
        }
        keyCount += 1 + stream.staleServers.size() + sendUpdate(server, stream);
      }
    }
    if (!staleSources.isEmpty() || !staleStreams.isEmpty()) {
      // Unlike a queued task, a timer lets the loop poll its sockets first.
      continuationScheduled = true;
      context.schedule(
          0,
          () -> {
            continuationScheduled = false;
            flushUpdates();
          });
    }
  }

  private void updateSharedSinks(long ingestorKey) {
    Set<FlowId> changedIds = renderer.updateSharedSinks(ingestorKey);
    if (!changedIds.isEmpty()) {
      invalidateNode(ingestorKey);
      changedIds.forEach(id -> invalidateKey(new SliceKey.Flow(id)));
    }
  }

  /** Predecessors are also a source, whose needs follow the servers that hold them. */
  private void onHoldersChanged(String server, SliceKey itemKey) {
    markStale(server, itemKey);
    if (itemKey instanceof SliceKey.Predecessors key) {
      staleSources.addDueSource(key);
      if (needs.getHolders(key).isEmpty()) {
        predecessorKeys.remove(key.group().ingestorKey(), key);
      } else {
        predecessorKeys.put(key.group().ingestorKey(), key);
      }
    }
  }

  private void markStale(String server, SliceKey key) {
    Stream stream = streams.get(server);
    if (stream == null) {
      return;
    }
    if (isNeeded(server, key) || stream.sentItems.containsKey(key)) {
      stream.staleKeys.add(key);
      if (context.getSlowdownFactor() > 1
          && (key instanceof SliceKey.Preparation || key instanceof SliceKey.Change)) {
        // After an election, a change would wait for the whole slices of all other servers.
        staleStreams.addFirst(server);
      } else {
        staleStreams.add(server);
      }
    } else {
      stream.staleKeys.remove(key);
    }
  }

  private boolean isNeeded(String server, SliceKey key) {
    return needs.getKeys(server).contains(key);
  }

  private TokenUpdate createTokenUpdate(Stream stream) {
    TokenUpdate update = state.getAccess().createTokenUpdate(stream.tokenDigest);
    stream.tokenDigest = update.digest();
    return update;
  }

  private static boolean isBlocked(Stream stream) {
    return stream.sentUpdateCount - stream.appliedUpdateCount >= MAX_UNACKNOWLEDGED_UPDATE_COUNT;
  }

  /** Fills {@code part}, and returns the number of keys that it has rendered. */
  private int renderStaleKeys(String server, Stream stream, UpdatePart part) {
    int keyCount = 0;
    for (; !stream.staleKeys.isEmpty() && !part.isFull(keyCount); keyCount++) {
      if (staleSources.promoteIfDeferred(stream.staleKeys.getFirst())) {
        break; // The item would be newer than its needs.
      }
      SliceKey key = stream.staleKeys.removeFirst();
      stream.sentItems.updateItem(
          key, isNeeded(server, key) ? renderer.renderItem(server, key) : null, part);
    }
    return keyCount;
  }

  /**
   * Sends one part of an update, and returns its cost in keys. A key that changes between two parts
   * is sent again, so the parts add up to the slice at the time of the last one. If the server
   * already has a slice, the first parts are only compared with it.
   */
  private int sendUpdate(String server, Stream stream) {
    if (stream.trustStale && !publishedTrust.equals(TrustPolicy.EMPTY)) {
      context.environment.sendMessage(server, new AgentMessage.Trust(publishedTrust));
    }
    stream.trustStale = false;
    int keyCount = 0;
    Map<Integer, Long> keptDigests = Map.of();
    if (!stream.heldDigests.isEmpty()) {
      keyCount = renderStaleKeys(server, stream, new UpdatePart());
      if (!stream.staleKeys.isEmpty()) {
        staleStreams.add(server);
        return MAX_KEYS_PER_TASK;
      }
      keptDigests = stream.sentItems.retainBuckets(stream.heldDigests, stream.staleKeys::add);
      stream.heldDigests = Map.of();
    }
    UpdatePart part = new UpdatePart();
    keyCount += renderStaleKeys(server, stream, part);
    long revision = state.getHistory().getRevision();
    boolean hasMoreParts = !stream.staleKeys.isEmpty();
    if (!part.isEmpty()
        || (stream.awaitsLastPart && !hasMoreParts)
        || !stream.staleServers.isEmpty()
        || stream.tokensStale) {
      context.environment.sendMessage(
          server,
          new AgentMessage.Update(
              context.term,
              stream.sessionId,
              stream.sentUpdateCount++ == 0,
              part.upserts,
              part.removedKeys,
              stream.staleServers.stream()
                  .flatMap(name -> Optional.ofNullable(publishedServers.get(name)).stream())
                  .toList(),
              stream.staleServers.stream().filter(s -> !publishedServers.containsKey(s)).toList(),
              directoryDigest,
              stream.tokensStale ? createTokenUpdate(stream) : null,
              part.programs.build(),
              hasMoreParts,
              tokenEditCount,
              revision,
              state.getHistory().getCommittedNanos(revision),
              state.getAppliedEntries().findLatestId(),
              keptDigests,
              stream.sentItems.takeChangedDigests()));
      stream.awaitsLastPart = hasMoreParts;
    }
    if (hasMoreParts) {
      staleStreams.add(server);
    } else {
      stream.staleKeys = new LinkedHashSet<>();
    }
    stream.staleServers = new LinkedHashSet<>();
    stream.tokensStale = false;
    return hasMoreParts ? MAX_KEYS_PER_TASK : keyCount;
  }
}

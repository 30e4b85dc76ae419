package dev.penstock.slice;

import dev.penstock.core.data.RestoreGap;
import dev.penstock.core.data.UnrelatedHolders;
import dev.penstock.graph.FlowNode;
import dev.penstock.log.LogAssignment;
import dev.penstock.operator.state.SourceChange;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One element of a server's slice: the part of the control plane's state that the server needs. */
public sealed interface SliceItem {
  /** The number of dead-letter logs. Their log ids are 1 to this number. */
  int DEAD_LETTER_LOG_COUNT = 4;

  /** Returns the key under which a newer item replaces this one. */
  String getKey();

  /** Returns the id of the log that holds the dead letters of {@code nodeId}. */
  static long getDeadLetterLogId(String nodeId) {
    return 1L + Math.floorMod(nodeId.hashCode(), DEAD_LETTER_LOG_COUNT);
  }

  /** What a log holds. */
  enum LogKind {
    PARTITION,
    /** The output of a stateful junction or a replicated relay. */
    NODE,
    DEAD_LETTERS
  }

  /**
   * A log of which this server is a replica or learner.
   *
   * @param definitionJson the owning node's latest definition as submitted; {@code {}} if none
   * @param activeRevision the highest revision with a barrier in this partition that is known to be
   *     active; 0 for other kinds
   * @param forcedBarriers barriers that an operator has activated, which this partition may lack;
   *     for a junction, those of its inputs that carry a barrier of its own stream
   * @param recovery null unless a declared loss may have shortened a log of the node
   * @param sharedSinks those of a stream, whose partitions order their members' rows
   * @param forcedDeletions the deleted ingestors whose receipts this partition may still lack
   * @param restoreGaps those of the cluster, oldest first
   * @param hasRestoredSource whether the ingestor had a source at the cut of the latest restore
   * @param unrelatedHolders those of a {@code window} or {@code sort} in the current graph
   * @param rekeyedRepartitionings those of the ingestors that reach such a step through a keyed
   *     relay
   * @param deferralRevision a committed change that relies on the partition having no record before
   *     its barrier, or 0
   */
  record Log(
      LogAssignment assignment,
      LogKind kind,
      String nodeId,
      String definitionJson,
      long maxBacklogBytes,
      long activeRevision,
      List<Barrier> forcedBarriers,
      @Nullable LogRecovery recovery,
      List<SharedSink> sharedSinks,
      List<ForcedDeletion> forcedDeletions,
      StreamConversion conversion,
      SilenceWatch silenceWatch,
      List<RestoreGap> restoreGaps,
      boolean hasRestoredSource,
      UnrelatedHolders unrelatedHolders,
      List<SourceChange> rekeyedRepartitionings,
      long deferralRevision)
      implements SliceItem {
    public Log withAssignment(LogAssignment newAssignment) {
      return new Log(
          newAssignment,
          kind,
          nodeId,
          definitionJson,
          maxBacklogBytes,
          activeRevision,
          forcedBarriers,
          recovery,
          sharedSinks,
          forcedDeletions,
          conversion,
          silenceWatch,
          restoreGaps,
          hasRestoredSource,
          unrelatedHolders,
          rekeyedRepartitionings,
          deferralRevision);
    }

    public static String createKey(long logId) {
      return "log/" + logId;
    }

    @Override
    public String getKey() {
      return createKey(assignment.logId());
    }
  }

  /**
   * Asks a partition to record the outages of its ingestor.
   *
   * @param intervalNanos the shortest heartbeat interval of a {@code silence} downstream, or 0
   */
  record SilenceWatch(long intervalNanos, int partitionCount) {
    public static final SilenceWatch NONE = new SilenceWatch(0, 0);
  }

  /** A deleted ingestor whose barrier of {@code revision} an operator has forced. */
  record ForcedDeletion(long ingestorKey, int partitionCount, long revision) {}

  /**
   * The primary of a log that this server reads or writes: an input log or predecessor log of one
   * of its flows, a partition of one of its pending changes, or a dead-letter log of one of its
   * tasks.
   */
  record Location(long logId, long generation, String primary) implements SliceItem {
    @Override
    public String getKey() {
      return "location/" + logId;
    }
  }

  /**
   * An instance of a relay, junction or emitter whose primary is this server. It handles the
   * partitions whose index modulo {@code instanceCount} is {@code taskId - nodeKey}. A node that
   * owns logs has an instance for each, with the log's id, primary and generation.
   *
   * @param sinkJsonByDestination an emitter's newest {@code sink} for each retained destination
   * @param stateParent set until all of a junction's logs have copied their parent's state
   * @param exportsState whether the junction is removed, and is the {@code stateParent} of another
   */
  record Task(
      long taskId,
      int instanceCount,
      String nodeId,
      long generation,
      Map<String, String> sinkJsonByDestination,
      EmitterRepair repair,
      @Nullable StateParent stateParent,
      boolean exportsState)
      implements SliceItem {
    @Override
    public String getKey() {
      return "task/" + taskId;
    }
  }

  /**
   * The committed, unretired segments of a flow into one of this server's tasks, oldest first. Of
   * many segments with one destination, it has those that each partition needs next, and the
   * newest. A flow from a junction's stream has all of them.
   *
   * @param sharedDestinations those at which the flow is a member of a {@link SharedSink}
   * @param barrierRevision the ingestor's last barrier that {@code sharedDestinations} reflects
   * @param forcedRevision the ingestor's last barrier if an operator has forced it; otherwise 0
   * @param formerKeys the keys that the ingestor or stream has had with other partition counts
   */
  record Flow(
      long nodeKey,
      long ingestorKey,
      int partitionCount,
      List<Segment> segments,
      List<String> sharedDestinations,
      long barrierRevision,
      long forcedRevision,
      List<Long> formerKeys)
      implements SliceItem {
    @Override
    public String getKey() {
      return "flow/" + nodeKey + "/" + ingestorKey;
    }
  }

  /**
   * The part of a flow between two barriers that have it in scope.
   *
   * @param destination where an emitter delivers the segment; null for other nodes
   * @param active whether {@code openRevision} is known to be active
   * @param closeRevision the committed revision that has ended the segment; 0 while it is open
   * @param predecessorKeys the keys of the {@link Predecessors} that must finish before it starts
   * @param paused whether an operator has paused a junction that the task evaluates in it, or a
   *     repair holds the flow
   * @param omittedRevision the opening revision of the previous unretired segment with this
   *     destination if the slice omits that segment, which must finish first; otherwise 0
   * @param alignedRevision the closing revision, from which the other inputs of a stateful junction
   *     wait for this segment; 0 if it is open or an operator has forced that activation
   * @param committedNanos for a stateful junction, when {@code openRevision} committed; otherwise,
   *     or if that is unknown, 0
   * @param closesWaitCycle whether its predecessors can wait for the held rows of older segments
   * @param exemptIngestorKeys the ingestors whose records need not wait for its predecessors
   */
  record Segment(
      long openRevision,
      String signature,
      @Nullable String destination,
      boolean active,
      long closeRevision,
      List<String> predecessorKeys,
      boolean paused,
      long omittedRevision,
      long alignedRevision,
      long committedNanos,
      boolean closesWaitCycle,
      List<Long> exemptIngestorKeys) {
    public boolean closed() {
      return closeRevision != 0;
    }
  }

  /**
   * The unretired segments of one ingestor that have closed by {@code revision}, and from which
   * keys can have moved to another flow into the same destination or log.
   *
   * @param domain identifies that destination or log
   * @param incompletePartitionIds the partitions that have further unfinished predecessors, which a
   *     later version of this item lists
   */
  record Predecessors(
      String domain,
      long ingestorKey,
      long revision,
      int partitionCount,
      List<Predecessor> segments,
      List<Long> incompletePartitionIds)
      implements SliceItem {
    public static String createKey(String domain, long ingestorKey, long revision) {
      return "predecessors/" + ingestorKey + "/" + revision + "/" + domain;
    }

    @Override
    public String getKey() {
      return createKey(domain, ingestorKey, revision);
    }
  }

  /** A segment to wait for, and the node key of one log owner that stores its cursors. */
  record Predecessor(
      long nodeKey,
      long openRevision,
      long logKey,
      long ingestorKey,
      int partitionCount,
      int logCount) {
    /** Returns the id of the log that has the segment's cursor on {@code partitionId}. */
    public long getLogId(long partitionId) {
      return FlowNode.getLogId(logKey, logCount, partitionId);
    }
  }

  /**
   * A node version that a segment or a preparation on this server names, or that lies upstream of
   * one as far as the nearest log owners, those included.
   */
  record Program(FlowNode node) implements SliceItem {
    @Override
    public String getKey() {
      return "program/" + node.signature();
    }
  }

  /**
   * A request to compile {@code signatures} and to show that the partitions, of which this server
   * is the primary, can commit. The answer is {@link Report.Prepared}.
   *
   * @param ingestorJsonByNodeId the edited ingestors whose source this server will run
   * @param peers the servers to which this one will send while the records of a move wait
   * @param moves the planned moves of emitters from or to this server
   * @param idleNanosByPartitionId a partition is an error if it has had a record within that time
   * @param minBarrierRevision while the preparation exists, those partitions append no record
   *     before a barrier of at least this revision
   */
  record Preparation(
      long preparationId,
      List<String> signatures,
      List<Long> partitionIds,
      Map<String, String> emitterJsonBySignature,
      Map<String, String> ingestorJsonByNodeId,
      List<String> peers,
      List<EmitterMove> moves,
      Map<Long, Long> idleNanosByPartitionId,
      long minBarrierRevision)
      implements SliceItem {
    /** Creates the preparation of a change. */
    public Preparation(
        long preparationId,
        List<String> signatures,
        List<Long> partitionIds,
        Map<String, String> emitterJsonBySignature,
        Map<String, String> ingestorJsonByNodeId) {
      this(
          preparationId,
          signatures,
          partitionIds,
          emitterJsonBySignature,
          ingestorJsonByNodeId,
          List.of(),
          List.of(),
          Map.of(),
          0);
    }

    public static Preparation createIdleCheck(
        long preparationId, Map<Long, Long> idleNanosByPartitionId, long minBarrierRevision) {
      return new Preparation(
          preparationId,
          List.of(),
          List.of(),
          Map.of(),
          Map.of(),
          List.of(),
          List.of(),
          idleNanosByPartitionId,
          minBarrierRevision);
    }

    @Override
    public String getKey() {
      return "preparation/" + preparationId;
    }
  }

  /**
   * A planned move of an emitter's task, which now runs in {@code generation}.
   *
   * @param sinkJsons the emitter's {@code sink} for each retained destination
   */
  record EmitterMove(
      long taskId, long generation, String target, String nodeId, List<String> sinkJsons) {}

  /**
   * A source that {@code revision} removed, and whose broker may still redeliver messages that it
   * has appended. It is sent to the primaries of partition 0 of both ingestors, and is also stored
   * in the control state.
   *
   * @param definitionJson the ingestor's last definition with this source
   * @param finisherKey the successor, which is an ingestor that has been given the same
   *     subscription since; {@code ingestorKey} if there is none
   */
  record RemovedSource(
      long ingestorKey,
      long revision,
      String nodeId,
      boolean ingestorDeleted,
      String definitionJson,
      String subscription,
      long finisherKey)
      implements SliceItem, Comparable<RemovedSource> {
    public boolean hasSuccessor() {
      return finisherKey != ingestorKey;
    }

    public RemovedSource withFinisher(long key) {
      return new RemovedSource(
          ingestorKey, revision, nodeId, ingestorDeleted, definitionJson, subscription, key);
    }

    @Override
    public String getKey() {
      return "source/" + ingestorKey + "/" + revision + "/" + finisherKey;
    }

    @Override
    public int compareTo(RemovedSource other) {
      return getKey().compareTo(other.getKey());
    }
  }

  /**
   * A committed change that is not known to be active, sent to the primaries of its partitions. No
   * two pending changes share an ingestor.
   *
   * @param participants the partitions in scope that existed before the change, as located at the
   *     time; gates reopen when the barrier is durable in all of them
   * @param barriers the barrier of every participant and of every partition on this server
   * @param replacedKeys for each new ingestor, the deleted one that it replaces or renames
   * @param inheritedKeys for each renamed ingestor, the deleted one that had its new id
   * @param partial whether the change is too wide to send whole. The lists then hold only what this
   *     server's partitions need, and only the leader or the coordinator can tell that the change
   *     is active.
   * @param isCoordinator whether only this server has the whole change, and so replaces a leader
   *     that is late
   * @param isPrefetch whether no barrier may be appended yet, while new partitions copy receipts
   */
  record PendingChange(
      long revision,
      List<Location> participants,
      List<Barrier> barriers,
      Map<Long, Long> replacedKeys,
      Map<Long, Long> inheritedKeys,
      boolean partial,
      boolean isCoordinator,
      boolean isPrefetch)
      implements SliceItem {
    public PendingChange withParticipants(List<Location> locations) {
      return new PendingChange(
          revision,
          locations,
          barriers,
          replacedKeys,
          inheritedKeys,
          partial,
          isCoordinator,
          isPrefetch);
    }

    @Override
    public String getKey() {
      return "change/" + revision;
    }
  }
}

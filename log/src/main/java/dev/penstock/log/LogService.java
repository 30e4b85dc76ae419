package dev.penstock.log;

import java.util.List;

/** The replicas on one server. Used only on the event loop. */
public interface LogService {
  /**
   * Creates or updates the local replica. The assignment was read from the control quorum after
   * this process started. One with an older generation than the replica knows is ignored.
   */
  void applyAssignment(LogAssignment assignment);

  /** Deletes the local replica, which the control plane has removed from this server. */
  void removeLog(long logId);

  /** Returns the retention of a replica that has an assignment. */
  LogRetention getRetention(long logId);

  /** Deletes stored replicas that have no assignment. Called after the first complete slice. */
  void removeUnassignedLogs();

  /** Returns whether this server stores any replica. */
  boolean hasLogs();

  /** Returns the status of each log whose assigned primary is this server. */
  List<LogStatus> getStatuses();

  /** Observes the local replicas. Never called from within a {@link ReplicatedLog} method. */
  interface Listener {
    /**
     * The local replica now serves as primary of {@code log.getGeneration()}, and all its entries
     * are committed.
     */
    void onServing(ReplicatedLog log);

    /** The local replica has stopped serving. Its uncommitted entries may or may not survive. */
    void onDeposed(ReplicatedLog log);

    /** The commit offset has advanced, on a primary or a follower. */
    void onCommit(ReplicatedLog log);

    /** The status of a log whose assigned primary is this server has changed. */
    void onStatus(LogStatus status);
  }
}

package dev.penstock.control.api;

/**
 * A repair that has changed what a junction or a sink got of some records. No log stores that.
 *
 * @param nodeId the junction of a backlog, or the emitter of a replay through state
 * @param fromRevision with {@code fromNanos} and {@code beforeRevision}, bounds of those records
 * @param isExact whether a replay was exact up to this event
 * @param installsState whether a replay replaces the live state
 */
public record RepairEvent(
    Kind kind,
    String nodeId,
    long fromRevision,
    long fromNanos,
    long beforeRevision,
    long epochNanos,
    boolean isExact,
    boolean installsState) {
  /** The kinds of repairs. */
  public enum Kind {
    DISCARD,
    REPROCESS,
    /** The replay may deliver and install from now on. */
    REPLAY_STARTED,
    /** The replay has installed its state, or delivered everything. */
    REPLAY_APPLIED
  }

  public static RepairEvent fromReplay(Kind kind, ReplayJob replay, long epochNanos) {
    ReplayRequest request = replay.request();
    return new RepairEvent(
        kind,
        request.nodeId(),
        request.fromRevision(),
        request.fromNanos(),
        request.beforeRevision(),
        epochNanos,
        replay.hasNoGaps(),
        request.installState());
  }
}

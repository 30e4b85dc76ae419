package dev.penstock.engine.clock;

import dev.penstock.engine.entry.StateUpdate.Cut;
import dev.penstock.engine.link.RepeatedRequest;
import dev.penstock.engine.protocol.LogResponse;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What {@link InputCuts} knows about one input partition. */
final class CutInput {
  /** Beyond this many cuts, every second one is dropped. */
  private static final int MAX_CUT_COUNT = 1024;

  /** The cuts that the lane has yet to pass, oldest first. */
  final List<Cut> cuts = new ArrayList<>();

  @Nullable RepeatedRequest request;
  long requestFloorNanos;
  long connectedNanos;

  /** The latest response, unless it may not cover every ingestor upstream. */
  LogResponse.@Nullable Head head;

  private long confirmedNanos;

  /** Returns a time that the partition, or every ingestor upstream of it, has committed. */
  long getFloorNanos(InputCuts.Progress lane) {
    if (head == null) {
      return 0;
    }
    if (head.floorNanos() == Long.MAX_VALUE) {
      return lane.timeNanos();
    }
    // A stream without a clock is ahead of a new ingestor upstream whose clock is behind.
    return head.nextRecordNumber() == LogResponse.Head.NO_RECORD_NUMBER
        ? head.floorNanos()
        : Math.max(head.floorNanos(), lane.timeNanos());
  }

  /** Drops the cuts that {@code lane} has passed, and returns the highest floor of any such cut. */
  long passCuts(InputCuts.Progress lane) {
    while (!cuts.isEmpty()
        && (lane.nextRecordNumber() >= cuts.getFirst().nextRecordNumber()
            || lane.timeNanos() > cuts.getFirst().headNanos())) {
      confirmedNanos = Math.max(confirmedNanos, cuts.removeFirst().floorNanos());
    }
    return confirmedNanos;
  }

  /** Returns the highest floor of any cut that has been requested. */
  long getMaxFloorNanos() {
    return cuts.stream()
        .mapToLong(Cut::floorNanos)
        .reduce(Math.max(confirmedNanos, requestFloorNanos), Math::max);
  }

  /** Completes the request with {@code response}. */
  void addCut(LogResponse.Head response) {
    request = null;
    head = response;
    if (!cuts.isEmpty() && cuts.getLast().headNanos() == response.timeNanos()) {
      requestFloorNanos = Math.max(requestFloorNanos, cuts.removeLast().floorNanos());
    }
    for (int index = cuts.size() < MAX_CUT_COUNT ? 0 : cuts.size() - 1; index > 0; index -= 2) {
      cuts.remove(index);
    }
    cuts.add(
        new Cut(
            response.logId(),
            requestFloorNanos,
            response.timeNanos(),
            response.nextRecordNumber()));
  }

  void lowerFloors(long maxNanos) {
    confirmedNanos = Math.min(confirmedNanos, maxNanos);
    requestFloorNanos = Math.min(requestFloorNanos, maxNanos);
    cuts.replaceAll(cut -> cut.withFloor(Math.min(cut.floorNanos(), maxNanos)));
  }

  void cancelRequest() {
    if (request != null) {
      request.cancel();
      request = null;
    }
  }
}

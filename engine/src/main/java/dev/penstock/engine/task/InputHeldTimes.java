package dev.penstock.engine.task;

import dev.penstock.core.data.HeldTimes;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Junction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Collects the {@link HeldTimes} of a junction's inputs. */
final class InputHeldTimes {
  private final Collection<Lane> lanes;
  private final LongFunction<Mark> getProgressMark;

  /** The lanes that do not read the stream of an ingestor; null if they may have changed. */
  private @Nullable List<Lane> streamLanes;

  /** {@code getProgressMark} returns the entry whose ingest time a partition has reached. */
  InputHeldTimes(Collection<Lane> lanes, LongFunction<Mark> getProgressMark) {
    this.lanes = lanes;
    this.getProgressMark = getProgressMark;
  }

  void onLanesChanged() {
    streamLanes = null;
  }

  /** Returns those of all inputs. {@code input} is being processed, or has just been. */
  HeldTimes collectAll(@Nullable StreamHeader input) {
    return collectByNodeKey(input).values().stream().reduce(HeldTimes.NONE, HeldTimes::addAll);
  }

  List<Junction.HeldInput> listHeldInputs(StreamHeader input) {
    List<Junction.HeldInput> inputs = new ArrayList<>(0);
    collectByNodeKey(input)
        .forEach((nodeKey, times) ->
            inputs.add(new Junction.HeldInput(id -> FlowNode.getNodeKey(id) == nodeKey, times)));
    return inputs;
  }

  private Map<Long, HeldTimes> collectByNodeKey(@Nullable StreamHeader input) {
    if (streamLanes == null) {
      streamLanes = lanes.stream().filter(this::mayReadStream).toList();
    }
    Map<Long, HeldTimes> timesByNodeKey = new TreeMap<>();
    for (Lane lane : streamLanes) {
      long partitionId = lane.getPartitionId();
      boolean isInput = input != null && input.origin().partitionId() == partitionId;
      Mark mark = input != null && isInput ? input.mark() : getProgressMark.apply(partitionId);
      // An ingestor's delayed shares matter only behind a keyed relay.
      if ((isInput || lane.hasInput())
          && mark.revisions() != null
          && !mark.getHeldTimes().isEmpty()) {
        timesByNodeKey.merge(
            FlowNode.getNodeKey(partitionId), mark.getHeldTimes(), HeldTimes::addAll);
      }
    }
    return timesByNodeKey;
  }

  private boolean mayReadStream(Lane lane) {
    Mark mark = getProgressMark.apply(lane.getPartitionId());
    return mark.revisions() != null || mark.equals(Mark.START);
  }
}

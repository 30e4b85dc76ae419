package dev.penstock.engine.task;

import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.program.Program;
import dev.penstock.engine.protocol.StateMessage;
import dev.penstock.engine.state.LogState;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.state.StateStore;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceItem;
import dev.penstock.slice.StateParent;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A junction log's part in changes of the partition count, during one generation: it imports the
 * state of its parent, and exports its own to its child. Used only on the event loop.
 *
 * <p>A parent answers once it has committed its last barrier, so its state is final. One that is
 * still importing fetches the requested keys first, and so a series of changes waits for no copy.
 */
final class StateHandover {
  private record Channel(long childId, int number) {}

  private final TaskContext context;
  private final ServingLog log;
  private final LogState state;

  /** Usable only in a store task. */
  private final StateStore store;

  private final Runnable wakeLanes;
  private final StateExport stateExport;

  /** The lookup on each channel that waits for this log's own parent. */
  private final Map<Channel, StateImport.Fetch> forwardedLookups = new HashMap<>();

  private SliceItem.@Nullable Task item;
  private Collection<SliceItem.Flow> flows = List.of();
  private @Nullable StateImport stateImport;

  StateHandover(TaskContext context, ServingLog log, Runnable wakeLanes) {
    this.context = context;
    this.log = log;
    this.wakeLanes = wakeLanes;
    state = log.getWriter().getState();
    store = state.getStore();
    stateExport = new StateExport(context, log.getWriter(), store, this::hasChild);
    context.stateExchange().setHandover(log.getLogId(), this);
  }

  void onSliceChanged(SliceItem.Task newItem, Collection<SliceItem.Flow> newFlows) {
    item = newItem;
    flows = newFlows;
    StateParent parent = newItem.parent();
    if (parent != null && stateImport == null) {
      stateImport =
          new StateImport(context, log, store, parent, newItem.instanceCount(), wakeLanes);
    } else if (parent == null && stateImport != null) {
      closeImport();
      wakeLanes.run();
    }
  }

  /** Returns whether the log must keep every table for its child. */
  boolean hasChild() {
    return item != null && item.hasChild();
  }

  /**
   * Returns whether the log may delete entries. Until the parent is released, a successor repeats
   * the import, which would restore them.
   */
  boolean allowsEviction() {
    return stateImport == null;
  }

  /** Returns whether the store has the state of the step's keys. Otherwise it wakes the lanes. */
  boolean prepareKeys(Program program, Step step) {
    return stateImport == null || !stateImport.isNeeded(program) || stateImport.prepareKeys(step);
  }

  /** Returns whether the store has every open window that a barrier of the partition must emit. */
  boolean hasAllWindows(Program program, long partitionId) {
    return stateImport == null
        || !stateImport.isNeeded(program)
        || !stateImport.getParent().hasOpenWindows()
        || Objects.requireNonNull(item)
            .repair()
            .isSegmentDiscarded(
                FlowNode.getNodeKey(partitionId), state.getStream(partitionId).openRevision());
  }

  void reportShortage() {
    if (stateImport != null) {
      stateImport.reportShortage();
    }
  }

  @Nullable String getError() {
    return stateImport == null ? null : stateImport.getError();
  }

  void collectReports(List<Report> reports) {
    if (stateImport != null && stateImport.isDurable()) {
      reports.add(new Report.StateImported(log.getLogId()));
    }
  }

  void handleAnswer(StateMessage.Answer answer) {
    if (stateImport != null) {
      stateImport.handleAnswer(answer);
    }
  }

  void answerRequest(StateMessage.Request request, Consumer<StateMessage> reply) {
    StateImport unfinished = stateImport == null || stateImport.isComplete() ? null : stateImport;
    if (!hasFinalState() || (unfinished != null && request.query() instanceof StateMessage.Scan)) {
      reply.accept(StateMessage.Answer.createRefusal(request));
    } else if (unfinished != null && request.query() instanceof StateMessage.Lookup lookup) {
      Channel channel = new Channel(request.childId(), lookup.channel());
      StateImport.Fetch earlier = forwardedLookups.get(channel);
      if (earlier == null || !earlier.isPending()) {
        // The child repeats a request that is ignored here.
        forwardedLookups.put(
            channel,
            unfinished.fetchKeys(
                channel, lookup.keys(), () -> stateExport.addRequest(request, reply)));
      }
    } else {
      stateExport.addRequest(request, reply);
    }
  }

  void close() {
    context.stateExchange().setHandover(log.getLogId(), null);
    item = null;
    closeImport();
  }

  private void closeImport() {
    if (stateImport != null) {
      stateImport.close();
    }
    stateImport = null;
    forwardedLookups.clear();
  }

  /** The slice that names a child has closed every flow, and lacks those that have retired. */
  private boolean hasFinalState() {
    if (item == null || !item.hasChild()) {
      return false;
    }
    for (SliceItem.Flow flow : flows) {
      for (long partitionId : item.listPartitionIds(flow)) {
        StateUpdate.StreamState stream = state.getStream(partitionId);
        if (stream.openRevision() != 0
            || stream.barrierRevision() <= flow.segments().getLast().openRevision()) {
          return false;
        }
      }
    }
    return true;
  }
}

package dev.penstock.control.state;

import com.google.common.base.Suppliers;
import com.google.common.graph.Traverser;
import dev.penstock.graph.StreamChange;
import dev.penstock.slice.Barrier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/** Creates the barriers of one revision from a state that already has its nodes and segments. */
public final class BarrierFactory {
  private final ControlState state;
  private final long revision;
  private final Supplier<FormerWindows> formerWindows;
  private final Map<Long, List<Barrier.FlowChange>> changesByStream = new HashMap<>();
  private final Map<Long, Barrier.JunctionChange> barriersByJunction = new HashMap<>();

  /** The junctions in {@link #barriersByJunction} that read each stream. */
  private final SetIndex<Long, Long> junctionKeysByInput = new SetIndex<>();

  public BarrierFactory(
      ControlState state, long revision, GraphEdit edit, List<StreamChange> streams) {
    this.state = state;
    this.revision = revision;
    formerWindows = Suppliers.memoize(() -> new FormerWindows(state));
    addFlowChanges(edit.flows());
    streams.forEach(this::addStream);
    for (GraphEdit.FlowEdit flow : edit.flows()) {
      if (barriersByJunction.containsKey(flow.id().nodeKey())) {
        junctionKeysByInput.update(flow.id().ingestorKey(), flow.id().nodeKey(), true);
      }
    }
  }

  /** Returns the ingestor's barrier, which carries those of the junctions downstream. */
  public Barrier createIngestorBarrier(long ingestorKey) {
    List<Barrier.JunctionChange> streams = new ArrayList<>();
    Traverser.<Long>forGraph(junctionKeysByInput::get)
        .breadthFirst(junctionKeysByInput.get(ingestorKey))
        .forEach(key -> streams.add(Objects.requireNonNull(barriersByJunction.get(key))));
    NodeRecord ingestor = state.getNode(ingestorKey);
    return new Barrier(
        revision,
        ingestorKey,
        ingestor.createIngestorLogic(),
        changesByStream.getOrDefault(ingestorKey, List.of()),
        state.sharedSinks.findMemberKeys(ingestorKey),
        streams,
        ingestor.activeRevision() == 0 && formerWindows.get().mayPrecede(ingestor.definition()));
  }

  private void addStream(StreamChange stream) {
    long key = stream.nodeKey();
    barriersByJunction.put(
        key,
        new Barrier.JunctionChange(
            key,
            changesByStream.getOrDefault(key, List.of()),
            state.sharedSinks.findMemberKeys(key),
            stream.inputKeys(),
            stream.release(),
            state.getNode(key).activeRevision(),
            !state.graph.startsStream(key),
            stream.gainsRecords(),
            stream.gainsIngestor(),
            stream.sourceChanges(),
            stream.excessSkewNanos()));
    stream.inputKeys().forEach(inputKey -> junctionKeysByInput.update(inputKey, key, true));
  }

  private void addFlowChanges(List<GraphEdit.FlowEdit> flows) {
    Map<Long, List<Long>> streamKeysByJunction = new HashMap<>();
    for (GraphEdit.FlowEdit flow : flows) {
      if (state.getNode(flow.id().nodeKey()).definition().state() != null) {
        streamKeysByJunction
            .computeIfAbsent(flow.id().nodeKey(), _ -> new ArrayList<>())
            .add(flow.id().ingestorKey());
      }
    }
    for (GraphEdit.FlowEdit flow : flows) {
      FlowRecord.Version version = flow.version();
      changesByStream
          .computeIfAbsent(flow.id().ingestorKey(), _ -> new ArrayList<>())
          .add(
              new Barrier.FlowChange(
                  flow.id().nodeKey(),
                  version == null ? null : version.signature(),
                  version == null ? List.of() : version.inputLogKeys(),
                  streamKeysByJunction.getOrDefault(flow.id().nodeKey(), List.of()),
                  version != null
                      && state.flows.get(flow.id()).segments().getLast().hasPredecessors()));
    }
  }
}

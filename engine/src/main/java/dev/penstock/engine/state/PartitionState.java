package dev.penstock.engine.state;

import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.operator.Outage;
import dev.penstock.slice.Barrier;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of a log's state that only an ingestor's partition has. */
public final class PartitionState {
  private static final StateUpdate.Availability NO_AVAILABILITY =
      new StateUpdate.Availability(0, List.of(), 0);

  private final ProducerTable producers = new ProducerTable();
  private final UnsentRequests unsentRequests = new UnsentRequests();
  private final SourceState source = new SourceState();
  private Barrier.@Nullable IngestorLogic logic;
  private long drainingRevision;
  private long deletedRevision;
  private StateUpdate.Availability availability = NO_AVAILABILITY;

  public ProducerTable getProducers() {
    return producers;
  }

  public UnsentRequests getUnsentRequests() {
    return unsentRequests;
  }

  public SourceState getSource() {
    return source;
  }

  public Barrier.@Nullable IngestorLogic getLogic() {
    return logic;
  }

  /** Returns the latest revision before whose barrier the partition has started to drain, or 0. */
  public long getDrainingRevision() {
    return drainingRevision;
  }

  /** Returns the revision that deleted the partition's ingestor, or 0. */
  public long getDeletedRevision() {
    return deletedRevision;
  }

  /** Returns all recorded outages of the ingestor. */
  public StateUpdate.Availability getAvailability() {
    return availability;
  }

  /**
   * Applies {@code update}, at the log's latest ingest time. Returns false if it is of another
   * kind.
   */
  boolean tryApply(StateUpdate update, long ingestTimeNanos) {
    switch (update) {
      case StateUpdate.Logic newLogic -> logic = newLogic.logic();
      case StateUpdate.Draining draining -> drainingRevision = draining.revision();
      case StateUpdate.Deleted deleted -> deletedRevision = deleted.revision();
      case StateUpdate.Availability(long untilNanos, List<Outage> outages, long fullSinceNanos) ->
          availability =
              new StateUpdate.Availability(
                  untilNanos, outages.isEmpty() ? availability.outages() : outages, fullSinceNanos);
      case StateUpdate.ReceiptSchema schema -> producers.putSchema(schema);
      case StateUpdate.ReceiptOrigin origin -> producers.putOrigin(origin);
      case StateUpdate.ReceiptLayout layout -> producers.putLayout(layout);
      case StateUpdate.Appended appended ->
          producers.addReceipt(
              appended.producerId(),
              appended.receipt(),
              appended.lastUseNanos() == 0 ? ingestTimeNanos : appended.lastUseNanos());
      case StateUpdate.ProducerWindow window -> producers.putWindow(window);
      case StateUpdate.SourcePosition position -> source.putPosition(position);
      case StateUpdate.SourceIdentities(int firstSlot, long[] hashes, int nextSlot) ->
          source.getIdentities().putHashes(firstSlot, hashes, nextSlot);
      case StateUpdate.SourceMessages(int firstSlot, long[] hashes, int nextSlot) ->
          source.getMessages().putHashes(firstSlot, hashes, nextSlot);
      case StateUpdate.UnsentRequest request -> unsentRequests.putRequest(request);
      case StateUpdate.UnsentShare share -> unsentRequests.putShare(share);
      default -> {
        return false;
      }
    }
    return true;
  }

  long getSizeBytes() {
    return producers.getSizeBytes() + source.getSizeBytes() + unsentRequests.getSizeBytes();
  }

  /** Adds the values that the first step of a checkpoint holds. */
  void captureSmallState(List<StateUpdate> updates) {
    producers.captureContexts(updates);
    source.capturePositions(updates);
    updates.add(new StateUpdate.Draining(drainingRevision));
    updates.add(new StateUpdate.Logic(logic));
    if (!availability.equals(NO_AVAILABILITY)) {
      updates.add(availability);
    }
    if (deletedRevision > 0) {
      updates.add(new StateUpdate.Deleted(deletedRevision));
    }
  }
}

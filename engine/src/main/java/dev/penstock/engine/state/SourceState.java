package dev.penstock.engine.state;

import static dev.penstock.core.connector.EpochPosition.EPOCH_PREFIX;

import dev.penstock.core.connector.EpochPosition;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.engine.entry.StateUpdate;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What partition 0 stores about its ingestor's source. */
public final class SourceState {
  private static final int ESTIMATED_POSITION_BYTES = 64;

  private final Map<String, Long> positions = new TreeMap<>();

  private final HashRing identities =
      new HashRing(SourceConnection.IDENTITY_WINDOW, StateUpdate.SourceIdentities::new);
  private final HashRing messages =
      new HashRing(SourceConnection.MESSAGE_WINDOW, StateUpdate.SourceMessages::new);

  public Map<String, Long> copyPositions() {
    return new TreeMap<>(positions);
  }

  public HashRing getIdentities() {
    return identities;
  }

  public HashRing getMessages() {
    return messages;
  }

  /** Returns the updates that add another source's state. Repeating a merge changes nothing. */
  public List<StateUpdate> createMerge(
      Map<String, Long> otherPositions, long[] otherIdentities, long[] otherMessages) {
    List<StateUpdate> updates = new ArrayList<>();
    for (String name : otherPositions.keySet()) {
      EpochPosition other = EpochPosition.readPosition(otherPositions, name);
      if (!name.startsWith(EPOCH_PREFIX)
          && other.isAfter(EpochPosition.readPosition(positions, name))) {
        updates.add(new StateUpdate.SourcePosition(name, other.value()));
        updates.add(new StateUpdate.SourcePosition(EPOCH_PREFIX + name, other.epoch()));
      }
    }
    identities.collectMerge(otherIdentities, updates);
    messages.collectMerge(otherMessages, updates);
    return updates;
  }

  void putPosition(StateUpdate.SourcePosition update) {
    positions.compute(update.name(), (_, _) -> update.value() < 0 ? null : update.value());
  }

  long getSizeBytes() {
    return (long) positions.size() * ESTIMATED_POSITION_BYTES
        + identities.getSizeBytes()
        + messages.getSizeBytes();
  }

  void capturePositions(List<StateUpdate> updates) {
    positions.forEach((name, value) -> updates.add(new StateUpdate.SourcePosition(name, value)));
  }

  /** Returns the rings in steps, each with the values at the time of its {@code next} call. */
  Iterator<StateUpdate> captureRings() {
    return Stream.concat(identities.listSteps().stream(), messages.listSteps().stream())
        .toList()
        .stream()
        .map(Supplier::get)
        .iterator();
  }
}

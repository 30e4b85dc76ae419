package dev.penstock.engine.state;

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

  /** Returns the updates that make another ingestor's source continue from this one. */
  public List<StateUpdate> captureProgress() {
    List<StateUpdate> updates = new ArrayList<>();
    capturePositions(updates);
    captureRings().forEachRemaining(updates::add);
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

package dev.penstock.connectors.mqtt;

import dev.penstock.connectors.mqtt.MqttLink.Received;
import dev.penstock.connectors.session.PacketHeader;
import java.util.Base64;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Messages that are acknowledged before it is known whether they are redeliveries, because the
 * broker sends no more until then. Each is a position of the ingestor until the submission that
 * appends or drops it, so a successor continues with it. Not thread-safe.
 */
final class UndecidedMessages {
  /** The limit on the names' total length, since one log entry may hold all of them. */
  private static final int MAX_LENGTH = 4 << 20;

  private static final String PREFIX = "mqtt-undecided\n";

  private final String clientId;

  /** The name of a position holds a message, and its value orders the messages. */
  private final SequencedMap<String, Long> positions = new LinkedHashMap<>();

  UndecidedMessages(String clientId, Map<String, Long> storedPositions) {
    this.clientId = clientId;
    storedPositions.entrySet().stream()
        .filter(position -> position.getKey().startsWith(PREFIX) && position.getValue() >= 0)
        .filter(position -> isOwnValue(position.getValue()))
        .sorted(Map.Entry.comparingByValue())
        .forEach(position -> positions.put(position.getKey(), position.getValue()));
  }

  /** The upper half of a value identifies the session, since an edit can replace the client id. */
  private long getFirstValue() {
    return (long) (clientId.hashCode() & Integer.MAX_VALUE) << Integer.SIZE;
  }

  /** A value without a session belongs to each. */
  private boolean isOwnValue(long value) {
    long firstValue = (value >>> Integer.SIZE) << Integer.SIZE;
    return firstValue == 0 || firstValue == getFirstValue();
  }

  UndecidedMessages copyMessages() {
    return new UndecidedMessages(clientId, positions);
  }

  boolean isEmpty() {
    return positions.isEmpty();
  }

  boolean containsMessage(Received message) {
    return !isEmpty()
        && message.header().isDuplicate()
        && positions.containsKey(encodeMessage(message));
  }

  /** Returns the messages in the order of their reception. They need no acknowledgement. */
  List<Received> listMessages() {
    return positions.keySet().stream().map(UndecidedMessages::decodeMessage).toList();
  }

  Map<String, Long> getPositions() {
    return positions;
  }

  /** Returns the positions to commit, or none if {@code messages} exceed the limit. */
  Map<String, Long> addMessages(Collection<Received> messages) {
    long firstIndex = isEmpty() ? getFirstValue() : positions.lastEntry().getValue() + 1;
    Map<String, Long> added = new LinkedHashMap<>();
    messages.forEach(message -> added.put(encodeMessage(message), firstIndex + added.size()));
    if (sumLengths(positions) + sumLengths(added) > MAX_LENGTH) {
      return Map.of();
    }
    positions.putAll(added);
    return added;
  }

  /** Returns the positions with which a submission of {@code messages} ends their storage. */
  Map<String, Long> createRemovals(List<Received> messages) {
    Map<String, Long> removals = new HashMap<>();
    messages.stream()
        .filter(this::containsMessage)
        .forEach(message -> removals.put(encodeMessage(message), -1L));
    return removals;
  }

  void applyRemovals(Map<String, Long> removals) {
    positions.keySet().removeAll(removals.keySet());
  }

  private static long sumLengths(Map<String, Long> positions) {
    return positions.keySet().stream().mapToLong(String::length).sum();
  }

  private static String encodeMessage(Received message) {
    String payload = Base64.getEncoder().encodeToString(message.payload());
    return PREFIX + message.header().packetId() + "\n" + payload + "\n" + message.topic();
  }

  private static Received decodeMessage(String name) {
    String[] parts = name.substring(PREFIX.length()).split("\n", 3);
    PacketHeader header = new PacketHeader(Integer.parseInt(parts[0]), true, 0);
    return new Received(parts[2], Base64.getDecoder().decode(parts[1]), header, () -> {});
  }
}

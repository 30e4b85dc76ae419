package dev.penstock.engine.state;

import dev.penstock.engine.entry.StateUpdate.UnsentRequest;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The requests that a partition has accepted and whose shares other partitions may lack. */
public final class UnsentRequests {
  private record Key(String producerId, long sequence) {}

  private final Map<Key, UnsentRequest> requests =
      new TreeMap<>(Comparator.comparingLong(Key::sequence).thenComparing(Key::producerId));
  private long sizeBytes;

  /** Returns the requests in sequence order. */
  public List<UnsentRequest> listRequests() {
    return List.copyOf(requests.values());
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  void putRequest(UnsentRequest request) {
    Key key = new Key(request.producerId(), request.sequence());
    UnsentRequest previous =
        request.shares().isEmpty() ? requests.remove(key) : requests.put(key, request);
    sizeBytes += request.getSizeBytes() - (previous == null ? 0 : previous.getSizeBytes());
  }

  /** Returns the current requests, except those that are removed before they are reached. */
  Iterator<UnsentRequest> captureRequests() {
    return List.copyOf(requests.keySet()).stream()
        .filter(requests::containsKey)
        .map(key -> Objects.requireNonNull(requests.get(key)))
        .iterator();
  }
}

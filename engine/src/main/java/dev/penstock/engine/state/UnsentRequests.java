package dev.penstock.engine.state;

import dev.penstock.engine.entry.EncodedShare;
import dev.penstock.engine.entry.StateUpdate.UnsentRequest;
import dev.penstock.engine.entry.StateUpdate.UnsentShare;
import java.util.ArrayList;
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

  void putShare(UnsentShare share) {
    Key key = new Key(UnsentRequest.SOURCE_PRODUCER_ID, share.offset());
    UnsentRequest previous = requests.get(key);
    List<EncodedShare> shares = new ArrayList<>(previous == null ? List.of() : previous.shares());
    shares.removeIf(other -> other.partitionId() == share.partitionId());
    if (share.rows().length > 0) {
      shares.add(new EncodedShare(share.partitionId(), share.rows()));
    }
    putRequest(
        new UnsentRequest(
            key.producerId, key.sequence, 0, share.revision(), share.schema(), shares, 0));
  }

  /** Returns the current requests, except those that are removed before they are reached. */
  Iterator<UnsentRequest> captureRequests() {
    return List.copyOf(requests.keySet()).stream()
        .filter(requests::containsKey)
        .map(key -> Objects.requireNonNull(requests.get(key)))
        .iterator();
  }
}

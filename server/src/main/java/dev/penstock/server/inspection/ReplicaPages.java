package dev.penstock.server.inspection;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.engine.api.Inspector;
import dev.penstock.log.storage.OffsetRanges;
import dev.penstock.slice.SliceItem;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads a log from its primary, and the retained entries that the primary lacks from the other
 * replicas. Blocks; confined to one thread.
 */
final class ReplicaPages {
  private final Inspector inspector;
  private final SliceItem.Location log;
  private final List<String> replicas;
  private @Nullable Map<String, OffsetRanges> storedOffsetsByReplica;

  ReplicaPages(Inspector inspector, SliceItem.Location log, List<String> replicas) {
    this.inspector = inspector;
    this.log = log;
    this.replicas = replicas.stream().filter(server -> !server.equals(log.primary())).toList();
  }

  /** Reads like {@link Inspector#readEntries}. */
  Inspector.EntryPage readPage(long offset, int maxBytes) {
    Inspector.EntryPage primary =
        awaitResult(inspector.readEntries(log.primary(), log.logId(), offset, maxBytes));
    OffsetRanges deleted = getDeletedOffsets(primary);
    if (replicas.isEmpty()
        || (primary.startOffset() <= offset && (maxBytes > 0 || deleted.isEmpty()))) {
      return primary;
    }

    Inspector.EntryPage earliest = primary;
    for (Map.Entry<String, OffsetRanges> replica : getStoredOffsets().entrySet()) {
      deleted = deleted.removeAll(replica.getValue());
      if (!replica.getValue().retainRange(offset, earliest.startOffset()).isEmpty()) {
        Inspector.EntryPage page =
            awaitResult(inspector.readReplica(replica.getKey(), log.logId(), offset, maxBytes));
        earliest = page.startOffset() < earliest.startOffset() ? page : earliest;
      }
    }
    return new Inspector.EntryPage(
        earliest.startOffset(),
        primary.head(),
        primary.endOffset(),
        earliest.nextOffset(),
        earliest.payloads(),
        deleted);
  }

  /** Returns whether a replica that was asked for what the primary lacks has not answered. */
  boolean hasSilentReplica() {
    return storedOffsetsByReplica != null && storedOffsetsByReplica.size() < replicas.size();
  }

  /** Omits the replicas that do not answer. */
  private Map<String, OffsetRanges> getStoredOffsets() {
    if (storedOffsetsByReplica == null) {
      Map<String, CompletableFuture<Inspector.EntryPage>> requests = new TreeMap<>();
      replicas.forEach(
          server -> requests.put(server, inspector.readReplica(server, log.logId(), 0, 0)));
      Map<String, OffsetRanges> stored = new TreeMap<>();
      requests.forEach((server, request) ->
          awaitResult(request.handle((bounds, _) -> Optional.ofNullable(bounds)))
              .ifPresent(bounds ->
                  stored.put(
                      server,
                      OffsetRanges.of(0, bounds.endOffset())
                          .removeAll(getDeletedOffsets(bounds)))));
      storedOffsetsByReplica = stored;
    }
    return storedOffsetsByReplica;
  }

  private static OffsetRanges getDeletedOffsets(Inspector.EntryPage page) {
    return Objects.requireNonNullElse(
        page.deletedOffsets(), OffsetRanges.of(0, page.startOffset()));
  }
}

package dev.penstock.control.api;

import dev.penstock.graph.FlowNode;
import dev.penstock.graph.FlowSuffixes;
import dev.penstock.graph.IdSuffixes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The stored id suffixes of some nodes. Confined to one thread. */
public final class IdHistory {
  private final Map<List<Long>, NavigableMap<Long, IdPeriod>> periodsByFlow = new HashMap<>();
  private final Map<String, String> scopesByDestination = new HashMap<>();

  public IdHistory(List<IdPeriod> periods) {
    for (IdPeriod period : periods) {
      getPeriods(period.nodeKey(), period.ingestorKey()).put(period.beforeRevision(), period);
    }
  }

  /** Returns the text with which a repair without {@code idSuffix} is refused. */
  public static String describeMissingSuffix(FlowNode emitter, String destination, long revision) {
    return "No id suffix of %s is stored for its records of revision %s at %s. Set idSuffix (--id-suffix): the same as that of earlier outputs there which these repeat or correct, otherwise one that the sink has not seen. The emitter now appends '%s'"
        .formatted(emitter.nodeId(), revision, destination, emitter.getEmitterSuffix());
  }

  /** Returns the revisions at which the flow's periods end. */
  public NavigableSet<Long> getEndRevisions(long nodeKey, long ingestorKey) {
    return getPeriods(nodeKey, ingestorKey).navigableKeySet();
  }

  /** Returns no suffix of an input if none is stored for {@code revision}. */
  public FlowSuffixes getSuffixes(long nodeKey, long ingestorKey, long revision) {
    Map.Entry<Long, IdPeriod> period = getPeriods(nodeKey, ingestorKey).higherEntry(revision);
    return period == null ? FlowSuffixes.NONE : period.getValue().suffixes();
  }

  /**
   * Returns null unless the emitter delivered the ingestor's records of {@code revision} to that
   * sink.
   */
  public @Nullable String findEmitterSuffix(
      long nodeKey, long ingestorKey, long revision, String destination) {
    Map.Entry<Long, IdPeriod> period = getPeriods(nodeKey, ingestorKey).higherEntry(revision);
    return period != null && sharesIds(period.getValue().destination(), destination)
        ? period.getValue().suffixes().emitterSuffix()
        : null;
  }

  /** Returns whether both destinations have one {@linkplain IdSuffixes#getScope scope}. */
  public boolean sharesIds(@Nullable String first, String second) {
    return first != null
        && scopesByDestination
            .computeIfAbsent(first, IdSuffixes::getScope)
            .equals(scopesByDestination.computeIfAbsent(second, IdSuffixes::getScope));
  }

  private NavigableMap<Long, IdPeriod> getPeriods(long nodeKey, long ingestorKey) {
    return periodsByFlow.computeIfAbsent(List.of(nodeKey, ingestorKey), _ -> new TreeMap<>());
  }
}

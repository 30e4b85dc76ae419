package dev.penstock.control.api;

import dev.penstock.graph.FlowNode;
import dev.penstock.graph.FlowSuffixes;
import dev.penstock.graph.IdSuffixes;
import dev.penstock.graph.InputMatcher;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  /** Returns the text with which a repair is refused if {@link #mayRepeatOtherIds} is true. */
  public static String describeSharedIds(FlowNode emitter, String suffix, Set<String> newInputs) {
    return "%s now gets these records through %s, and another emitter may have given them the same ids at its sink. Set idSuffix (--id-suffix) to '%s', which keeps the ids of its own outputs. Unless it is to correct the other emitter's outputs, also set inputSuffixes (--input-suffix %s=/text)"
        .formatted(
            emitter.nodeId(), String.join(", ", newInputs), suffix, newInputs.iterator().next());
  }

  /**
   * Returns whether the stored {@code suffix} is ambiguous, because {@code newInputs} can carry
   * records that another emitter has delivered with it. A suffix that is the emitter's id is only
   * its own.
   */
  public boolean mayRepeatOtherIds(
      FlowNode emitter, long ingestorKey, String suffix, Set<String> newInputs) {
    IdPeriod current = getPeriods(emitter.nodeKey(), ingestorKey).get(Long.MAX_VALUE);
    return !newInputs.isEmpty()
        && current != null
        && current.sharesSink()
        && !suffix.equals("/" + emitter.nodeId());
  }

  /** Returns the revisions at which a period of the ingestor's flows ends. */
  public NavigableSet<Long> collectEndRevisions(long ingestorKey) {
    return streamFlows(ingestorKey)
        .flatMap(periods -> periods.keySet().stream())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns the nodes that the ingestor's records of {@code revision} have passed. */
  public List<InputMatcher.EarlierNode> listNodes(long ingestorKey, long revision) {
    List<InputMatcher.EarlierNode> nodes = new ArrayList<>();
    for (NavigableMap<Long, IdPeriod> periods : streamFlows(ingestorKey).toList()) {
      Map.Entry<Long, IdPeriod> entry = periods.higherEntry(revision);
      IdPeriod period = entry == null ? null : entry.getValue();
      if (period != null
          && (period.lacksInputs() || !period.suffixes().suffixesByInput().isEmpty())) {
        nodes.add(
            new InputMatcher.EarlierNode(
                period.nodeKey(),
                Objects.requireNonNullElse(periods.lastEntry().getValue().nodeId(), ""),
                period.lacksInputs() ? null : period.suffixes().suffixesByInput()));
      }
    }
    return nodes;
  }

  private Stream<NavigableMap<Long, IdPeriod>> streamFlows(long ingestorKey) {
    return periodsByFlow.entrySet().stream()
        .filter(flow -> flow.getKey().getLast() == ingestorKey)
        .map(Map.Entry::getValue);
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

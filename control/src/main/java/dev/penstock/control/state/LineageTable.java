package dev.penstock.control.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The lineage of each ingestor id that a rename has involved. A rename starts a new period of both
 * its ids, named {@code ID#REVISION}, and the first period is named after the id alone. A lineage
 * lists the current period, and then those whose receipts it has inherited. So a source that stores
 * its progress by period can continue under either id, without changing the progress of the other.
 */
public final class LineageTable {
  private static final int MAX_PERIOD_COUNT = 64;

  /** The {@code periods} of {@code ingestorId}, nearest first. */
  public record Lineage(String ingestorId, List<String> periods) {}

  private final UpdateRecorder recorder;
  private final Map<String, Lineage> lineagesById = new TreeMap<>();

  LineageTable(UpdateRecorder recorder) {
    this.recorder = recorder;
  }

  public List<String> listPeriods(String ingestorId) {
    Lineage lineage = lineagesById.get(ingestorId);
    return lineage == null ? List.of(ingestorId) : lineage.periods();
  }

  /**
   * Applies all renames of one change to the lineages from before it. A renamed ingestor continues
   * only its own periods. If its new id has had no other node, it also gets that id's first period,
   * under which the {@code send} of release 0.4.0 stores its progress.
   */
  void addRenames(Map<String, String> formerIdsById, long revision, Predicate<String> wasIdUsed) {
    Map<String, List<String>> inheritedById = new TreeMap<>();
    formerIdsById.values().forEach(id -> inheritedById.put(id, listRemainingPeriods(id)));
    new TreeMap<>(formerIdsById)
        .forEach((ingestorId, formerId) -> {
          List<String> inherited = new ArrayList<>(listPeriods(formerId));
          if (lineagesById.containsKey(ingestorId) || wasIdUsed.test(ingestorId)) {
            // An empty period shows that another ingestor has had this id, and names its lineage.
            String emptyPeriod = ingestorId + "#" + revision + "-";
            List<String> displaced =
                inheritedById.getOrDefault(ingestorId, listPeriods(ingestorId));
            if (Collections.disjoint(displaced, inherited)) {
              putLineage(new Lineage(emptyPeriod, displaced));
            }
            inherited.add(emptyPeriod);
          } else {
            inherited.add(ingestorId);
          }
          inheritedById.put(ingestorId, inherited);
        });
    inheritedById.forEach((ingestorId, inherited) ->
        putLineage(
            new Lineage(
                ingestorId,
                Stream.concat(Stream.of(ingestorId + "#" + revision), inherited.stream())
                    .distinct()
                    .limit(MAX_PERIOD_COUNT)
                    .toList())));
  }

  /**
   * Returns what the next ingestor of an id continues once the present one is renamed. If that one
   * has displaced another's lineage, a rollback can restore the other.
   */
  private List<String> listRemainingPeriods(String ingestorId) {
    List<String> periods = listPeriods(ingestorId);
    return periods.reversed().stream()
        .filter(period -> period.startsWith(ingestorId + "#") && period.endsWith("-"))
        .findFirst()
        .map(lineagesById::get)
        .map(Lineage::periods)
        .orElse(periods);
  }

  void putLineage(Lineage lineage) {
    recorder.recordUpdate(() -> new TableUpdate.PutLineage(lineage));
    lineagesById.put(lineage.ingestorId(), lineage);
  }

  List<Lineage> copyAll() {
    return List.copyOf(lineagesById.values());
  }
}

package dev.penstock.control.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

  /** Applies all renames of one change to the lineages from before it. */
  void addRenames(Map<String, String> formerIdsById, long revision) {
    Map<String, List<String>> inheritedById = new TreeMap<>();
    formerIdsById.values().forEach(formerId -> inheritedById.put(formerId, List.of()));
    formerIdsById.forEach((ingestorId, formerId) -> {
      List<String> inherited = new ArrayList<>(listPeriods(formerId));
      if (inheritedById.containsKey(ingestorId)) {
        // An empty period shows that another ingestor has had this id, as after two changes.
        inherited.add(ingestorId + "#" + revision + "-");
      }
      inheritedById.put(ingestorId, inherited);
    });
    List<Lineage> lineages = new ArrayList<>();
    inheritedById.forEach((ingestorId, inherited) -> {
      List<String> earlier = new ArrayList<>(listPeriods(ingestorId));
      if (formerIdsById.containsKey(ingestorId)) {
        earlier.removeIf(period ->
            formerIdsById.containsValue(ingestorId) || isListedByAnother(ingestorId, period));
      }
      lineages.add(
          new Lineage(
              ingestorId,
              Stream.of(List.of(ingestorId + "#" + revision), inherited, earlier)
                  .flatMap(List::stream)
                  .distinct()
                  .limit(MAX_PERIOD_COUNT)
                  .toList()));
    });
    lineages.forEach(this::putLineage);
  }

  /** Such a period has left {@code ingestorId} with the ingestor that was renamed from it. */
  private boolean isListedByAnother(String ingestorId, String period) {
    return lineagesById.values().stream()
        .anyMatch(
            other -> !other.ingestorId().equals(ingestorId) && other.periods().contains(period));
  }

  void putLineage(Lineage lineage) {
    recorder.recordUpdate(() -> new TableUpdate.PutLineage(lineage));
    lineagesById.put(lineage.ingestorId(), lineage);
  }

  List<Lineage> copyAll() {
    return List.copyOf(lineagesById.values());
  }
}

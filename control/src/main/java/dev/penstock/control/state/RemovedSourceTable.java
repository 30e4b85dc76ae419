package dev.penstock.control.state;

import dev.penstock.slice.SliceItem.RemovedSource;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The removed sources that have not finished. Each keeps its ingestor's logs in existence. */
public final class RemovedSourceTable {
  private final UpdateRecorder recorder;
  private final Set<RemovedSource> sources = new TreeSet<>();
  private final SetIndex<Long, RemovedSource> byIngestor = new SetIndex<>();

  RemovedSourceTable(UpdateRecorder recorder) {
    this.recorder = recorder;
  }

  public boolean contains(RemovedSource source) {
    return sources.contains(source);
  }

  /** Returns the sources that the ingestor had, and those of which it is the successor. */
  public Set<RemovedSource> getByIngestor(long ingestorKey) {
    return byIngestor.get(ingestorKey);
  }

  List<RemovedSource> findByNodeId(String nodeId) {
    return sources.stream().filter(source -> source.nodeId().equals(nodeId)).toList();
  }

  List<RemovedSource> copyAll() {
    return List.copyOf(sources);
  }

  /** Adds {@code source} if {@code present}, and otherwise removes it. */
  void update(RemovedSource source, boolean present) {
    recorder.recordUpdate(() -> new TableUpdate.SetRemovedSource(source, present));
    if (present) {
      sources.add(source);
    } else {
      sources.remove(source);
    }
    byIngestor.update(source.ingestorKey(), source, present);
    byIngestor.update(source.finisherKey(), source, present);
  }
}

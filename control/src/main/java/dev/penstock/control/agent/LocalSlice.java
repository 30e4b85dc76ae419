package dev.penstock.control.agent;

import dev.penstock.control.protocol.AgentMessage;
import dev.penstock.control.protocol.ObservedState;
import dev.penstock.control.protocol.SliceBuckets;
import dev.penstock.log.LogAssignment;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceConsumer;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This server's slice. Passes on only what differs, also when a leader sends items again. */
public final class LocalSlice {
  private final SliceConsumer consumer;
  private final Map<String, SliceItem> items = new LinkedHashMap<>();

  /** The parts of an update that have arrived, by key. An empty value is a removal. */
  private Map<String, Optional<SliceItem>> pendingItems = new LinkedHashMap<>();

  /** Whether the pending update replaces the whole slice. */
  private boolean isPendingComplete;

  /** The leader's digests of the {@link SliceBuckets}, as of the last part of an update. */
  private Map<Integer, Long> digests = Map.of();

  private final Map<Integer, Long> pendingDigests = new TreeMap<>();

  /** The buckets that the session's first update does not replace. */
  private Set<Integer> keptBuckets = Set.of();

  private final Map<Long, Long> generationsByLogId = new TreeMap<>();
  private final OmittedSegments omittedSegments = new OmittedSegments();

  /**
   * What the consumer has instead of or beside {@link #items}; null unless the slice is extended.
   */
  private @Nullable List<SliceItem> extensions;

  private ObservedState observed = ObservedState.NONE;
  private Consumer<ObservedState> observedListener = _ -> {};

  public LocalSlice(SliceConsumer consumer) {
    this.consumer = consumer;
  }

  public ObservedState getObservedState() {
    return observed;
  }

  /** Returns the digests of the slice's buckets, for a hello. */
  public Map<Integer, Long> getDigests() {
    return digests;
  }

  /** Returns false if another leader has changed a bucket that {@code update} keeps. */
  public boolean hasKeptBuckets(AgentMessage.Update update) {
    return digests.entrySet().containsAll(update.keptDigests().entrySet());
  }

  /** Continues from the {@code stored} state, and passes each later one to {@code listener}. */
  public void setObservedState(ObservedState stored, Consumer<ObservedState> listener) {
    observed = stored;
    observedListener = listener;
  }

  public void setFeatureLevel(int level) {
    consumer.setFeatureLevel(level);
  }

  /**
   * Takes the slice items of {@code update}, and applies them with its last part. Returns whether
   * it has applied a session's first update.
   */
  public boolean applyUpdate(AgentMessage.Update update) {
    if (update.complete()) {
      pendingItems.clear();
      isPendingComplete = true;
      keptBuckets = update.keptDigests().keySet();
      pendingDigests.clear();
      pendingDigests.putAll(update.keptDigests());
    }
    pendingDigests.putAll(update.changedDigests());
    update.removedKeys().forEach(key -> pendingItems.put(key, Optional.empty()));
    if (update.programs() != null) {
      update.programs().listNodes().forEach(node -> addPendingItem(new SliceItem.Program(node)));
    }
    update.upserts().forEach(this::addPendingItem);
    if (update.hasMoreParts()) {
      return false;
    }
    boolean isComplete = isPendingComplete;
    isPendingComplete = false;
    digests = new TreeMap<>(pendingDigests);
    applyPendingItems(isComplete);
    if (update.revision() != observed.revision()
        || !generationsByLogId.equals(observed.generationsByLogId())) {
      boolean hasNewGeneration =
          !observed.generationsByLogId().entrySet().containsAll(generationsByLogId.entrySet());
      observed =
          new ObservedState(
              update.revision(),
              update.committedNanos(),
              new TreeMap<>(generationsByLogId),
              hasNewGeneration ? update.entryId() : observed.entryId());
      observedListener.accept(observed);
    }
    return isComplete;
  }

  /** Adds the {@link OmittedSegments} to the consumer's slice, until the next update. */
  public void extendBacklogs() {
    if (extensions == null) {
      extensions = omittedSegments.listExtensions(items);
      if (!extensions.isEmpty()) {
        consumer.applySlice(extensions, List.of());
      }
    }
  }

  private static Stream<LogAssignment> streamAssignments(List<SliceItem> items) {
    return items.stream()
        .flatMap(item ->
            item instanceof SliceItem.Log log ? Stream.of(log.assignment()) : Stream.empty());
  }

  /** The task of a log's owner has that log's id and generation. */
  private Stream<SliceItem.Task> streamTasksWithoutLog(List<SliceItem> changed) {
    return changed.stream()
        .flatMap(item -> item instanceof SliceItem.Task task ? Stream.of(task) : Stream.empty())
        .filter(task -> !items.containsKey(SliceItem.Log.createKey(task.taskId())));
  }

  /** Prefers an equal item that is already stored, so that a new session doubles no memory. */
  private void addPendingItem(SliceItem item) {
    String key = item.getKey();
    SliceItem stored = items.get(key);
    pendingItems.put(key, Optional.of(stored != null && stored.equals(item) ? stored : item));
  }

  private void applyPendingItems(boolean isComplete) {
    if (isComplete) {
      items.keySet().stream()
          .filter(key -> !keptBuckets.contains(SliceBuckets.getBucket(key)))
          .forEach(key -> pendingItems.putIfAbsent(key, Optional.empty()));
    }
    List<SliceItem> upserts = new ArrayList<>();
    List<SliceItem> removals = new ArrayList<>();
    Map<String, SliceItem> formerItems = new LinkedHashMap<>();
    pendingItems.forEach((key, item) -> {
      SliceItem former = item.isEmpty() ? items.remove(key) : items.put(key, item.get());
      if (!Objects.equals(former, item.orElse(null))) {
        item.ifPresentOrElse(upserts::add, () -> removals.add(former));
        formerItems.compute(key, (_, _) -> former);
      }
    });
    omittedSegments.handleUpdate(formerItems, items);
    for (SliceItem extension : Objects.requireNonNullElse(extensions, List.<SliceItem>of())) {
      if (!formerItems.containsKey(extension.getKey())) {
        SliceItem item = items.get(extension.getKey());
        if (item == null) {
          removals.add(extension);
        } else if (item instanceof SliceItem.Flow) {
          upserts.add(item);
        }
      }
    }
    extensions = null;
    pendingItems = new LinkedHashMap<>();
    streamAssignments(removals).forEach(log -> generationsByLogId.remove(log.logId()));
    streamAssignments(upserts)
        .forEach(log -> generationsByLogId.put(log.logId(), log.generation()));
    streamTasksWithoutLog(removals).forEach(task -> generationsByLogId.remove(task.taskId()));
    streamTasksWithoutLog(upserts)
        .forEach(task -> generationsByLogId.put(task.taskId(), task.generation()));
    if (isComplete || !upserts.isEmpty() || !removals.isEmpty()) {
      consumer.applySlice(upserts, removals);
    }
  }

  /** Returns every report that still matters. */
  public List<Report> collectReports() {
    return consumer.collectReports();
  }
}

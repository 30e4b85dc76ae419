package dev.penstock.control.agent;

import dev.penstock.control.protocol.AgentMessage;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceConsumer;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** This server's slice. Passes on only what differs, also when a new leader sends everything. */
public final class LocalSlice {
  private final SliceConsumer consumer;
  private final Map<String, SliceItem> items = new LinkedHashMap<>();

  public LocalSlice(SliceConsumer consumer) {
    this.consumer = consumer;
  }

  /** Applies the slice items of {@code update}. */
  public void applyUpdate(AgentMessage.Update update) {
    Set<String> removedKeys =
        new LinkedHashSet<>(update.complete() ? items.keySet() : update.removedKeys());
    List<SliceItem> upserts = new ArrayList<>();
    for (SliceItem item : update.upserts()) {
      String key = item.getKey();
      removedKeys.remove(key);
      if (!item.equals(items.put(key, item))) {
        upserts.add(item);
      }
    }
    List<SliceItem> removals = new ArrayList<>();
    for (String key : removedKeys) {
      SliceItem removed = items.remove(key);
      if (removed != null) {
        removals.add(removed);
      }
    }
    if (update.complete() || !upserts.isEmpty() || !removals.isEmpty()) {
      consumer.applySlice(upserts, removals);
    }
  }

  public void setFeatureLevel(int level) {
    consumer.setFeatureLevel(level);
  }

  /** Returns every report that still matters. */
  public List<Report> collectReports() {
    return consumer.collectReports();
  }
}

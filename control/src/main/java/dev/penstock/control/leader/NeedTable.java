package dev.penstock.control.leader;

import dev.penstock.control.state.SetIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;

/** Counts, for each server and item, the sources that require the item there. */
final class NeedTable {
  /**
   * One item on one server. A wide graph has several for each flow, which share the common ones.
   */
  private static final class Entry {
    final String server;
    final SliceKey key;
    int needCount;

    Entry(String server, SliceKey key) {
      this.server = server;
      this.key = key;
    }
  }

  private static final Entry[] NO_ENTRIES = {};

  private final Map<SliceKey, Entry[]> entriesBySource = new HashMap<>();
  private final Map<String, Map<SliceKey, Entry>> entriesByServer = new HashMap<>();

  /** Omits the node versions, which never change, and the flows, which only require themselves. */
  private final SetIndex<SliceKey, String> serversByKey = new SetIndex<>();

  private final BiConsumer<String, SliceKey> listener;

  /** Calls {@code listener} when a server starts or stops needing an item. */
  NeedTable(BiConsumer<String, SliceKey> listener) {
    this.listener = listener;
  }

  Set<SliceKey> getKeys(String server) {
    return entriesByServer.getOrDefault(server, Map.of()).keySet();
  }

  /** Returns the servers that need {@code source} as an item. Valid until the next update. */
  Collection<String> getHolders(SliceKey source) {
    if (!(source instanceof SliceKey.Flow)) {
      return serversByKey.get(source);
    }
    List<String> servers = new ArrayList<>();
    for (Entry entry : entriesBySource.getOrDefault(source, NO_ENTRIES)) {
      if (entry.key instanceof SliceKey.Flow) {
        servers.add(entry.server);
      }
    }
    return servers;
  }

  boolean requiresPredecessors(SliceKey source) {
    return Arrays.stream(entriesBySource.getOrDefault(source, NO_ENTRIES))
        .anyMatch(entry -> entry.key instanceof SliceKey.Predecessors);
  }

  /** Replaces the needs of {@code source}, and returns the number of the old and the new ones. */
  int setNeeds(SliceKey source, Collection<SliceRenderer.Need> needs) {
    Entry[] entries = new Entry[needs.size()];
    int index = 0;
    for (SliceRenderer.Need need : needs) {
      Entry entry =
          getEntries(need.server())
              .computeIfAbsent(need.key(), key -> new Entry(need.server(), key));
      entries[index++] = entry;
      if (entry.needCount++ == 0) {
        handleChange(entry);
      }
    }
    Entry[] previous =
        Objects.requireNonNullElse(
            needs.isEmpty() ? entriesBySource.remove(source) : entriesBySource.put(source, entries),
            NO_ENTRIES);
    for (Entry entry : previous) {
      if (--entry.needCount == 0) {
        getEntries(entry.server).remove(entry.key);
        handleChange(entry);
      }
    }
    return entries.length + previous.length;
  }

  private Map<SliceKey, Entry> getEntries(String server) {
    return entriesByServer.computeIfAbsent(server, _ -> new LinkedHashMap<>());
  }

  private void handleChange(Entry entry) {
    if (!(entry.key instanceof SliceKey.Program || entry.key instanceof SliceKey.Flow)) {
      serversByKey.update(entry.key, entry.server, entry.needCount > 0);
    }
    listener.accept(entry.server, entry.key);
  }
}

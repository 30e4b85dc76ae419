package dev.penstock.operator.step;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.penstock.operator.WorkMeter;
import dev.penstock.operator.step.LookupTables.Table;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of loaded lookup tables. Above the limit, the pipeline with the most memory
 * loses its least recently used table, and a step that needs it waits until it is loaded again.
 * Thread-safe.
 */
final class TableCache {
  private static final System.Logger LOG = System.getLogger(TableCache.class.getName());

  /** So high that an evaluation on the shard stops, and waits on a worker instead. */
  private static final long RELOAD_COST = 100_000_000;

  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A table that may be in memory. Junctions share it while any uses it. */
  final class Handle {
    private final Supplier<Table> loader;
    private volatile @Nullable Table table;
    private volatile String pipeline = "";
    private volatile long lastUseNanos;
    private volatile long loadedBytes;
    private @Nullable CompletableFuture<Table> reload;

    private Handle(Supplier<Table> loader) {
      this.loader = loader;
    }

    /** Returns the table. If it was evicted, this waits, and the {@link WorkMeter} can stop it. */
    Table getTable() {
      lastUseNanos = System.nanoTime();
      Table loaded = table;
      if (loaded != null) {
        return loaded;
      }
      WorkMeter.chargeCost(RELOAD_COST);
      for (CompletableFuture<Table> future = startReload(); ; ) {
        if (future.isCompletedExceptionally()) {
          future = startReload();
        } else if (future.isDone()) {
          return future.join();
        }
        LockSupport.parkNanos(POLL_NANOS);
        WorkMeter.chargeCost(WorkMeter.CHECK_INTERVAL_COST);
      }
    }

    /** Returns the table, which this thread loads if needed. */
    Table loadTable() {
      Table loaded = table;
      if (loaded == null) {
        loaded = loader.get();
        loadedBytes = loaded.getSizeBytes();
        table = loaded;
      }
      lastUseNanos = System.nanoTime();
      evictTables(this);
      return loaded;
    }

    private synchronized CompletableFuture<Table> startReload() {
      if (reload == null) {
        reload = CompletableFuture.supplyAsync(this::reloadTable, reloader);
      }
      return reload;
    }

    private Table reloadTable() {
      try {
        return loadTable();
      } catch (RuntimeException e) {
        LOG.log(
            System.Logger.Level.WARNING,
            "Cannot load an evicted lookup table; retrying: pipeline=" + pipeline,
            e);
        LockSupport.parkNanos(RETRY_NANOS);
        throw e;
      } finally {
        synchronized (this) {
          reload = null;
        }
      }
    }

    private long getSizeBytes() {
      Table loaded = table;
      return loaded == null ? 0 : loaded.getSizeBytes();
    }
  }

  private final long maxBytes;
  private final Cache<Object, Handle> handlesInUse = CacheBuilder.newBuilder().weakValues().build();

  /** Keeps the table that was just planned until its junction is compiled to run. */
  private final Cache<Object, Handle> recentHandles =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(2).build();

  /** One table at a time, because parsing needs more memory than the result. */
  private final Executor reloader =
      new ThreadPoolExecutor(
          0,
          1,
          10,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("table-loader").daemon().factory());

  TableCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns the handle of {@code key}, charged to {@code pipeline} unless that is empty. */
  Handle getHandle(Object key, String pipeline, Supplier<Table> loader) {
    Handle handle = handlesInUse.asMap().computeIfAbsent(key, _ -> new Handle(loader));
    recentHandles.put(key, handle);
    if (!pipeline.isEmpty()) {
      handle.pipeline = pipeline;
    }
    return handle;
  }

  /** Returns why {@code handles} would evict each other, or null. A single table always stays. */
  @Nullable String findShortage(Set<Handle> handles) {
    long sizeBytes = handles.stream().mapToLong(handle -> handle.loadedBytes).sum();
    return handles.size() <= 1 || sizeBytes <= maxBytes
        ? null
        : "The %d lookup tables of one flow need sizeBytes=%d together, but the server keeps maxBytes=%d, a third of its heap; raise -Xmx, or look up fewer columns"
            .formatted(handles.size(), sizeBytes, maxBytes);
  }

  Map<String, Long> getBytesByPipeline() {
    return handlesInUse.asMap().values().stream()
        .collect(
            Collectors.groupingBy(
                handle -> handle.pipeline, Collectors.summingLong(Handle::getSizeBytes)));
  }

  private synchronized void evictTables(Handle kept) {
    while (true) {
      Map<String, Long> sizes = getBytesByPipeline();
      List<Handle> candidates =
          handlesInUse.asMap().values().stream()
              .filter(handle -> handle.table != null && !handle.equals(kept))
              .toList();
      if (candidates.isEmpty()
          || sizes.values().stream().mapToLong(Long::longValue).sum() <= maxBytes) {
        return;
      }
      Collections.min(
                  candidates,
                  Comparator.<Handle>comparingLong(
                          handle -> -sizes.getOrDefault(handle.pipeline, 0L))
                      .thenComparingLong(handle -> handle.lastUseNanos))
              .table =
          null;
    }
  }
}

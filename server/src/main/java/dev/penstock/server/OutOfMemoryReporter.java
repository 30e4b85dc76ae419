package dev.penstock.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.sun.management.ThreadMXBean;
import dev.penstock.core.HeapBudget;
import dev.penstock.engine.DataPlane;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandleProxies;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports the node that exhausted the heap of this server's previous process. The JVM runs no Java
 * code after an {@code OutOfMemoryError}, so a file always names the node that dominates the
 * allocation, and the {@code OnOutOfMemoryError} command of {@code server.options} copies it. A
 * process that is killed therefore causes no report.
 */
final class OutOfMemoryReporter {
  private static final Logger LOG = LoggerFactory.getLogger(OutOfMemoryReporter.class);
  private static final String FILE_VARIABLE = "PENSTOCK_ALLOCATOR_FILE";
  private static final String REPORT_SUFFIX = ".out-of-memory";
  private static final long SAMPLE_INTERVAL_MILLIS = 20;

/** The time in which 2 GiB/s fill half of the heap, up to 250 ms. */
private static final long IDLE_SAMPLE_INTERVAL_MILLIS = Math.clamp(HeapBudget.HEAP_BYTES >> 22, SAMPLE_INTERVAL_MILLIS, 250);

  private static final long RETRY_SECONDS = 1;
  private static final long SAMPLE_TIMEOUT_SECONDS = 1;
  private static final long WORKER_SAMPLE_INTERVAL_BYTES = HeapBudget.HEAP_BYTES / 8;

  /** What the current worker had allocated when it last awaited a sample. */
  private static final ThreadLocal<Long> SAMPLED_BYTES = ThreadLocal.withInitial(() -> 0L);

  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("allocation-sampler").daemon().factory());
  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final AllocationShares shares = new AllocationShares(HeapBudget.HEAP_BYTES);

  /** The last reading of the shard, and of each worker that has been seen to run a node. */
  private final Map<Long, Long> bytesByThreadId = new HashMap<>();

  private final Path file;
  private final DataPlane plane;
  private final long shardThreadId;

  /**
   * What the threads of {@link #bytesByThreadId} have allocated, and a lower bound for the rest.
   */
  private long trackedBytes;

  private long untrackedBytes;
  private String recordedNodeId = "";

  OutOfMemoryReporter(Path file, DataPlane plane, long shardThreadId) {
    this.file = file.toAbsolutePath();
    this.plane = plane;
    this.shardThreadId = shardThreadId;
  }

  /** Starts sampling. {@code reporter} gets the node of the previous process until it succeeds. */
  void start(Function<String, CompletableFuture<?>> reporter) throws IOException {
    Files.deleteIfExists(file);
    exportVariable(FILE_VARIABLE + "=" + file);
    Path reportFile = Path.of(file + REPORT_SUFFIX);
    if (Files.exists(reportFile)) {
      // A process can end before it has sent the reports of its predecessors.
      List<String> nodeIds = Files.readAllLines(reportFile, StandardCharsets.ISO_8859_1);
      sendReports(reporter, nodeIds.stream().filter(line -> !line.isEmpty()).toList(), reportFile);
    }
    scheduleSample(SAMPLE_INTERVAL_MILLIS);
    plane.setWorkerProgressListener(this::awaitSampleIfDue);
  }

  /** Samples often only while the heap is nearly full, or fills quickly. */
private void scheduleSample(long delayMillis) {
long startBytes = trackedBytes + untrackedBytes;
var _ = executor.schedule(() -> {
takeSample();
long bytesPerSecond = (trackedBytes + untrackedBytes - startBytes) * 1000 / delayMillis;
long usedBytes = Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
boolean hasPressure = bytesPerSecond > HeapBudget.HEAP_BYTES / 4 || usedBytes > HeapBudget.HEAP_BYTES / 4 * 3;
scheduleSample(hasPressure ? SAMPLE_INTERVAL_MILLIS : IDLE_SAMPLE_INTERVAL_MILLIS);
}, delayMillis, TimeUnit.MILLISECONDS);
}

/** Runs on a worker, which could otherwise fill the heap between two periodic samples. */
  private void awaitSampleIfDue() {
    long bytes = threads.getCurrentThreadAllocatedBytes();
    if (bytes - SAMPLED_BYTES.get() >= WORKER_SAMPLE_INTERVAL_BYTES) {
      SAMPLED_BYTES.set(bytes);
      CompletableFuture.runAsync(this::takeSample, executor)
          .completeOnTimeout(null, SAMPLE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .join();
    }
  }

  private void sendReports(
      Function<String, CompletableFuture<?>> reporter, List<String> nodeIds, Path reportFile) {
    if (nodeIds.isEmpty()) {
      return;
    }
    var _ =
        reporter
            .apply(nodeIds.getFirst())
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure == null) {
                    LOG.warn(
                        "An earlier process ran out of memory while running nodeId={}",
                        nodeIds.getFirst());
                    List<String> remaining = nodeIds.subList(1, nodeIds.size());
                    writeNodeIds(reportFile, remaining);
                    sendReports(reporter, remaining, reportFile);
                  } else {
                    var _ =
                        executor.schedule(
                            () -> sendReports(reporter, nodeIds, reportFile),
                            RETRY_SECONDS,
                            TimeUnit.SECONDS);
                  }
                },
                executor);
  }

  /**
   * Attributes what each thread has allocated since the last sample to the node that it runs. A
   * worker allocates only for jobs, so an idle one counts for its last node.
   */
  private void takeSample() {
    long totalBytes = threads.getTotalThreadAllocatedBytes();
    Map<Long, String> nodeIds = new HashMap<>(plane.getWorkerNodeIds());
    nodeIds.compute(shardThreadId, (_, _) -> plane.findRunningNodeId());
    bytesByThreadId.computeIfAbsent(shardThreadId, threads::getThreadAllocatedBytes);
    nodeIds.keySet().forEach(id -> bytesByThreadId.putIfAbsent(id, 0L));
    Map<String, Long> bytesByNodeId = new HashMap<>();
    bytesByThreadId.replaceAll((threadId, lastBytes) -> {
      long bytes = threads.getThreadAllocatedBytes(threadId);
      String nodeId = nodeIds.get(threadId);
      if (nodeId != null) {
        bytesByNodeId.merge(nodeId, bytes - lastBytes, Long::sum);
      }
      return bytes;
    });
    long previousBytes = trackedBytes + untrackedBytes;
    trackedBytes = bytesByThreadId.values().stream().mapToLong(Long::longValue).sum();
    // This thread can stall between the readings, so a difference of totalBytes would include
    // bytes that another sample attributes to a node.
    untrackedBytes = Math.max(untrackedBytes, totalBytes - trackedBytes);
    shares.addSample(trackedBytes + untrackedBytes - previousBytes, bytesByNodeId);
    if (!shares.getDominantNodeId().equals(recordedNodeId)) {
      recordedNodeId = shares.getDominantNodeId();
      writeNodeIds(file, List.of(recordedNodeId));
    }
  }

  private static void writeNodeIds(Path target, List<String> nodeIds) {
    try {
      // The process can end at any time, and must leave no truncated file.
      Files.move(
          Files.write(Path.of(target + ".tmp"), nodeIds), target, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      LOG.debug("Cannot write file={}", target, e);
    }
  }

  /** Adds to the native environment, which the JVM passes to its error command. */
  @SuppressWarnings({"restricted", "unchecked"})
  private static void exportVariable(String assignment) {
    Linker linker = Linker.nativeLinker();
    ToIntFunction<MemorySegment> putenv =
        MethodHandleProxies.asInterfaceInstance(
            ToIntFunction.class,
            linker.downcallHandle(
                linker.defaultLookup().findOrThrow("putenv"),
                FunctionDescriptor.of(JAVA_INT, ADDRESS)));
    var _ = putenv.applyAsInt(Arena.global().allocateFrom(assignment));
  }
}

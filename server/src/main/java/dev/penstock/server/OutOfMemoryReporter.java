package dev.penstock.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.sun.management.ThreadMXBean;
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
import java.util.HashMap;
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
 * allocation, and the {@code OnOutOfMemoryError} command of {@code server.options} renames it. A
 * process that is killed therefore causes no report.
 */
final class OutOfMemoryReporter {
  private static final Logger LOG = LoggerFactory.getLogger(OutOfMemoryReporter.class);
  private static final String FILE_VARIABLE = "PENSTOCK_ALLOCATOR_FILE";
  private static final String RENAMED_SUFFIX = ".out-of-memory";
  private static final long SAMPLE_INTERVAL_MILLIS = 20;
  private static final long RETRY_SECONDS = 1;

  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("allocation-sampler").daemon().factory());
  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final AllocationShares shares = new AllocationShares(Runtime.getRuntime().maxMemory());

  /** The last reading of the shard, and of each worker that has been seen to run a node. */
  private final Map<Long, Long> bytesByThreadId = new HashMap<>();

  private final Path file;
  private final DataPlane plane;
  private final long shardThreadId;
  private long totalBytes;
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
    Path renamed = Path.of(file + RENAMED_SUFFIX);
    String nodeId =
        Files.exists(renamed)
            ? new String(Files.readAllBytes(renamed), StandardCharsets.UTF_8)
            : "";
    if (!nodeId.isEmpty()) {
      LOG.warn("The previous process ran out of memory while running nodeId={}", nodeId);
      sendReport(reporter, nodeId, renamed);
    }
    var _ =
        executor.scheduleWithFixedDelay(
            this::takeSample, 0, SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void sendReport(
      Function<String, CompletableFuture<?>> reporter, String nodeId, Path renamed) {
    var _ =
        reporter
            .apply(nodeId)
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure == null) {
                    writeNodeId(renamed, "");
                  } else {
                    var _ =
                        executor.schedule(
                            () -> sendReport(reporter, nodeId, renamed),
                            RETRY_SECONDS,
                            TimeUnit.SECONDS);
                  }
                },
                executor);
  }

  /** Attributes what each thread has allocated since the last sample to the node that it runs. */
  private void takeSample() {
    Map<Long, String> nodeIds = new HashMap<>(plane.getWorkerNodeIds());
    nodeIds.compute(shardThreadId, (_, _) -> plane.findRunningNodeId());
    nodeIds
        .keySet()
        .forEach(id -> bytesByThreadId.computeIfAbsent(id, threads::getThreadAllocatedBytes));
    Map<String, Long> bytesByNodeId = new HashMap<>();
    bytesByThreadId.replaceAll((threadId, previousBytes) -> {
      long bytes = threads.getThreadAllocatedBytes(threadId);
      String nodeId = nodeIds.get(threadId);
      if (nodeId != null) {
        bytesByNodeId.merge(nodeId, bytes - previousBytes, Long::sum);
      }
      return bytes;
    });
    long previousTotalBytes = totalBytes;
    totalBytes = threads.getTotalThreadAllocatedBytes();
    shares.addSample(totalBytes - previousTotalBytes, bytesByNodeId);
    if (!shares.getDominantNodeId().equals(recordedNodeId)) {
      recordedNodeId = shares.getDominantNodeId();
      writeNodeId(file, recordedNodeId);
    }
  }

  private static void writeNodeId(Path target, String nodeId) {
    try {
      Files.writeString(target, nodeId);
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

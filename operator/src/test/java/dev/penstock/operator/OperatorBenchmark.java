package dev.penstock.operator;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.operator.state.StateStore;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Prints the CPU time of junctions per row, on one thread, for Zipf keys. The arguments are the
 * number of keys and the rows per batch.
 */
public final class OperatorBenchmark {
  private static final int ROW_COUNT = 4_000_000;
  private static final String STATELESS = "{filter: 'kwh >= 5'}, {set: {wh: 'kwh * 1000'}}";

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private OperatorBenchmark() {}

  public static void main(String[] arguments) {
    int keyCount = Integer.parseInt(arguments[0]);
    int batchSize = Integer.parseInt(arguments[1]);
    Random random = new Random(1);
    List<Records> batches = new ArrayList<>();
    for (int start = 0; start < ROW_COUNT; start += batchSize) {
      batches.add(
          createBatch(
              IntStream.range(0, batchSize)
                  .map(_ -> (int) Math.pow(keyCount, random.nextDouble()) - 1),
              random));
    }
    Map<String, String> steps = new LinkedHashMap<>();
    steps.put("stateless", STATELESS);
    steps.put(
        "state",
        STATELESS
            + ", {state: {total: {initial: 0, update: 'state.total + kwh'}}}, {set: {total: 'state.total'}}");
    steps.put(
        "window",
        STATELESS + ", {window: {time: 'time', size: '15m', aggregates: {energy: {sum: 'kwh'}}}}");
    steps.forEach((name, text) ->
        measureJunction(
            name, JunctionFixture.compile("{steps: [" + text + "]}"), keyCount, batches));
  }

  private static void measureJunction(
      String name, Junction junction, int keyCount, List<Records> batches) {
    long heapBytes = measureHeap();
    StateStore store = StateStore.create();
    Junction.StateContext state =
        junction.isStateful() ? new Junction.StateContext(store, 1, 0) : null;
    long maxBatchNanos = 0;
    for (int start = 0; state != null && start < keyCount; start += 1000) {
      Records batch = createBatch(IntStream.range(start, start + 1000), null);
      long startNanos = System.nanoTime();
      junction.process(batch, state);
      store.drainDelta();
      maxBatchNanos =
          Math.max(start < keyCount / 10 ? 0 : maxBatchNanos, System.nanoTime() - startNanos);
    }
    System.out.printf(
        "%s: bytesPerKey=%d maxInsertBatchMillis=%.1f nanosPerRow=",
        name, (measureHeap() - heapBytes) / keyCount, maxBatchNanos / 1e6);
    long deltaBytes = 0;
    for (int run = 0; run < 5; run++) {
      long startNanos = THREADS.getCurrentThreadCpuTime();
      for (Records batch : batches) {
        junction.process(batch, state);
        deltaBytes += store.drainDelta().length;
      }
      System.out.printf(
          "%.1f ", (double) (THREADS.getCurrentThreadCpuTime() - startNanos) / ROW_COUNT);
    }
    System.out.println("deltaBytesPerRow=" + deltaBytes / 5 / ROW_COUNT);
    store.close();
  }

  /** Without {@code random}, every row passes the filter. */
  private static Records createBatch(IntStream keys, Random random) {
    Batch batch =
        Batch.fromRows(
            JunctionFixture.SCHEMA,
            keys.mapToObj(key ->
                    JunctionFixture.createReading(
                        "meter-" + (10_000_000 + key),
                        0,
                        random == null ? 50 : random.nextInt(100)))
                .toList());
    return Records.of(new Origin(1, 0, 1, 0), batch, batch.columns().getFirst());
  }

  private static long measureHeap() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}

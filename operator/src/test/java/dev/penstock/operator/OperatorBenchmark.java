package dev.penstock.operator;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.operator.state.StateStore;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Prints the CPU time of junctions per row, on one thread. The arguments are the number of keys,
 * the rows per batch, {@code zipf} or {@code uniform}, and the junctions: {@code stateless}, {@code
 * state}, {@code expiring}, {@code deduplicate} or {@code window}.
 */
public final class OperatorBenchmark {
  private static final int ROW_COUNT = 4_000_000;
  private static final int RUN_COUNT = 3;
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
                  .map(_ ->
                      arguments[2].equals("zipf")
                          ? (int) Math.pow(keyCount, random.nextDouble()) - 1
                          : random.nextInt(keyCount)),
              random));
    }
    Map<String, String> steps = new LinkedHashMap<>();
    steps.put("stateless", STATELESS);
    steps.put(
        "state",
        STATELESS
            + ", {state: {total: {initial: 0, update: 'state.total + kwh'}}}, {set: {total: 'state.total'}}");
    steps.put(
        "expiring", steps.get("state").replace("initial: 0", "initial: 0, expireAfter: '1d'"));
    steps.put("deduplicate", STATELESS + ", {deduplicate: {fields: ['meter'], within: '1d'}}");
    steps.put(
        "window",
        STATELESS + ", {window: {time: 'time', size: '15m', aggregates: {energy: {sum: 'kwh'}}}}");
    Arrays.stream(arguments)
        .skip(3)
        .forEach(name ->
            measureJunction(
                name,
                JunctionFixture.compile("{steps: [" + steps.get(name) + "]}"),
                keyCount,
                batches));
  }

  private static void measureJunction(
      String name, Junction junction, int keyCount, List<Records> batches) {

    StateStore store = StateStore.create();
    Junction.StateContext state =
        junction.isStateful() ? new Junction.StateContext(store, 1, 0) : null;
    StateStore standby = StateStore.create();
    long maxBatchNanos = 0;
    for (int start = 0; state != null && start < keyCount; start += 1000) {
      Records batch = createBatch(IntStream.range(start, start + 1000), null);
      long startNanos = System.nanoTime();
      junction.process(batch, state);
      byte[] delta = store.drainDelta();
      maxBatchNanos =
          Math.max(start < keyCount / 10 ? 0 : maxBatchNanos, System.nanoTime() - startNanos);
      standby.applyDelta(delta);
    }
    System.out.printf(
        "%s: bytesPerKey=%d maxInsertBatchMillis=%.1f nanosPerRow(primary/standby)=",
        name, store.getMemoryBytes() / keyCount, maxBatchNanos / 1e6);
    long deltaBytes = 0;
    for (int run = 0; run < RUN_COUNT; run++) {
      long primaryNanos = 0;
      long standbyNanos = 0;
      for (Records batch : batches) {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        junction.process(batch, state);
        byte[] delta = store.drainDelta();
        long processedNanos = THREADS.getCurrentThreadCpuTime();
        standby.applyDelta(delta);
        standbyNanos += THREADS.getCurrentThreadCpuTime() - processedNanos;
        primaryNanos += processedNanos - startNanos;
        deltaBytes += delta.length;
      }
      System.out.printf("%d/%d ", primaryNanos / ROW_COUNT, standbyNanos / ROW_COUNT);
    }
    System.out.print("deltaBytesPerRow=" + deltaBytes / RUN_COUNT / ROW_COUNT);
    printNanosPerKey("checkpoint", keyCount, store.startCheckpoint(false)::readNext, 128 << 10);
    if (junction.hasWindow()) {
      printNanosPerKey(
          "drain",
          keyCount,
          rowCount -> junction.getHolder().drain(state, 0, rowCount, false),
          4096);
    }
    System.out.println();
    store.close();
    standby.close();
  }

  /** Calls {@code step} with {@code stepSize} until it returns null. */
  private static void printNanosPerKey(
      String name, int keyCount, IntFunction<Object> step, int stepSize) {
    long startNanos = THREADS.getCurrentThreadCpuTime();
    while (step.apply(stepSize) != null) {}
    System.out.printf(
        " %sNanosPerKey=%d", name, (THREADS.getCurrentThreadCpuTime() - startNanos) / keyCount);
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
}

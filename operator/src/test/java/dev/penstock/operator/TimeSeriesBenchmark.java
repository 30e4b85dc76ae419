package dev.penstock.operator;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.operator.state.StateStore;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/**
 * Prints the CPU time per row of steps whose keys each advance by 15 minutes with every read. The
 * arguments are the number of keys, the number of rows, {@code zipf} or {@code uniform}, and one
 * step for each measurement. The first half of the rows is not timed.
 */
public final class TimeSeriesBenchmark {
  private static final int BATCH_SIZE = 1000;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private TimeSeriesBenchmark() {}

  public static void main(String[] arguments) {
    for (String step : Arrays.asList(arguments).subList(3, arguments.length)) {
      measureStep(
          step,
          Integer.parseInt(arguments[0]),
          Long.parseLong(arguments[1]),
          arguments[2].equals("zipf"));
    }
  }

  private static void measureStep(String step, int keyCount, long rowCount, boolean isSkewed) {
    Junction junction = JunctionFixture.compile("{steps: [" + step + "]}");
    StateStore store = StateStore.create();
    Junction.StateContext state = new Junction.StateContext(store, 1, 1);
    long[] readCounts = new long[keyCount];
    Random random = new Random(1);
    long cpuNanos = 0;
    long deltaBytes = 0;
    for (long start = 0; start < rowCount; start += BATCH_SIZE) {
      List<List<Object>> rows = new ArrayList<>();
      while (rows.size() < BATCH_SIZE) {
        int key =
            isSkewed ? (int) Math.pow(keyCount, random.nextDouble()) - 1 : random.nextInt(keyCount);
        long readCount = readCounts[key]++;
        rows.add(
            JunctionFixture.createReading(
                "meter-" + (10_000_000 + key),
                900 * (2_000_000 + readCount),
                1_000_000 + 300 * readCount));
      }
      Batch batch = Batch.fromRows(JunctionFixture.SCHEMA, rows);
      Records input =
          Records.of(
              new Origin(1, start, 1, Long.MAX_VALUE / 2), batch, batch.columns().getFirst());
      long startNanos = THREADS.getCurrentThreadCpuTime();
      junction.process(input, state);
      int sizeBytes = store.drainDelta().length;
      if (start >= rowCount / 2) {
        cpuNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
        deltaBytes += sizeBytes;
      }
    }
    System.out.printf(
        "nanosPerRow=%d deltaBytesPerRow=%d bytesPerKey=%d %s%n",
        2 * cpuNanos / rowCount,
        2 * deltaBytes / rowCount,
        store.getMemoryBytes() / keyCount,
        step);
    store.close();
  }
}

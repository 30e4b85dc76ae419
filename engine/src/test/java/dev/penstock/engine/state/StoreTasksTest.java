package dev.penstock.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.runtime.Worker;
import dev.penstock.runtime.system.NettyEventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class StoreTasksTest {
  /** Not thread-safe, like a store. */
  private final List<Integer> stored = new ArrayList<>();

  private final List<Integer> finished = new ArrayList<>();
  private final Set<Integer> undone = new HashSet<>();

  private record AppendTask(
      List<Integer> stored, List<Integer> finished, Set<Integer> undone, int value)
      implements StoreTasks.Task {
    @Override
    public void run() {
      stored.add(value);
    }

    @Override
    public void finish() {
      finished.add(value);
    }

    @Override
    public void undo() {
      assertThat(undone.add(value)).isTrue();
      // A cancelled task has not run. The final comparison fails if it runs later.
      if (stored.contains(value)) {
        assertThat(stored.removeLast()).isEqualTo(value);
      }
    }
  }

  @Test
  void storeHoldsExactlyTheFinishedTasksInOrderOnRealThreads() throws IOException {
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    Random random = new Random(1);
    StoreTasks tasks = new StoreTasks();
    try (NettyEventLoop loop = new NettyEventLoop("test", failures::add)) {
      Worker worker = loop.createWorker("state");
      for (int round = 0; round < 2000; round++) {
        int firstValue = round * 10;
        loop.call(() -> {
          int count = random.nextInt(10);
          for (int i = 0; i < count; i++) {
            tasks.submitTask(worker, new AppendTask(stored, finished, undone, firstValue + i));
          }
          switch (random.nextInt(4)) {
            case 0 -> tasks.undoAll();
            case 1 -> tasks.finishAll();
            default -> {}
          }
          return true;
        });
      }
      loop.call(() -> {
        tasks.undoAll();
        return true;
      });
    }
    assertThat(failures).isEmpty();
    assertThat(stored).isNotEmpty().isSorted().isEqualTo(finished);
  }
}

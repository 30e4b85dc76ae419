package dev.penstock.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PipelineWorkersTest {
  private final ArrayDeque<Runnable> running = new ArrayDeque<>();
  private final PipelineWorkers workers = new PipelineWorkers(running::add, 3);
  private final List<String> finished = new ArrayList<>();

  @Test
  void leavesAThreadForAnotherPipeline() {
    addTasks("heavy", 10);
    assertThat(running).hasSize(2);
    addTasks("light", 1);
    assertThat(running).hasSize(3);
  }

  @Test
  void givesAFreeThreadToThePipelineThatOccupiesTheFewest() {
    addTasks("first", 10);
    addTasks("second", 10);
    addTasks("light", 1);
    while (!running.isEmpty()) {
      assertThat(running).hasSizeLessThanOrEqualTo(3);
      running.remove().run();
    }
    assertThat(finished).hasSize(21);
    assertThat(finished.indexOf("light")).isEqualTo(3);
  }

  private void addTasks(String pipeline, int taskCount) {
    for (int i = 0; i < taskCount; i++) {
      workers.execute(pipeline, () -> finished.add(pipeline));
    }
  }
}

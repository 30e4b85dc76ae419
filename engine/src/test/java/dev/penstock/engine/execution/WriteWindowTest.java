package dev.penstock.engine.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WriteWindowTest {
  private final SchedulerTest.ManualLoop loop = new SchedulerTest.ManualLoop();
  private final WriteWindow window = new WriteWindow(loop);
  private final List<String> wokenLanes = new ArrayList<>();
  private final Runnable firstLane = createWakeCallback("first");
  private final Runnable secondLane = createWakeCallback("second");

  @Test
  void admitsLanesWhateverOneTaskHasInFlight() {
    window.openUsage().addBytes(10 * WriteWindow.MAX_BYTES);
    assertThat(window.tryAdmit(firstLane)).isTrue();
    assertThat(loop.tasks).isEmpty();
  }

  @Test
  void wakesTheLongestWaitingLaneFirstOnceHalfIsFree() {
    List<WriteWindow.Usage> usages = fillWindow();
    assertThat(window.tryAdmit(firstLane)).isFalse();
    assertThat(window.tryAdmit(secondLane)).isFalse();
    usages.get(0).releaseBytes(WriteWindow.MAX_TASK_BYTES);
    assertThat(wokenLanes).isEmpty();
    usages.get(1).close();
    assertThat(wokenLanes).containsExactly("first", "second");

    assertThat(window.tryAdmit(firstLane)).isTrue();
    usages.addAll(fillWindow());
    assertThat(window.tryAdmit(firstLane)).isFalse();
    assertThat(window.tryAdmit(secondLane)).isFalse();
    wokenLanes.clear();
    usages.forEach(WriteWindow.Usage::close);
    assertThat(wokenLanes).containsExactly("second", "first");
  }

  @Test
  void stopsCountingTasksWhoseWritesDoNotComplete() {
    fillWindow();
    loop.tasks.remove().run();
    assertThat(window.tryAdmit(firstLane)).isFalse();
    loop.tasks.remove().run();
    assertThat(wokenLanes).containsExactly("first");
    assertThat(window.tryAdmit(firstLane)).isTrue();
    assertThat(loop.tasks).isEmpty();
  }

  private Runnable createWakeCallback(String laneName) {
    return () -> wokenLanes.add(laneName);
  }

  private List<WriteWindow.Usage> fillWindow() {
    List<WriteWindow.Usage> usages = Stream.generate(window::openUsage).limit(4).toList();
    usages.forEach(usage -> usage.addBytes(WriteWindow.MAX_TASK_BYTES));
    return new ArrayList<>(usages);
  }
}

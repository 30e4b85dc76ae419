package dev.penstock.engine.task;

import dev.penstock.engine.execution.WriteWindow;
import dev.penstock.engine.link.DeadLetterWriter;
import dev.penstock.engine.program.Program;
import dev.penstock.operator.Junction;
import dev.penstock.slice.SliceItem;
import org.jspecify.annotations.Nullable;

/**
 * The task of a derived relay or a stateless junction. Consumers evaluate the node themselves, so
 * this only counts its records and writes its dead letters.
 */
final class StatelessOutput implements TaskOutput {
  private final Counters counters;
  private final DeadLetterWriter deadLetters;
  private final WriteWindow.Usage usage;
  private final Runnable wakeLanes;

  StatelessOutput(
      TaskContext context,
      SliceItem.Task item,
      Counters counters,
      Runnable wakeLanes,
      WriteWindow window) {
    this.counters = counters;
    this.wakeLanes = wakeLanes;
    usage = window.openUsage();
    deadLetters = new DeadLetterWriter(context.links(), item.taskId(), item.nodeId(), true, usage);
  }

  @Override
  public boolean usesWriteWindow() {
    return true;
  }

  @Override
  public boolean hasCapacity(Program program, long partitionId) {
    return !deadLetters.isFull();
  }

  @Override
  public boolean processRecords(Program program, Step step, Runnable onDone) {
    Junction.Output input = step.getResult().input();
    Junction.Output output = step.getResult().output();
    if (input == null || output == null) {
      return false;
    }
    counters.add(input.records().getRowCount(), output);
    if (output.failures().isEmpty()) {
      return false;
    }
    deadLetters.write(
        step.getLetters().createGroup(input.records().origin().partitionId(), output.failures()),
        () -> {
          onDone.run();
          wakeLanes.run();
        });
    return true;
  }

  @Override
  public @Nullable String getError() {
    return deadLetters.getError();
  }

  @Override
  public void close() {
    deadLetters.close();
    usage.close();
  }
}

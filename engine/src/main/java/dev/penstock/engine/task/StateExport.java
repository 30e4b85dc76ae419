package dev.penstock.engine.task;

import dev.penstock.engine.owner.LogWriter;
import dev.penstock.engine.protocol.StateMessage;
import dev.penstock.engine.state.StoreTasks;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.state.StateStore;
import dev.penstock.operator.state.StateTransfer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a parent's final state for its children, on the store worker. Lookups, for which records
 * wait, queue behind at most one page of a scan. Used only on the event loop.
 */
final class StateExport {
  /** More store tasks would make the event loop wait for the worker. */
  private static final int MAX_RUNNING_LOOKUP_COUNT = 4;

  private record Waiting(StateMessage.Request request, Consumer<StateMessage> reply) {}

  /** The unanswered requests of one kind. Each child needs only the latest on each channel. */
  private static final class Queue {
    final SequencedMap<List<Long>, Waiting> waiting = new LinkedHashMap<>();
    int runningCount;
  }

  private final TaskContext context;
  private final LogWriter writer;
  private final StoreTasks tasks;

  /** Usable only in a store task. */
  private final StateStore store;

  private final BooleanSupplier isNeeded;
  private final Queue lookups = new Queue();
  private final Queue scans = new Queue();
  private final Runnable startReads = this::startReads;

  /** Once {@code isNeeded} is false, the store may lose its tables or its owner. */
  StateExport(TaskContext context, LogWriter writer, StateStore store, BooleanSupplier isNeeded) {
    this.context = context;
    this.writer = writer;
    this.store = store;
    this.isNeeded = isNeeded;
    tasks = writer.getState().getStoreTasks();
  }

  void addRequest(StateMessage.Request request, Consumer<StateMessage> reply) {
    Waiting waiting = new Waiting(request, reply);
    switch (request.query()) {
      case StateMessage.Lookup lookup ->
          lookups.waiting.put(List.of(request.childId(), (long) lookup.channel()), waiting);
      case StateMessage.Scan _ -> scans.waiting.put(List.of(request.childId()), waiting);
    }
    startReads();
  }

  private void startReads() {
    if (isNeeded.getAsBoolean() && !tasks.waitIfLent(startReads)) {
      startReads(lookups, MAX_RUNNING_LOOKUP_COUNT);
      startReads(scans, 1);
    }
  }

  private void startReads(Queue queue, int maxRunningCount) {
    while (queue.runningCount < maxRunningCount && !queue.waiting.isEmpty()) {
      queue.runningCount++;
      tasks.submitTask(
          context.storeWorker().worker(),
          new Read(queue, queue.waiting.pollFirstEntry().getValue()));
    }
  }

  private final class Read implements StoreTasks.Task {
    private final Queue queue;
    private final StateMessage.Request request;
    private final Consumer<StateMessage> reply;
    private final long generation = writer.getGeneration();
    private StateTransfer.@Nullable Page page;

    Read(Queue queue, Waiting waiting) {
      this.queue = queue;
      request = waiting.request;
      reply = waiting.reply;
    }

    @Override
    public void run() {
      page =
          switch (request.query()) {
            case StateMessage.Lookup lookup -> StateTransfer.findEntries(store, lookup.keys());
            case StateMessage.Scan scan ->
                StateTransfer.scanEntries(
                    store,
                    scan.generation() == generation
                        ? scan.position()
                        : StateTransfer.ScanPosition.START,
                    scan.partitioning(),
                    (int) (request.childId() - FlowNode.getNodeKey(request.childId())));
          };
    }

    @Override
    public void finish() {
      queue.runningCount--;
      context.loop().execute(startReads);
      writer.runAfterCommit(() ->
          reply.accept(
              new StateMessage.Answer(request.childId(), request.requestId(), generation, page)));
    }
  }
}

package dev.penstock.engine.task;

import dev.penstock.core.connector.Connectors;
import dev.penstock.engine.protocol.TaskHandover;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Moves emitters without redelivery. Once the move is committed, the previous task stops reading,
 * finishes its deliveries under the leases that it still has, and sends its marks to the successor.
 * Meanwhile the successor fences the cursors, and then starts from those marks. After a timeout it
 * starts from the committed cursors, as after a failover.
 */
public final class TaskHandovers {
  private static final long DRAIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final long MARK_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(60);
  private static final long DRAIN_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private record DrainingTask(Task task, String target, long deadlineNanos) {}

  private final EventLoop loop;
  private final String localName;
  private final Connectors connectors;
  private final Network.Endpoint<TaskHandover> endpoint;
  private final Map<Long, SliceItem.EmitterMove> outgoingMoves = new HashMap<>();
  private final Map<Long, IncomingMove> incomingMoves = new HashMap<>();
  private final List<DrainingTask> drainingTasks = new ArrayList<>();

  public TaskHandovers(EventLoop loop, Network network, Connectors connectors) {
    this.loop = loop;
    this.connectors = connectors;
    localName = network.getLocalName();
    endpoint = network.openEndpoint(TaskHandover.class, (_, message) -> receiveMarks(message));
  }

  /** Opens a session with {@code server}, so that no record waits for its TLS handshake. */
  public void openSession(String server) {
    endpoint.send(server, Network.Lane.LIVE, new TaskHandover(List.of()));
  }

  /** Expects a move from or to this server, until the returned action runs. */
  public Runnable announceMove(SliceItem.EmitterMove item) {
    if (!item.target().equals(localName)) {
      outgoingMoves.put(item.taskId(), item);
      return () -> outgoingMoves.remove(item.taskId(), item);
    }
    IncomingMove move = new IncomingMove(item, connectors);
    incomingMoves.put(item.taskId(), move);
    return () -> {
      incomingMoves.remove(item.taskId(), move);
      move.closeUnusedConnections();
    };
  }

  /** Returns whether an announced move to this server is still connecting to a sink. */
  public boolean isConnecting(SliceItem.EmitterMove item) {
    IncomingMove move = incomingMoves.get(item.taskId());
    return move != null && move.isConnecting();
  }

  /** Returns whether a task that has left this server has not sent its marks yet. */
  public boolean isDraining() {
    return !drainingTasks.isEmpty();
  }

  /** Returns the announced move that starts the task of {@code item}, if there is one. */
  @Nullable IncomingMove startMove(SliceItem.Task item) {
    IncomingMove move = incomingMoves.get(item.taskId());
    // A repair also starts a generation, and the marks from before it may be for another sink.
    if (move == null || move.getPreviousGeneration() + 1 != item.generation()) {
      return null;
    }
    loop.schedule(MARK_TIMEOUT_NANOS, () -> move.setMarks(List.of()));
    return move;
  }

  /** Closes a task that the slice no longer has, after draining it if its move was announced. */
  void closeTask(Task task) {
    SliceItem.EmitterMove move = outgoingMoves.get(task.getItem().taskId());
    if (move == null || move.generation() != task.getItem().generation()) {
      task.close();
      return;
    }
    task.startDrain();
    if (drainingTasks.isEmpty()) {
      loop.execute(this::finishDrains);
    }
    drainingTasks.add(
        new DrainingTask(task, move.target(), loop.getMonotonicNanos() + DRAIN_TIMEOUT_NANOS));
  }

  private void finishDrains() {
    Map<String, List<TaskHandover.StoppedTask>> tasksByTarget = new TreeMap<>();
    drainingTasks.removeIf(draining -> {
      Task task = draining.task;
      if (!task.isDrained() && loop.getMonotonicNanos() - draining.deadlineNanos < 0) {
        return false;
      }
      tasksByTarget
          .computeIfAbsent(draining.target, _ -> new ArrayList<>())
          .add(
              new TaskHandover.StoppedTask(
                  task.getItem().taskId(), task.getItem().generation(), task.listMarks()));
      task.close();
      return true;
    });
    tasksByTarget.forEach(
        (target, tasks) -> endpoint.send(target, Network.Lane.LIVE, new TaskHandover(tasks)));
    if (!drainingTasks.isEmpty()) {
      loop.schedule(DRAIN_POLL_NANOS, this::finishDrains);
    }
  }

  private void receiveMarks(TaskHandover message) {
    for (TaskHandover.StoppedTask task : message.tasks()) {
      IncomingMove move = incomingMoves.get(task.taskId());
      if (move != null && move.getPreviousGeneration() == task.generation()) {
        move.setMarks(task.marks());
      }
    }
  }
}

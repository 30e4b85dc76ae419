package dev.penstock.engine.task;

import dev.penstock.engine.protocol.TaskHandover;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Moves emitters without redelivery. The previous task stops reading, waits for its sink's
 * acknowledgements, and sends its marks to the successor, which starts from them instead of the
 * committed cursors. After a timeout the successor uses those, which only causes duplicates.
 */
public final class TaskHandovers {
  private static final long DRAIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(60);
  private static final long MARK_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(80);
  private static final long DRAIN_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** An announced move. Only its target uses {@code marks}. */
  private record Move(SliceItem.EmitterMove item, InheritedMarks marks) {}

  private record DrainingTask(Task task, String target, long deadlineNanos) {}

  private final EventLoop loop;
  private final String localName;
  private final Network.Endpoint<TaskHandover> endpoint;
  private final Map<Long, Move> announcedMoves = new HashMap<>();

  /** The moves to this server whose tasks have started within the last timeout. */
  private final Map<Long, Move> startedMoves = new HashMap<>();

  private final List<DrainingTask> drainingTasks = new ArrayList<>();
  private final List<Runnable> drainCallbacks = new ArrayList<>();
  private final Set<String> contactedServers = new HashSet<>();

  public TaskHandovers(EventLoop loop, Network network) {
    this.loop = loop;
    localName = network.getLocalName();
    endpoint = network.openEndpoint(TaskHandover.class, (_, message) -> receiveMarks(message));
    network.addPeerListener((server, _) -> contactedServers.remove(server));
  }

  /** Opens a session with {@code server}, so that no record waits for its TLS handshake. */
  public void openSession(String server) {
    if (contactedServers.add(server)) {
      endpoint.send(server, Network.Lane.LIVE, new TaskHandover(List.of()));
    }
  }

  /** Expects a move from or to this server, until the returned action runs. */
  public Runnable announceMove(SliceItem.EmitterMove item) {
    Move move = new Move(item, new InheritedMarks(true));
    announcedMoves.put(item.taskId(), move);
    if (!isTarget(item)) {
      openSession(item.target());
    }
    return () -> announcedMoves.remove(item.taskId(), move);
  }

  /** Runs {@code callback} once no task that has left this server waits for its sink. */
  public void runAfterDrains(Runnable callback) {
    if (drainingTasks.isEmpty()) {
      callback.run();
    } else {
      drainCallbacks.add(callback);
    }
  }

  /** Returns the marks that a task that starts now must wait for. */
  InheritedMarks claimMarks(SliceItem.Task item) {
    Move move = announcedMoves.get(item.taskId());
    // A repair also starts a generation, and the marks from before it may be for another sink.
    if (move == null || !isTarget(move.item) || move.item.generation() + 1 != item.generation()) {
      return new InheritedMarks(false);
    }
    startedMoves.put(item.taskId(), move);
    loop.schedule(
        MARK_TIMEOUT_NANOS,
        () -> {
          startedMoves.remove(item.taskId(), move);
          move.marks.complete(List.of());
        });
    return move.marks;
  }

  /** Drains and closes a task that the slice no longer has, if its move was announced. */
  boolean tryDrainTask(Task task) {
    Move move = announcedMoves.get(task.getItem().taskId());
    if (move == null
        || isTarget(move.item)
        || move.item.generation() != task.getItem().generation()) {
      return false;
    }
    task.stopReading();
    if (drainingTasks.isEmpty()) {
      loop.execute(this::finishDrains);
    }
    drainingTasks.add(
        new DrainingTask(task, move.item.target(), loop.getMonotonicNanos() + DRAIN_TIMEOUT_NANOS));
    return true;
  }

  private boolean isTarget(SliceItem.EmitterMove item) {
    return item.target().equals(localName);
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
    if (drainingTasks.isEmpty()) {
      drainCallbacks.forEach(loop::execute);
      drainCallbacks.clear();
    } else {
      loop.schedule(DRAIN_POLL_NANOS, this::finishDrains);
    }
  }

  private void receiveMarks(TaskHandover message) {
    for (TaskHandover.StoppedTask task : message.tasks()) {
      for (Map<Long, Move> moves : List.of(announcedMoves, startedMoves)) {
        Move move = moves.get(task.taskId());
        if (move != null && move.item.generation() == task.generation()) {
          move.marks.complete(task.marks());
        }
      }
    }
  }
}

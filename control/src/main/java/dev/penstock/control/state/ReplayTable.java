package dev.penstock.control.state;

import dev.penstock.control.api.Job;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.control.api.ReplayPart;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The running replays, and the latest of the others. */
public final class ReplayTable {
  private static final int MAX_REPLAY_COUNT = 100;

  private final UpdateRecorder recorder;
  private final Map<String, ReplayJob> replaysById = new LinkedHashMap<>();

  ReplayTable(UpdateRecorder recorder) {
    this.recorder = recorder;
  }

  public @Nullable ReplayJob findReplay(String replayId) {
    return replaysById.get(replayId);
  }

  /** Returns the replays, oldest first. */
  public List<ReplayJob> copyAll() {
    return List.copyOf(replaysById.values());
  }

  public List<ReplayJob> listRunning() {
    return replaysById.values().stream()
        .filter(replay -> replay.state() == ReplayJob.State.RUNNING)
        .toList();
  }

  /** Returns the installations that have begun, and are neither done nor abandoned. */
  public List<ReplayJob> listInstalling() {
    return replaysById.values().stream().filter(ReplayTable::holdsLocks).toList();
  }

  private static boolean holdsLocks(ReplayJob replay) {
    return replay.isInstalling() && !replay.isAbandoned();
  }

  void addReplay(Command.AddReplay command) {
    ReplayJob planned = command.planned();
    if (replaysById.containsKey(planned.id())) {
      return;
    }
    if (replaysById.size() >= MAX_REPLAY_COUNT) {
      replaysById.values().stream()
          .filter(replay -> replay.state() != ReplayJob.State.RUNNING && !holdsLocks(replay))
          .findFirst()
          .ifPresent(oldest -> setReplay(oldest.id(), null));
    }
    setReplay(
        planned.id(),
        planned.withState(
            planned.parts().isEmpty() ? ReplayJob.State.DONE : ReplayJob.State.RUNNING,
            command.epochNanos()));
  }

  /**
   * A replay continues under {@code currentRevision}, unless it has state, whose warm-up was
   * planned for one revision. The first cancellation of a failed installation that {@code
   * mayHaveReset} the live state lets it finish the installation.
   */
  void switchReplay(Command.SwitchReplay command, long currentRevision, boolean mayHaveReset) {
    ReplayJob replay = replaysById.get(command.replayId());
    if (replay == null || replay.state() == ReplayJob.State.DONE || replay.isAbandoned()) {
      return;
    }
    if (replay.isInstalling() && replay.state() == ReplayJob.State.FAILED && !command.isRunning()) {
      setReplay(
          replay.id(),
          mayHaveReset && !replay.isCancelling()
              ? restartReplay(replay, currentRevision, command.epochNanos()).withCancelling(true)
              : replay.withState(ReplayJob.State.CANCELLED, command.epochNanos()));
      return;
    }
    if (command.isRunning() == (replay.state() == ReplayJob.State.RUNNING)) {
      return;
    }
    if (command.isRunning()) {
      setReplay(
          replay.id(),
          restartReplay(replay, currentRevision, command.epochNanos()).withCancelling(false));
    } else if (!replay.isInstalling()) {
      setReplay(replay.id(), replay.withState(ReplayJob.State.CANCELLED, command.epochNanos()));
    }
  }

  private static ReplayJob restartReplay(ReplayJob replay, long currentRevision, long epochNanos) {
    return replay
        .withParts(
            replay.hasState() ? replay.request().revision() : currentRevision,
            replay.parts().stream().map(part -> part.withError(null)).toList())
        .withState(ReplayJob.State.RUNNING, epochNanos);
  }

  /** Returns the running replay of {@code job} after its report of {@code part}. */
  ReplayJob advanceReplay(Job.RunReplay job, ReplayPart part, long epochNanos) {
    ReplayJob replay = setPart(job, part);
    if (replay.isCancelling() && !replay.isInstalling()) {
      setReplay(replay.id(), replay.withState(ReplayJob.State.CANCELLED, epochNanos));
    } else if (part.error() != null) {
      setReplay(replay.id(), replay.withState(ReplayJob.State.FAILED, epochNanos));
    } else if (replay.parts().stream().allMatch(other -> other.phase() == ReplayPart.Phase.DONE)) {
      setReplay(replay.id(), replay.withState(ReplayJob.State.DONE, epochNanos));
    }
    return Objects.requireNonNull(replaysById.get(replay.id()));
  }

  void setReplay(String replayId, @Nullable ReplayJob replay) {
    recorder.recordUpdate(() -> new TableUpdate.SetReplay(replayId, replay));
    replaysById.compute(replayId, (_, _) -> replay);
  }

  ReplayJob setPart(Job.RunReplay job, ReplayPart part) {
    recorder.recordUpdate(() -> new TableUpdate.SetReplayPart(job, part));
    ReplayJob before = Objects.requireNonNull(replaysById.get(job.replayId()));
    List<ReplayPart> parts = new ArrayList<>(before.parts());
    parts.set(job.partIndex(), part);
    ReplayJob replay = before.withParts(before.request().revision(), List.copyOf(parts));
    replaysById.put(job.replayId(), replay);
    return replay;
  }
}

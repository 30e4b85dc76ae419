package dev.penstock.connectors.kafka;

import dev.penstock.core.data.RestoreGap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * When ingestors last started and finished reading one partition with a consumer group. Each commit
 * repeats it in its metadata, after the position's name. The group outlives a restore, so a cluster
 * follows only the events that its own data reflects.
 *
 * @param events oldest first
 * @param gaps those of this cluster
 */
record GroupHistory(List<Event> events, List<RestoreGap> gaps) {
  /** Ends the metadata of a group offset that its ingestor will not read beyond. */
  private static final String FINAL_SUFFIX = " final";

  /** Keeps the metadata far below Kafka's default limit of 4,096 bytes. */
  private static final int MAX_EVENT_COUNT = 12;

  private static final Pattern EVENT =
      Pattern.compile(" (\\d+):(\\d+)(?::(-?\\d+):(\\d+):(-?\\d+))?(h)?");

  /**
   * A start, or with a {@code finalOffset} a finish.
   *
   * @param restoreNanos identifies the latest restore of the ingestor's cluster, or is 0
   * @param timeMillis by its wall clock, once the ingestor's offset was durable
   * @param nodeIdHash that of the ingestor that has finished
   * @param isHandover whether it is a start that continues the preceding finish of another cluster
   */
  record Event(
      long restoreNanos,
      long timeMillis,
      int nodeIdHash,
      @Nullable OffsetAndMetadata finalOffset,
      boolean isHandover) {
    private static Event parseMatch(MatchResult match) {
      long restoreNanos = Long.parseLong(match.group(1));
      long timeMillis = Long.parseLong(match.group(2));
      if (match.group(3) == null) {
        return new Event(restoreNanos, timeMillis, 0, null, match.group(6) != null);
      }
      Optional<Integer> leaderEpoch =
          Optional.of(Integer.parseInt(match.group(5))).filter(epoch -> epoch >= 0);
      return new Event(
          restoreNanos,
          timeMillis,
          Integer.parseInt(match.group(3)),
          new OffsetAndMetadata(Long.parseLong(match.group(4)), leaderEpoch, ""),
          false);
    }

    private String formatText() {
      String text = " " + restoreNanos + ":" + timeMillis;
      return finalOffset == null
          ? text + (isHandover ? "h" : "")
          : text
              + ":"
              + nodeIdHash
              + ":"
              + finalOffset.offset()
              + ":"
              + finalOffset.leaderEpoch().orElse(-1);
    }
  }

  /**
   * Reads the history of the log {@code name}. A commit from before release 0.5.0 has none. It
   * counts as an event of this moment, unless {@code ignoresUndated}.
   */
  static GroupHistory readHistory(
      String name,
      @Nullable OffsetAndMetadata group,
      List<RestoreGap> gaps,
      boolean ignoresUndated) {
    GroupHistory empty = new GroupHistory(List.of(), gaps);
    if (group == null || !KafkaPositions.isSameLog(name, getPositionName(group))) {
      return empty;
    }
    List<Event> events = EVENT.matcher(group.metadata()).results().map(Event::parseMatch).toList();
    if (!events.isEmpty() || ignoresUndated) {
      return new GroupHistory(events, gaps);
    }
    return empty.addEvent(0, isFinal(group) ? group : null, false);
  }

  static String getPositionName(OffsetAndMetadata group) {
    return group.metadata().replaceFirst(" .*", "");
  }

  static boolean isFinal(OffsetAndMetadata group) {
    return group.metadata().endsWith(FINAL_SUFFIX);
  }

  /**
   * Returns the latest event of this cluster, of an ancestor before the cut of its backup, or of
   * the cluster to which that event has handed the group over.
   */
  @Nullable Event findLatestEvent() {
    int index = events.stream().map(this::isInAncestry).toList().lastIndexOf(true);
    if (index < 0) {
      return null;
    }
    Event foreign =
        index + 1 < events.size() && events.get(index + 1).isHandover ? findForeignEvent() : null;
    return foreign != null && foreign.finalOffset != null ? foreign : events.get(index);
  }

  /**
   * Returns the last event unless it can be a write of an ancestor between a cut and its restore.
   * If no event is in the ancestry, another cluster is handing the group over.
   */
  @Nullable Event findForeignEvent() {
    Event last = events.isEmpty() ? null : events.getLast();
    long timeNanos = last == null ? 0 : TimeUnit.MILLISECONDS.toNanos(last.timeMillis);
    return gaps.stream()
            .anyMatch(gap -> timeNanos >= gap.cutNanos() && timeNanos < gap.restoreNanos())
        ? null
        : last;
  }

  /** Returns whether an ingestor has started and not finished. */
  boolean isStarted() {
    Event latest = findLatestEvent();
    return latest != null && latest.finalOffset == null;
  }

  boolean isFromBeforeRestore(Event event) {
    return event.restoreNanos != getRestoreNanos() && isInAncestry(event);
  }

  /** {@code hasOwnOffset} is false if the ingestor starts where the group's last event says. */
  GroupHistory addStart(boolean hasOwnOffset) {
    if (isStarted()) {
      return this;
    }
    Event latest = findLatestEvent();
    Event followed = latest == null ? findForeignEvent() : latest;
    boolean isHandover =
        !hasOwnOffset
            && followed != null
            && followed.finalOffset != null
            && followed.equals(events.getLast())
            && followed.restoreNanos != getRestoreNanos();
    return addEvent(0, null, isHandover);
  }

  /** Returns the metadata that follows the position's name while an ingestor reads. */
  String formatSuffix() {
    return events.stream().map(Event::formatText).collect(Collectors.joining());
  }

  /** Returns the same for the last commit of {@code nodeId}, at {@code offset}. */
  String formatFinalSuffix(String nodeId, OffsetAndMetadata offset) {
    return addEvent(nodeId.hashCode(), offset, false).formatSuffix() + FINAL_SUFFIX;
  }

  private GroupHistory addEvent(
      int nodeIdHash, @Nullable OffsetAndMetadata finalOffset, boolean isHandover) {
    Event added =
        new Event(
            getRestoreNanos(), System.currentTimeMillis(), nodeIdHash, finalOffset, isHandover);
    return new GroupHistory(
        Stream.concat(
                events.stream().skip(Math.max(0, events.size() + 1 - MAX_EVENT_COUNT)),
                Stream.of(added))
            .toList(),
        gaps);
  }

  private boolean isInAncestry(Event event) {
    long restoreNanos = 0;
    for (RestoreGap gap : gaps) {
      if (event.restoreNanos == restoreNanos) {
        return event.timeMillis < TimeUnit.NANOSECONDS.toMillis(gap.cutNanos());
      }
      restoreNanos = gap.restoreNanos();
    }
    return event.restoreNanos == restoreNanos;
  }

  private long getRestoreNanos() {
    return gaps.isEmpty() ? 0 : gaps.getLast().restoreNanos();
  }
}

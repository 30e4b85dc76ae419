package dev.penstock.log;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * What a log's primary tells the control plane, whenever it changes.
 *
 * @param serving whether the primary has committed an entry of {@code generation}
 * @param caughtUp the incarnation of each replica or learner that is trusted and has caught up
 * @param waitingFor the servers that an unfinished seal or commit is waiting for: unreachable ones,
 *     and those whose disk was emptied
 * @param resigned whether the primary has given up {@code generation}, so that the log needs
 *     another
 * @param fullLearners the learners whose copy waits for disk space
 * @param lacksMemory whether the primary cannot load the state that the log holds
 * @param backfills the unfinished backfills of the primary and of the servers in {@code caughtUp}
 * @param followersWithoutMemory the followers that could not load that state as the primary, and
 *     have not gained memory since
 */
public record LogStatus(
    long logId,
    long generation,
    boolean serving,
    Map<String, Long> caughtUp,
    List<String> waitingFor,
    boolean resigned,
    List<String> fullLearners,
    boolean lacksMemory,
    List<Backfill> backfills,
    List<String> followersWithoutMemory) {
  /** {@code source} may hold records within a stated retention which {@code server} lacks. */
  public record Backfill(String server, String source) {}

  public LogStatus(
      long logId,
      long generation,
      boolean serving,
      Map<String, Long> caughtUp,
      List<String> waitingFor,
      boolean resigned,
      List<String> fullLearners) {
    this(
        logId,
        generation,
        serving,
        caughtUp,
        waitingFor,
        resigned,
        fullLearners,
        false,
        List.of(),
        List.of());
  }

  /** Returns a copy in which {@code mapper} has replaced each server's name. */
  public LogStatus mapServers(UnaryOperator<String> mapper) {
    Map<String, Long> incarnations = new TreeMap<>();
    caughtUp.forEach((server, incarnation) -> incarnations.put(mapper.apply(server), incarnation));
    return new LogStatus(
        logId,
        generation,
        serving,
        incarnations,
        waitingFor.stream().map(mapper).toList(),
        resigned,
        fullLearners.stream().map(mapper).toList(),
        lacksMemory,
        backfills.stream()
            .map(backfill ->
                new Backfill(mapper.apply(backfill.server), mapper.apply(backfill.source)))
            .toList(),
        followersWithoutMemory.stream().map(mapper).toList());
  }

  public LogStatus withMemoryShortage() {
    return new LogStatus(
        logId,
        generation,
        serving,
        caughtUp,
        waitingFor,
        resigned,
        fullLearners,
        true,
        backfills,
        followersWithoutMemory);
  }
}

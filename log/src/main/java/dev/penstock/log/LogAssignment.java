package dev.penstock.log;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * The control plane's decision about one log. A change of {@code primary}, {@code replicas} or
 * {@code nextReplicas} increments {@code generation}, as does a restart of the primary.
 *
 * <p>A replica set changes in three steps: the new members copy ahead as {@code learners}; a joint
 * generation names the new set in {@code nextReplicas}; once that generation serves, the next one
 * has the new set as {@code replicas}.
 *
 * @param primary a member of {@code replicas}
 * @param replicas the set that the primary seals, and a majority of which each commit needs
 * @param nextReplicas if not empty, each commit also needs a majority of this set
 * @param learners servers that receive entries and do not count
 * @param founders the replicas that are not yet known to hold an entry, each with its incarnation
 *     when the log was created. A replica still in that incarnation cannot have forgotten anything,
 *     so it is trusted from the start. Any other replica without entries has an emptied disk
 * @param lostServers replicas that an operator has declared lost, for which a seal does not wait
 * @param servedGeneration the latest generation in which the log has served with one replica, or 0.
 *     An only replica without an entry of it has an outdated disk
 */
public record LogAssignment(
    long logId,
    long generation,
    String primary,
    List<String> replicas,
    List<String> nextReplicas,
    List<String> learners,
    Map<String, Long> founders,
    List<String> lostServers,
    long servedGeneration) {
  public LogAssignment(
      long logId,
      long generation,
      String primary,
      List<String> replicas,
      List<String> nextReplicas,
      List<String> learners,
      Map<String, Long> founders,
      List<String> lostServers) {
    this(logId, generation, primary, replicas, nextReplicas, learners, founders, lostServers, 0);
  }

  /** Returns a copy in which {@code mapper} has replaced each server's name. */
  public LogAssignment mapServers(UnaryOperator<String> mapper) {
    Map<String, Long> mappedFounders = new TreeMap<>();
    founders.forEach(
        (server, incarnation) -> mappedFounders.put(mapper.apply(server), incarnation));
    return new LogAssignment(
        logId,
        generation,
        mapper.apply(primary),
        replicas.stream().map(mapper).toList(),
        nextReplicas.stream().map(mapper).toList(),
        learners.stream().map(mapper).toList(),
        mappedFounders,
        lostServers.stream().map(mapper).toList(),
        servedGeneration);
  }
}

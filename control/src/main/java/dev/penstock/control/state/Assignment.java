package dev.penstock.control.state;

import dev.penstock.slice.SliceItem;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where one log or one task runs. A node that owns a log has one assignment for both.
 *
 * @param version increments with every update, so that an update based on a stale one is ignored
 * @param members the servers that hold the log; all empty for a task without a log
 * @param preferred the server to which the primary returns; null to stay wherever it is
 * @param anchorId the assignment of the node's first input, which it follows; 0 for none
 */
public record Assignment(
    long id,
    long version,
    long generation,
    String primary,
    Members members,
    @Nullable String preferred,
    long anchorId) {
  /** Marks a founder that no process is trusted as. */
  public static final long NO_INCARNATION = 0;

  /** A log's membership, as {@link LogAssignment} describes it. */
  public record Members(
      List<String> replicas,
      List<String> nextReplicas,
      List<String> learners,
      Map<String, Long> founders,
      long servedGeneration) {
    /** Returns every server that holds a copy. */
    public Set<String> getServers() {
      Set<String> servers = new LinkedHashSet<>(replicas);
      servers.addAll(nextReplicas);
      servers.addAll(learners);
      return servers;
    }
  }

  /** Creates generation 1. {@code replicas} is empty for a task without a log. */
  public static Assignment create(
      long id, String primary, List<String> replicas, @Nullable String preferred, long anchorId) {
    Members members = new Members(replicas, List.of(), List.of(), Map.of(), 0);
    return new Assignment(id, 1, 1, primary, members, preferred, anchorId);
  }

  public boolean isLog() {
    return !members.replicas().isEmpty();
  }

  public SliceItem.Location getLocation() {
    return new SliceItem.Location(id, generation, primary);
  }

  /** Returns the next generation, with {@code newPrimary}. */
  public Assignment withPrimary(String newPrimary) {
    return new Assignment(id, version, generation + 1, newPrimary, members, preferred, anchorId);
  }

  /** Returns the next generation, with other replica sets. A server that leaves is no founder. */
  public Assignment withReplicas(
      List<String> replicas, List<String> nextReplicas, String newPrimary) {
    Map<String, Long> founders = new TreeMap<>(members.founders());
    founders.keySet().retainAll(replicas);
    return withMembers(
            new Members(replicas, nextReplicas, List.of(), founders, members.servedGeneration()))
        .withPrimary(newPrimary);
  }

  public Assignment withLearners(List<String> learners) {
    return withMembers(
        new Members(
            members.replicas(),
            members.nextReplicas(),
            learners,
            members.founders(),
            members.servedGeneration()));
  }

  public Assignment withFounders(Map<String, Long> founders) {
    return withMembers(
        new Members(
            members.replicas(),
            members.nextReplicas(),
            members.learners(),
            founders,
            members.servedGeneration()));
  }

  /** Records that the only replica holds an entry of the current generation. */
  public Assignment withServedGeneration() {
    return withMembers(
        new Members(
            members.replicas(),
            members.nextReplicas(),
            members.learners(),
            members.founders(),
            generation));
  }

  public Assignment withPreferred(@Nullable String server) {
    return new Assignment(id, version, generation, primary, members, server, anchorId);
  }

  public Assignment withGeneration(long newGeneration) {
    return new Assignment(id, version, newGeneration, primary, members, preferred, anchorId);
  }

  Assignment withAnchorId(long newAnchorId) {
    return new Assignment(id, version, generation, primary, members, preferred, newAnchorId);
  }

  Assignment withMembers(Members newMembers) {
    return new Assignment(id, version, generation, primary, newMembers, preferred, anchorId);
  }

  Assignment withNextVersion() {
    return new Assignment(id, version + 1, generation, primary, members, preferred, anchorId);
  }
}

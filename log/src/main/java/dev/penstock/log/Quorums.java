package dev.penstock.log;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The quorum rules of an assignment. */
final class Quorums {
  private Quorums() {}

  /** Returns the old and the new replicas. */
  static List<String> listVoters(LogAssignment assignment) {
    return Stream.concat(assignment.replicas().stream(), assignment.nextReplicas().stream())
        .distinct()
        .toList();
  }

  /**
   * Returns whether the sealed replicas together hold every committed entry: a majority of trusted
   * ones, or so many that one of them may have a bad disk, or all that are not declared lost.
   */
  static boolean isSealComplete(
      LogAssignment assignment, Predicate<String> isSealed, Predicate<String> isTrusted) {
    List<String> replicas = assignment.replicas();
    int majority = replicas.size() / 2 + 1;
    List<String> sealed = replicas.stream().filter(isSealed).toList();
    return sealed.stream().filter(isTrusted).count() >= majority
        || sealed.size() >= Math.max(majority, replicas.size() - majority + 2)
        || replicas.stream().allMatch(isSealed.or(assignment.lostServers()::contains));
  }

  /**
   * Returns whether the replicas with an emptied disk could have committed entries by themselves,
   * so that no other replica is certain to hold them.
   */
  static boolean isQuorumEmptied(LogAssignment assignment, Predicate<String> isEmptied) {
    return findMajorityOffset(
            assignment.replicas(), assignment.lostServers(), name -> isEmptied.test(name) ? 1 : 0)
        == 1;
  }

  /**
   * Returns the highest offset that a commit quorum has reached. The next replicas must also hold
   * the earlier entries, so one that {@code hasGaps} does not count for them.
   */
  static long findQuorumOffset(
      LogAssignment assignment, ToLongFunction<String> offsets, Predicate<String> hasGaps) {
    long offset = findMajorityOffset(assignment.replicas(), assignment.lostServers(), offsets);
    return assignment.nextReplicas().isEmpty()
        ? offset
        : Math.min(
            offset,
            findMajorityOffset(
                assignment.nextReplicas(),
                assignment.lostServers(),
                server -> hasGaps.test(server) ? 0 : offsets.applyAsLong(server)));
  }

  static boolean hasCommitQuorum(LogAssignment assignment, Predicate<String> isIncluded) {
    return findQuorumOffset(assignment, server -> isIncluded.test(server) ? 1 : 0, _ -> false) == 1;
  }

  /** If too few members remain for a majority, all the remaining ones stand in for it. */
  private static long findMajorityOffset(
      List<String> members, List<String> lostServers, ToLongFunction<String> offsets) {
    long[] reached = new long[members.size()];
    int remainingCount = 0;
    long remainingOffset = Long.MAX_VALUE;
    for (int index = 0; index < reached.length; index++) {
      reached[index] = offsets.applyAsLong(members.get(index));
      if (!lostServers.contains(members.get(index))) {
        remainingCount++;
        remainingOffset = Math.min(remainingOffset, reached[index]);
      }
    }
    int majority = reached.length / 2 + 1;
    if (remainingCount > 0 && remainingCount < majority) {
      return remainingOffset;
    }
    Arrays.sort(reached);
    return reached[reached.length - majority];
  }
}

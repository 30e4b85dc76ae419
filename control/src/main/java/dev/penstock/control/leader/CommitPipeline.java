package dev.penstock.control.leader;

import dev.penstock.control.state.ControlState;
import dev.penstock.graph.GraphDelta;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/**
 * The commits that are proposed and not yet applied. The next one is planned on their result, so
 * the rate of changes is not limited to one per consensus round.
 *
 * <p>A commit applies only at the revision that it names. If one has no effect, neither have those
 * after it, provided that no other commit takes its number first. So after a failure nothing is
 * proposed until all have finished, and then only one at a time until one has been applied.
 */
final class CommitPipeline {
  private static final int MAX_PROPOSAL_COUNT = 32;

  /** Other commits wait while a change is planned again, so one with more flows is rebased. */
  private static final int MAX_REPLANNED_FLOW_COUNT = 2048;

  private static final int MAX_REMEMBERED_COMMIT_COUNT = 4096;

  private record Commit(GraphDelta delta, List<String> lockedNodeIds) {}

  private final TreeMap<Long, Commit> commitsByBaseRevision = new TreeMap<>();
  private final ControlState state;
  private final List<ChangePlanner.Planned> proposals = new ArrayList<>();
  private boolean hasFailure;
  private int failureCount;

  CommitPipeline(ControlState state) {
    this.state = state;
  }

  boolean isEmpty() {
    return proposals.isEmpty();
  }

  /** Returns a number that changes whenever an earlier {@link #getBase} may have become wrong. */
  int getFailureCount() {
    return failureCount;
  }

  boolean hasCapacity() {
    return isEmpty() || (!hasFailure && proposals.size() < MAX_PROPOSAL_COUNT);
  }

  /** Returns the graph after every proposal. */
  ChangePlanner.Base getBase() {
    return isEmpty()
        ? ChangePlanner.Base.of(state)
        : new ChangePlanner.Base(
            proposals.getLast().baseRevision() + 1, proposals.getLast().graph());
  }

  /**
   * Returns whether {@code plan}, which was made on an earlier {@link #getBase}, may be proposed.
   */
  boolean canFollow(ChangePlanner.Planned plan) {
    return hasCapacity() && plan.baseRevision() == getBase().revision();
  }

  /**
   * Returns {@link #getBase}, with {@code plan} if that is wide and no later commit overlaps it.
   */
  ChangePlanner.Base getBaseFor(ChangePlanner.Planned plan) {
    ChangePlanner.Base base = getBase();
    if (plan.edit().flows().size() <= MAX_REPLANNED_FLOW_COUNT
        || plan.baseRevision() > base.revision()) {
      return base;
    }
    Collection<Commit> commits =
        commitsByBaseRevision.subMap(plan.baseRevision(), base.revision()).values();
    Set<String> lockedIds = new HashSet<>(plan.edit().lockedNodeIds());
    return commits.size() == base.revision() - plan.baseRevision()
            && commits.stream()
                .allMatch(commit -> Collections.disjoint(lockedIds, commit.lockedNodeIds))
        ? new ChangePlanner.Base(
            base.revision(),
            base.graph(),
            new ChangePlanner.Rebase(plan, commits.stream().map(Commit::delta).toList()))
        : base;
  }

  /** Forgets the commits for {@link #getBaseFor}, once no change is in progress. */
  void clearCommits() {
    commitsByBaseRevision.clear();
  }

  /** Adds the ids of the nodes that the proposals lock to {@code nodeIds}. */
  void collectLocks(Set<String> nodeIds) {
    proposals.forEach(plan -> nodeIds.addAll(plan.edit().lockedNodeIds()));
  }

  void addProposal(ChangePlanner.Planned plan) {
    proposals.add(plan);
    commitsByBaseRevision.put(
        plan.baseRevision(), new Commit(plan.delta(), plan.edit().lockedNodeIds()));
    commitsByBaseRevision.remove(plan.baseRevision() - MAX_REMEMBERED_COMMIT_COUNT);
  }

  /** Removes a proposal that was applied, had no effect, or has an unknown outcome. */
  void removeProposal(ChangePlanner.Planned plan, boolean committed) {
    proposals.removeIf(proposal -> proposal.baseRevision() == plan.baseRevision());
    if (!committed) {
      clearCommits();
    }
    failureCount += committed ? 0 : 1;
    hasFailure = !committed || (hasFailure && !isEmpty());
  }
}

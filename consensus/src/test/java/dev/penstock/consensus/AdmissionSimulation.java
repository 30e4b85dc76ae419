package dev.penstock.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Members that run the real {@link Admission} over a minimal Raft, one step at a time. It checks
 * that a term has one leader and that every leader has every committed entry.
 */
final class AdmissionSimulation {
  /** {@code log} holds the term of each entry. */
  record Disk(long term, List<Long> log) {
    static final Disk EMPTY = new Disk(0, List.of());
  }

  final class Member implements Admission.LocalState {
    final String name;
    Disk disk = Disk.EMPTY;

    /** Null while the member is stopped. */
    Admission admission;

    /** The term in which this process leads, or 0. */
    private long leaderTerm;

    Member(String name) {
      this.name = name;
    }

    @Override
    public long getTerm() {
      return disk.term;
    }

    @Override
    public LogPosition getLog() {
      return disk.log.isEmpty()
          ? LogPosition.EMPTY
          : new LogPosition(disk.log.getLast(), disk.log.size());
    }

    void start() {
      if (admission == null) {
        admission = new Admission(name, ++lastIncarnation, this, this::sendSurvey, names, true);
      }
    }

    void kill() {
      admission = null;
      leaderTerm = 0;
    }

    void stopCleanly() {
      if (admission != null) {
        admission.announceDeparture();
      }
      kill();
    }

    boolean isCaughtUp() {
      return admission != null && admission.isCaughtUp();
    }

    void surveyMembers() {
      if (admission != null) {
        if (!admission.isCaughtUp()) {
          admission.surveyMembers();
        }
        admission.resolveFences();
      }
    }

    void runElection() {
      long term = disk.term + 1;
      if (admission == null || !admission.mayRequestVotes(term, true) || !winsPreVote(term)) {
        return;
      }
      disk = new Disk(term, disk.log);
      if (!admission.mayRequestVotes(term, false)) {
        return;
      }
      long voteCount =
          1 + listReachable().stream().filter(peer -> peer.castVote(this, term)).count();
      if (voteCount > names.size() / 2) {
        assertThat(leadersByTerm.put(term, name)).as("other leader of term %d", term).isNull();
        leaderTerm = term;
        if (term > committedTerm) {
          assertHasCommittedEntries();
        }
      }
    }

    /** Appends and replicates one entry if this member leads. Returns true if it commits. */
    boolean commitEntry() {
      if (leaderTerm == 0 || leaderTerm != disk.term) {
        return false;
      }
      List<Long> log = new ArrayList<>(disk.log);
      log.add(leaderTerm);
      disk = new Disk(disk.term, List.copyOf(log));
      long copyCount = 1 + listReachable().stream().filter(peer -> peer.copyLog(this)).count();
      if (copyCount <= names.size() / 2) {
        return false;
      }
      assertHasCommittedEntries();
      committed = disk.log;
      committedTerm = leaderTerm;
      return true;
    }

    private void assertHasCommittedEntries() {
      assertThat(disk.log.subList(0, Math.min(committed.size(), disk.log.size())))
          .as("log of leader %s", name)
          .isEqualTo(committed);
    }

    private boolean winsPreVote(long term) {
      return listReachable().stream()
              .filter(peer -> peer.admission.mayVoteFor(name, term, true, getLog()))
              .filter(peer -> getLog().compareTo(peer.getLog()) >= 0)
              .count()
          >= names.size() / 2;
    }

    private boolean castVote(Member candidate, long term) {
      if (!admission.mayVoteFor(candidate.name, term, false, candidate.getLog())
          || term <= disk.term) {
        return false;
      }
      boolean isGranted = candidate.getLog().compareTo(getLog()) >= 0;
      disk = new Disk(term, disk.log);
      return isGranted;
    }

    private boolean copyLog(Member leader) {
      long term = leader.leaderTerm;
      if (!admission.mayFollow(leader.name, term) || term < disk.term) {
        return false;
      }
      disk = new Disk(term, leader.disk.log);
      return true;
    }

    private List<Member> listReachable() {
      return members.stream().filter(this::canReach).toList();
    }

    private boolean canReach(Member peer) {
      return !peer.equals(this) && peer.admission != null && !cutLinks.contains(Set.of(this, peer));
    }

    private CompletableFuture<byte[]> sendSurvey(String peerName, byte[] payload) {
      Member peer = members.get(names.indexOf(peerName));
      try {
        return canReach(peer)
            ? CompletableFuture.completedFuture(peer.admission.answerSurvey(name, payload))
            : CompletableFuture.failedFuture(new IOException("Unreachable"));
      } catch (IOException e) {
        return CompletableFuture.failedFuture(e);
      }
    }
  }

  final List<Member> members;
  final Set<Set<Member>> cutLinks = new HashSet<>();
  private final List<String> names;
  private final Map<Long, String> leadersByTerm = new HashMap<>();
  private List<Long> committed = List.of();
  private long committedTerm;
  private long lastIncarnation;

  /** Starts a cluster that has committed an entry. */
  AdmissionSimulation(int memberCount) {
    names = IntStream.range(0, memberCount).mapToObj(index -> "m" + index).toList();
    members = names.stream().map(Member::new).toList();
    members.forEach(Member::start);
    assertThat(tryToCommit()).isTrue();
  }

  void isolateMember(Member member) {
    members.stream()
        .filter(peer -> !peer.equals(member))
        .forEach(peer -> cutLinks.add(Set.of(member, peer)));
  }

  /** Lets the running members survey and elect until an entry commits, or nothing helps. */
  boolean tryToCommit() {
    long maxTerm = members.stream().mapToLong(Member::getTerm).max().orElseThrow();
    for (long round = 0; round < maxTerm + 3; round++) {
      members.forEach(Member::surveyMembers);
      for (Member member : members) {
        member.runElection();
        if (member.commitEntry()) {
          return true;
        }
      }
    }
    return false;
  }
}

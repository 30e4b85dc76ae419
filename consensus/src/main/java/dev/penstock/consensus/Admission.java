package dev.penstock.consensus;

import dev.penstock.consensus.RaftMessage.Procedure;
import dev.penstock.protocol.RecordCodec;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a restarted member, whose disk may be empty or old, from contradicting what it has
 * forgotten. Thread-safe.
 *
 * <p>The member takes no part in Raft until it has surveyed enough others to survive one bad disk
 * (3 of 3 or 4 of 5, itself included). It then behaves as if it had voted in the highest term and
 * held the most advanced log that it saw: the <em>floor</em>.
 *
 * <p>A member that missed the survey may still hold a vote or an acknowledgement from before the
 * restart. So the surveyed members <em>fence</em> it: they ignore it until it has told them its
 * term, and after that up to and including that term.
 */
final class Admission {
  record Survey(List<String> members, List<String> membersToFence) {}

  /** A member's state. {@code fences} maps a member to the last term in which it is ignored. */
  record Standing(long term, LogPosition log, Map<String, Long> fences) {}

  private static final long UNKNOWN_TERM = Long.MAX_VALUE;
  private static final long POLL_INTERVAL_MILLIS = 50;
  private static final long IDLE_TIMEOUT_MILLIS = 1_000;
  private static final long FLOOR_TIMEOUT_NANOS = 3_000_000_000L;
  private static final RecordCodec<Survey> SURVEY_CODEC = RecordCodec.of(Survey.class);
  private static final RecordCodec<Standing> STANDING_CODEC = RecordCodec.of(Standing.class);
  private static final Logger LOG = LoggerFactory.getLogger(Admission.class);

  private final RaftServer.Division division;
  private final RpcChannel channel;
  private final List<String> members;
  private final List<String> others;
  private final boolean bootstrap;
  private final Map<String, Long> fences = new TreeMap<>();
  private long fenceVersion;
  private volatile @Nullable Standing floor;
  private String lastWarning = "";

  Admission(
      RaftServer.Division division, RpcChannel channel, List<String> members, boolean bootstrap) {
    this.division = division;
    this.channel = channel;
    this.members = members;
    this.others = members.stream().filter(m -> !m.equals(division.getId().toString())).toList();
    this.bootstrap = bootstrap;
  }

  /** Surveys until this member is admitted and has caught up, and resolves fences. */
  void runUntilInterrupted() throws InterruptedException {
    long surveyNanos = 0;
    while (true) {
      // The floor can be an uncommitted entry that no longer exists anywhere.
      if (floor == null
          || (!isCaughtUp() && System.nanoTime() - surveyNanos > FLOOR_TIMEOUT_NANOS)) {
        surveyMembers();
        surveyNanos = System.nanoTime();
      }
      resolveFences();
      Thread.sleep(POLL_INTERVAL_MILLIS);
      if (isCaughtUp()) {
        waitForUnresolvedFence();
      }
    }
  }

  /** Returns true if this member is admitted and its log has reached the floor. */
  boolean isCaughtUp() {
    Standing current = floor;
    LogPosition log = LogPosition.of(division);
    return current != null
        && log.compareTo(current.log) >= 0
        && (bootstrap || !log.equals(LogPosition.EMPTY));
  }

  boolean mayRequestVotes(long term, boolean preVote) {
    Standing current = floor;
    return current != null && isCaughtUp() && (preVote || term > current.term);
  }

  boolean mayVoteFor(String candidate, long term, boolean preVote, LogPosition candidateLog) {
    Standing current = floor;
    return current != null
        && candidateLog.compareTo(current.log) >= 0
        && (preVote || (term > current.term && !isFenced(candidate, term)));
  }

  boolean mayFollow(String leader, long term) {
    Standing current = floor;
    return current != null && term >= current.term && !isFenced(leader, term);
  }

  /** Returns true if this member follows {@code leader} and has never voted after {@code term}. */
  boolean isCurrentTerm(String leader, long term) {
    return mayFollow(leader, term) && division.getInfo().getCurrentTerm() <= term;
  }

  /** Returns the payload of a survey that fences nobody. */
  byte[] createProbe() {
    return SURVEY_CODEC.encode(new Survey(members, List.of()));
  }

  byte[] answerSurvey(byte[] payload) throws IOException {
    Survey survey = SURVEY_CODEC.decode(payload);
    if (!survey.members.equals(members)) {
      throw new IOException("Control servers differ: " + survey.members + " and " + members);
    }
    survey.membersToFence.forEach(member -> raiseFence(member, UNKNOWN_TERM));
    return STANDING_CODEC.encode(getStanding());
  }

  private void surveyMembers() {
    Map<String, String> failures = new TreeMap<>();
    Map<String, Standing> standings = collectStandings(others, List.of(), failures);
    int requiredCount = Math.min(others.size(), members.size() / 2 + 1);
    if (!failures.isEmpty() && standings.size() >= requiredCount) {
      List<String> missing = List.copyOf(failures.keySet());
      missing.forEach(member -> raiseFence(member, UNKNOWN_TERM));
      standings = collectStandings(standings.keySet(), missing, failures);
    }
    if (standings.size() < requiredCount) {
      warnOnce("Waiting for control servers " + failures.keySet(), failures.values().toString());
      return;
    }
    long term = 0;
    LogPosition log = LogPosition.EMPTY;
    for (Standing standing : standings.values()) {
      term = Math.max(term, standing.term);
      log = standing.log.compareTo(log) > 0 ? standing.log : log;
      standing.fences.forEach(this::raiseFence);
    }
    if (floor == null) {
      LOG.info("Admitted: term={}, floor={}, local={}", term, log, LogPosition.of(division));
    }
    floor = new Standing(term, log, Map.of());
    if (!bootstrap && log.equals(LogPosition.EMPTY) && !isCaughtUp()) {
      warnOnce("No control server has any state", "start one with --bootstrap for a new cluster");
    }
  }

  private Map<String, Standing> collectStandings(
      Collection<String> targets, List<String> membersToFence, Map<String, String> failures) {
    byte[] payload = SURVEY_CODEC.encode(new Survey(members, membersToFence));
    Map<String, CompletableFuture<byte[]>> calls = new TreeMap<>();
    targets.forEach(peer -> calls.put(peer, channel.callAsync(peer, Procedure.SURVEY, payload)));
    Map<String, Standing> standings = new TreeMap<>();
    calls.forEach((peer, call) -> {
      try {
        standings.put(peer, STANDING_CODEC.decode(RpcChannel.awaitResult(call)));
      } catch (IOException e) {
        failures.put(peer, String.valueOf(e.getMessage()));
      }
    });
    return standings;
  }

  private void resolveFences() {
    long version;
    List<String> unresolved;
    synchronized (this) {
      version = fenceVersion;
      unresolved = others.stream().filter(member -> isFenced(member, UNKNOWN_TERM)).toList();
    }
    if (!unresolved.isEmpty()) {
      Map<String, Standing> standings = collectStandings(unresolved, List.of(), new TreeMap<>());
      synchronized (this) {
        if (version == fenceVersion) {
          standings.forEach((member, standing) -> fences.put(member, standing.term));
        }
      }
    }
  }

  @SuppressWarnings("WaitNotInLoop") // The caller loops.
  private synchronized void waitForUnresolvedFence() throws InterruptedException {
    if (!fences.containsValue(UNKNOWN_TERM)) {
      wait(IDLE_TIMEOUT_MILLIS);
    }
  }

  private synchronized void raiseFence(String member, long term) {
    if (others.contains(member)) {
      fences.merge(member, term, Math::max);
      fenceVersion++;
      notifyAll();
    }
  }

  private synchronized boolean isFenced(String member, long term) {
    return term <= fences.getOrDefault(member, -1L);
  }

  private synchronized Standing getStanding() {
    long term = division.getInfo().getCurrentTerm();
    return new Standing(term, LogPosition.of(division), new TreeMap<>(fences));
  }

  private void warnOnce(String warning, String detail) {
    if (!warning.equals(lastWarning)) {
      lastWarning = warning;
      LOG.warn("{}: {}", warning, detail);
    }
  }
}

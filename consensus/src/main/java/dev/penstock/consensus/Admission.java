package dev.penstock.consensus;

import dev.penstock.consensus.Departures.Departure;
import dev.penstock.protocol.RecordCodec;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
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
 *
 * <p>A member that stopped cleanly needs only a majority, if its disk still has the final state
 * that it left with the others; see {@link Departures}.
 */
final class Admission {
  /** The term and the log on this member's disk. */
  interface LocalState {
    long getTerm();

    LogPosition getLog();
  }

  /** Calls {@link #answerSurvey} on another member. */
  interface Peers {
    CompletableFuture<byte[]> sendSurvey(String peer, byte[] payload);
  }

  /**
   * A request for a member's state.
   *
   * @param claimant the sender's incarnation if it seeks admission, and otherwise null
   * @param departure the sender's final state if it is stopping
   */
  record Survey(
      List<String> members,
      List<String> membersToFence,
      @Nullable Long claimant,
      @Nullable Departure departure) {}

  /** {@code departure} is the final state of the claimant's previous process, if it is known. */
  record SurveyAnswer(Standing standing, @Nullable Departure departure) {}

  /** A member's state. {@code fences} maps a member to the last term in which it is ignored. */
  record Standing(long term, LogPosition log, Map<String, Long> fences) {}

  static final String NO_STATE_ADVICE =
      "if this cluster has run before, check dataDirectory and restore its directory 'control'."
          + " Only a new cluster needs --bootstrap, which creates an empty graph";

  private static final long UNKNOWN_TERM = Long.MAX_VALUE;
  private static final long POLL_INTERVAL_MILLIS = 50;
  private static final long IDLE_TIMEOUT_MILLIS = 1_000;
  private static final long DEPARTURE_TIMEOUT_MILLIS = 1_000;
  private static final long FLOOR_TIMEOUT_NANOS = 3_000_000_000L;
  private static final RecordCodec<Survey> SURVEY_CODEC = RecordCodec.of(Survey.class);
  private static final RecordCodec<SurveyAnswer> ANSWER_CODEC = RecordCodec.of(SurveyAnswer.class);
  private static final Logger LOG = LoggerFactory.getLogger(Admission.class);

  private final long incarnation;
  private final LocalState local;
  private final Peers peers;
  private final List<String> members;
  private final List<String> others;
  private final boolean bootstrap;
  private final Map<String, Long> fences = new TreeMap<>();
  private final Departures departures = new Departures();
  private long fenceVersion;
  private volatile boolean isStopping;
  private volatile boolean hasResumedAfterDeparture;
  private volatile @Nullable Standing floor;
  private String lastWarning = "";

  Admission(
      String name,
      long incarnation,
      LocalState local,
      Peers peers,
      List<String> members,
      boolean bootstrap) {
    this.incarnation = incarnation;
    this.local = local;
    this.peers = peers;
    this.members = members;
    this.others = members.stream().filter(member -> !member.equals(name)).toList();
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
    LogPosition log = local.getLog();
    return current != null
        && log.compareTo(current.log) >= 0
        && (bootstrap || !log.equals(LogPosition.EMPTY));
  }

  boolean hasResumedAfterDeparture() {
    return hasResumedAfterDeparture;
  }

  boolean mayRequestVotes(long term, boolean preVote) {
    Standing current = floor;
    return current != null && !isStopping && isCaughtUp() && (preVote || term > current.term);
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
    return mayFollow(leader, term) && local.getTerm() <= term;
  }

  /** Returns the payload of a survey that fences nobody. */
  byte[] createProbe() {
    return SURVEY_CODEC.encode(new Survey(members, List.of(), null, null));
  }

  synchronized byte[] answerSurvey(String sender, byte[] payload) throws IOException {
    Survey survey = SURVEY_CODEC.decode(payload);
    if (!survey.members.equals(members)) {
      throw new IOException("Control servers differ: " + survey.members + " and " + members);
    }
    survey.membersToFence.forEach(member -> raiseFence(member, UNKNOWN_TERM));
    if (survey.departure != null) {
      departures.putDeparture(sender, survey.departure);
    }
    Departure claimed =
        survey.claimant == null ? null : departures.claimDeparture(sender, survey.claimant);
    return ANSWER_CODEC.encode(new SurveyAnswer(getStanding(), claimed));
  }

  /**
   * Returns true once {@link #announceDeparture} has started. The member then sends no Raft call.
   */
  boolean isStopping() {
    return isStopping;
  }

  /**
   * Leaves this member's final state with the running members, and waits for them for at most a few
   * seconds. The member must have stopped answering calls.
   */
  void announceDeparture() {
    isStopping = true;
    Standing admitted = floor;
    if (admitted == null || !isCaughtUp()) {
      return;
    }
    Standing current = getStanding();
    Standing last =
        new Standing(Math.max(admitted.term, current.term), current.log, current.fences);
    List<String> running = new CopyOnWriteArrayList<>();
    waitForAnswers(others, createProbe(), members.size() / 2, running);
    if (!running.isEmpty()) {
      Departure departure = new Departure(incarnation, running.getFirst(), last);
      byte[] payload = SURVEY_CODEC.encode(new Survey(members, List.of(), null, departure));
      others.stream()
          .filter(peer -> !running.contains(peer))
          .forEach(peer -> {
            var _ = peers.sendSurvey(peer, payload);
          });
      List<String> holders = List.copyOf(running);
      waitForAnswers(holders, payload, holders.size(), new CopyOnWriteArrayList<>());
    }
  }

  /** Adds to {@code respondents} until it has {@code count}, all calls end, or a timeout passes. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed call only leaves out its member.
  private void waitForAnswers(
      List<String> targets, byte[] payload, int count, List<String> respondents) {
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    CompletableFuture<?>[] calls =
        targets.stream()
            .map(peer ->
                peers
                    .sendSurvey(peer, payload)
                    .thenRun(() -> {
                      respondents.add(peer);
                      if (respondents.size() >= count) {
                        finished.complete(true);
                      }
                    }))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(calls).whenComplete((_, _) -> finished.complete(true));
    finished.completeOnTimeout(false, DEPARTURE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS).join();
  }

  void surveyMembers() {
    Map<String, String> failures = new TreeMap<>();
    Map<String, SurveyAnswer> answers = collectAnswers(others, List.of(), incarnation, failures);
    int requiredCount = Math.min(others.size(), members.size() / 2 + 1);
    if (floor == null && answers.size() < requiredCount && resumeAfterDeparture(answers)) {
      return;
    }
    if (!failures.isEmpty() && answers.size() >= requiredCount) {
      List<String> missing = List.copyOf(failures.keySet());
      missing.forEach(member -> raiseFence(member, UNKNOWN_TERM));
      answers = collectAnswers(answers.keySet(), missing, incarnation, failures);
    }
    if (answers.size() < requiredCount) {
      warnOnce("Waiting for control servers " + failures.keySet(), failures.values().toString());
      return;
    }
    long term = 0;
    LogPosition log = LogPosition.EMPTY;
    for (SurveyAnswer answer : answers.values()) {
      Standing standing = answer.standing;
      term = Math.max(term, standing.term);
      log = standing.log.compareTo(log) > 0 ? standing.log : log;
      standing.fences.forEach(this::raiseFence);
    }
    if (floor == null) {
      LOG.info("Admitted: term={}, floor={}, local={}", term, log, local.getLog());
    }
    floor = new Standing(term, log, Map.of());
    if (!bootstrap && log.equals(LogPosition.EMPTY) && !isCaughtUp()) {
      warnOnce("No control server has any state", NO_STATE_ADVICE);
    }
  }

  /** Admits this member if its log still has what it had when it stopped cleanly. */
  private boolean resumeAfterDeparture(Map<String, SurveyAnswer> answers) {
    Map<String, Departure> claimed = new TreeMap<>();
    answers.forEach((peer, answer) -> {
      if (answer.departure != null) {
        claimed.put(peer, answer.departure);
      }
    });
    Standing last = Departures.findProvenStanding(claimed, members.size());
    if (last == null || local.getLog().compareTo(last.log) < 0) {
      return false;
    }
    last.fences.forEach(this::raiseFence);
    hasResumedAfterDeparture = true;
    LOG.info("Admitted after a clean stop: term={}, log={}", last.term, last.log);
    floor = new Standing(last.term, last.log, Map.of());
    return true;
  }

  private Map<String, SurveyAnswer> collectAnswers(
      Collection<String> targets,
      List<String> membersToFence,
      @Nullable Long claimant,
      Map<String, String> failures) {
    byte[] payload = SURVEY_CODEC.encode(new Survey(members, membersToFence, claimant, null));
    Map<String, CompletableFuture<byte[]>> calls = new TreeMap<>();
    targets.forEach(peer -> calls.put(peer, peers.sendSurvey(peer, payload)));
    Map<String, SurveyAnswer> answers = new TreeMap<>();
    calls.forEach((peer, call) -> {
      try {
        answers.put(peer, ANSWER_CODEC.decode(RpcChannel.awaitResult(call)));
      } catch (IOException e) {
        failures.put(peer, String.valueOf(e.getMessage()));
      }
    });
    return answers;
  }

  void resolveFences() {
    long version;
    List<String> unresolved;
    synchronized (this) {
      version = fenceVersion;
      unresolved = others.stream().filter(member -> isFenced(member, UNKNOWN_TERM)).toList();
    }
    if (!unresolved.isEmpty()) {
      Map<String, SurveyAnswer> answers =
          collectAnswers(unresolved, List.of(), null, new TreeMap<>());
      synchronized (this) {
        if (version == fenceVersion) {
          answers.forEach((member, answer) -> fences.put(member, answer.standing.term));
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
    return new Standing(local.getTerm(), local.getLog(), new TreeMap<>(fences));
  }

  private void warnOnce(String warning, String detail) {
    if (!warning.equals(lastWarning)) {
      lastWarning = warning;
      LOG.warn("{}: {}", warning, detail);
    }
  }
}

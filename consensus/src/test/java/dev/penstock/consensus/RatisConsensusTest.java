package dev.penstock.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import dev.penstock.runtime.mesh.HostPort;
import dev.penstock.runtime.system.LoopbackPorts;
import dev.penstock.runtime.tls.CertificateAuthority;
import dev.penstock.runtime.tls.TlsIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class RatisConsensusTest {
  private static final Duration ELECTION_WINDOW = Duration.ofMillis(1200);

  @TempDir private Path root;
  private final Map<String, HostPort> addresses = new TreeMap<>();
  private final Map<String, TestMember> members = new TreeMap<>();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final List<String> committed = new ArrayList<>();
  private CertificateAuthority authority;
  private int dataServerCount;

  @AfterEach
  void stopMembers() throws IOException {
    for (String name : List.copyOf(members.keySet())) {
      stopMember(name);
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void commitsInOrderAcrossAFailoverAndATransfer() throws IOException {
    startCluster(3, true);
    commitCommands(30);
    commitCommand("x".repeat(5 << 20));
    TestMember first = waitForLeader();
    assertThat(first.confirmLeadership()).isTrue();
    assertThat(members.get(getFollowers().getFirst()).confirmLeadership()).isFalse();
    stopMember(first.name);
    commitCommands(5);
    startMember(first.name, false);
    waitForConvergence();
    TestMember second = waitForLeader();
    second.loop.execute(() -> second.consensus.transferLeadership(() -> {}));
    waitUntil(() -> second.leader != null && !second.name.equals(second.leader));
    commitCommands(5);
    waitForConvergence();
  }

  @Test
  void confirmsLeadershipForABurstOfCallers() throws IOException {
    startCluster(3, true);
    TestMember leader = waitForLeader();
    List<Boolean> outcomes = new CopyOnWriteArrayList<>();
    leader.loop.execute(() ->
        IntStream.range(0, 5_000).forEach(_ -> leader.consensus.confirmLeadership(outcomes::add)));
    waitUntil(() -> outcomes.size() == 5_000);
    assertThat(outcomes).containsOnly(true);
  }

  @Test
  void keepsALeaderWhoseLoopStallsInALargeCluster() throws IOException {
    dataServerCount = 1_000;
    startCluster(3, true);
    commitCommands(3);
    TestMember leader = waitForLeader();
    long term = leader.term;
    leader.loop.call(() -> {
      await()
          .during(ELECTION_WINDOW)
          .until(() -> members.values().stream().allMatch(member -> member.term == term));
      return null;
    });
    commitCommands(3);
    assertThat(waitForLeader().term).isEqualTo(term);
  }

  @Test
  void answersConsensusWhileEveryStateMachineIsBusy() throws IOException {
    startCluster(3, true);
    commitCommands(3);
    waitForConvergence();
    CompletableFuture<Void> release = new CompletableFuture<>();
    members.values().forEach(member -> member.stateLoop.execute(release::join));
    try {
      waitUntil(() -> members.values().stream().anyMatch(TestMember::confirmWithoutProxy));
    } finally {
      release.complete(null);
    }
    commitCommands(3);
  }

  @Test
  void appliesCommandsWhileASnapshotIsEncoded() throws IOException {
    startCluster(1, true);
    TestMember leader = waitForLeader();
    leader.encodingRelease = new CompletableFuture<>();
    try {
      commitCommands(250);
    } finally {
      leader.encodingRelease.complete(null);
    }

    waitUntil(() -> {
      commitCommands(1);
      return !findFiles(leader.name, "snapshot.*\\.md5").isEmpty();
    });
  }

  @Test
  void dropsAProposalOfAStateMachineThatHasMissedALeaderChange() throws IOException {
    // With two members, the second transfer returns the leadership to the first one.
    startCluster(2, true);
    TestMember first = waitForLeader();
    long term = first.term;
    CompletableFuture<Void> release = new CompletableFuture<>();
    AtomicBoolean unknown = new AtomicBoolean();
    first.stateLoop.execute(() -> {
      release.join();
      first.proxy.propose(new byte[] {'x'}, () -> unknown.set(true));
    });
    try {
      waitUntil(() -> {
        if (members.values().stream().anyMatch(member -> member.term > term)
            && first.confirmWithoutProxy()) {
          return true;
        }
        members.values().stream()
            .filter(TestMember::confirmWithoutProxy)
            .findFirst()
            .ifPresent(TestMember::transferLeadership);
        return false;
      });
    } finally {
      release.complete(null);
    }
    waitUntil(unknown::get);
    commitCommands(3);
    waitForConvergence();
  }

  @Test
  void reportsAnUnknownOutcomeWithoutAMajority() throws IOException {
    startCluster(3, true);
    TestMember leader = waitForLeader();
    for (String follower : getFollowers()) {
      stopMember(follower);
    }
    AtomicBoolean unknown = new AtomicBoolean();
    leader.propose("lost", () -> unknown.set(true));
    assertThat(leader.confirmLeadership()).isFalse();
    waitUntil(unknown::get);
    assertThat(leader.commands).isEmpty();
  }

  @Test
  void replacesAMemberWithAnEmptyOneOnAnotherPort() throws IOException {
    startCluster(3, true);
    commitCommands(3);
    String follower = getFollowers().getFirst();
    for (int round = 0; round < 2; round++) {
      waitForConvergence();
      stopMember(follower);
      Files.move(root.resolve(follower), root.resolve("discarded" + round));
      addresses.put(follower, new HostPort("127.0.0.1", LoopbackPorts.reservePort()));
      startMember(follower, false);
      waitForConvergence();
      commitCommands(200);
    }
    assertThat(members.get(follower).restoreCount.get()).as("installed snapshots").isPositive();
  }

  @Test
  void installsASnapshotOverOlderState() throws IOException {
    startCluster(3, true);
    commitCommands(70);
    waitForConvergence();
    String follower = getFollowers().getFirst();
    stopMember(follower);
    for (int i = 0; i < 2; i++) {
      commitCommand("y".repeat(9 << 20));
      commitCommands(60);
    }
    startMember(follower, false);
    waitForConvergence();
    assertThat(members.get(follower).restoreCount.get()).isGreaterThanOrEqualTo(2);
  }

  /** The files are those of a crash between the two renames that install a snapshot. */
  @Test
  void completesAnInterruptedInstallationOfASnapshot() throws IOException {
    startCluster(3, true);
    commitCommands(70);
    waitForConvergence();
    String follower = getFollowers().getFirst();
    String leader = waitForLeader().name;
    stopMember(follower);
    commitCommands(120);
    stopMembers();
    Path group = getGroupDirectory(follower);
    Files.move(group.resolve("sm"), group.resolve("sm.tmp1"));
    Files.createDirectories(group.resolve("tmp"));
    copyDirectory(getGroupDirectory(leader).resolve("sm"), group.resolve("tmp/snapshot-1"));

    startMember(follower, false);
    waitUntil(() -> members.get(follower).commands.size() > 100);
    addresses.keySet().stream().filter(name -> !name.equals(follower)).forEach(this::restartMember);
    commitCommands(1);
    waitForConvergence();
    assertThat(root).isDirectoryNotContaining("glob:**.unreadable-*");
  }

  @Test
  void keepsWritesThatARestoredMemberHasForgotten() throws IOException {
    startCluster(3, true);
    commitCommands(3);
    waitForConvergence();
    String lagging = getFollowers().get(0);
    String restored = getFollowers().get(1);
    String leader = waitForLeader().name;
    copyDirectory(root.resolve(restored), root.resolve("backup"));
    stopMember(lagging);
    commitCommands(3);
    stopMember(leader);
    stopMember(restored);
    Files.move(root.resolve(restored), root.resolve("discarded"));
    Files.move(root.resolve("backup"), root.resolve(restored));
    startMember(lagging, false);
    startMember(restored, false);
    await().during(ELECTION_WINDOW).until(() -> findLeader().isEmpty());
    startMember(leader, false);
    commitCommands(1);
    waitForConvergence();
  }

  @Test
  void commitsAfterCleanRestartsWhileAThirdMemberIsDown() throws IOException {
    startCluster(3, true);
    commitCommands(3);
    waitForConvergence();
    stopMember(getFollowers().getFirst());
    for (String name : List.of(waitForLeader().name, getFollowers().getFirst())) {
      commitCommands(3);
      members.get(name).consensus.announceShutdown();
      stopMember(name);
      startMember(name, false);
    }
    commitCommands(3);
    waitForConvergence();
  }

  @Test
  void waitsForAllMembersAfterACleanStopAndARestore() throws IOException {
    startCluster(3, true);
    commitCommands(3);
    waitForConvergence();
    String absent = getFollowers().get(0);
    String restored = getFollowers().get(1);
    copyDirectory(root.resolve(restored), root.resolve("backup"));
    stopMember(absent);
    commitCommands(3);
    members.get(restored).consensus.announceShutdown();
    stopMember(restored);
    waitUntil(() -> findLeader().isEmpty());
    Files.move(root.resolve(restored), root.resolve("discarded"));
    Files.move(root.resolve("backup"), root.resolve(restored));
    startMember(restored, false);
    await().during(ELECTION_WINDOW).until(() -> findLeader().isEmpty());
    startMember(absent, false);
    commitCommands(1);
    waitForConvergence();
  }

  @Test
  void recoversCorruptFilesFromPeersAfterAFullRestart() throws IOException {
    startCluster(3, true);
    commitCommands(70);
    waitForConvergence();
    stopMembers();
    try (Stream<Path> files = Files.walk(root.resolve("m0"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        byte[] content = Files.readAllBytes(file);
        if (content.length > 20) {
          content[20] ^= 1;
          Files.write(file, content);
        }
      }
    }
    for (String name : addresses.keySet()) {
      startMember(name, false);
    }
    commitCommands(1);
    waitForConvergence();
  }

  /** A write to a full disk leaves such a file, on all members at once if their disks are equal. */
  @ParameterizedTest
  @ValueSource(strings = {"raft-meta", "raft-meta\\.conf", "snapshot.*\\.md5"})
  void keepsTheStateWhenARedundantFileIsEmptyOnEveryMember(String namePattern) throws IOException {
    startCluster(3, true);
    commitCommands(70);
    waitForConvergence();
    for (String name : addresses.keySet()) {
      waitUntil(() -> !findFiles(name, namePattern).isEmpty());
    }
    stopMembers();
    for (String name : addresses.keySet()) {
      Files.write(findFiles(name, namePattern).getFirst(), new byte[0]);
      startMember(name, false);
    }

    commitCommands(1);
    waitForConvergence();
    assertThat(root).isDirectoryNotContaining("glob:**.unreadable-*");
  }

  @Test
  void fetchesTheStateWhenTheLogHasAGap() throws IOException {
    startCluster(3, true);
    commitCommands(70);
    waitForConvergence();
    // An election closes the segment that contains the snapshot's index.
    String damaged = waitForLeader().name;
    waitUntil(() -> !findFiles(damaged, "snapshot.*\\.md5").isEmpty());
    commitCommands(3);
    stopMember(damaged);
    commitCommands(3);
    startMember(damaged, false);
    waitForConvergence();
    stopMember(damaged);
    for (Path segment : findFiles(damaged, "log_\\d+-\\d+")) {
      Files.delete(segment);
    }

    startMember(damaged, false);
    commitCommands(1);
    waitForConvergence();
  }

  @Test
  void continuesFromARestoredLogWhoseSnapshotIsCorrupt() throws IOException {
    startCluster(3, true);
    commitCommands(60);
    for (String name : addresses.keySet()) {
      waitUntil(() -> !findFiles(name, "snapshot.*\\.md5").isEmpty());
    }
    commitCommands(5);
    waitForConvergence();
    String restored = getFollowers().getFirst();
    stopMember(restored);
    copyDirectory(root.resolve(restored), root.resolve("backup"));
    startMember(restored, false);
    commitCommands(5);
    waitForConvergence();
    stopMember(restored);
    Files.move(root.resolve(restored), root.resolve("discarded"));
    Files.move(root.resolve("backup"), root.resolve(restored));
    for (Path snapshot : findFiles(restored, "snapshot[._\\d]+")) {
      byte[] content = Files.readAllBytes(snapshot);
      content[20] ^= 1;
      Files.write(snapshot, content);
    }

    startMember(restored, false);
    waitForConvergence();
    commitCommands(1);
    waitForConvergence();
    assertThat(root).isDirectoryNotContaining("glob:**.unreadable-*");
  }

  @Test
  void replacesALeaderWhoseDiskStalls() throws IOException {
    startCluster(3, true);
    commitCommands(3);
    waitForConvergence();
    waitUntil(() -> members.values().stream().allMatch(member -> member.consensus.isCaughtUp()));
    TestMember stalled = waitForLeader();

    // Each sync of the log takes this monitor.
    synchronized (stalled.consensus.getFiles()) {
      stalled.propose("stalled", () -> {});
      waitUntil(() ->
          members.values().stream()
              .anyMatch(member -> !member.equals(stalled) && member.confirmLeadership()));
    }
  }

  @Test
  void haltsAndKeepsTheStateWhenTheTermCannotBeStored() throws IOException {
    startCluster(3, true);
    commitCommands(3);
    waitForConvergence();
    String follower = getFollowers().getFirst();
    Path termFile = getGroupDirectory(follower).resolve("current/raft-meta");
    Path obstacle = Files.createDirectories(Path.of(termFile + ".tmp", "child"));

    Files.write(termFile, new byte[0]);
    waitForHalt(follower);
    startMember(follower, false);
    waitForHalt(follower);

    Files.delete(obstacle);
    Files.delete(obstacle.getParent());
    startMember(follower, false);
    commitCommands(1);
    waitForConvergence();
    assertThat(root).isDirectoryNotContaining("glob:**.unreadable-*");
  }

  /** With 70 commands the replay starts from a snapshot. */
  @ParameterizedTest
  @CsvSource({"1, 3", "1, 70", "3, 3", "3, 70"})
  void appliesEachCommandOnceAfterEveryDiskWasFull(int memberCount, int commandCount)
      throws IOException {
    startCluster(memberCount, true);
    commitCommands(commandCount);
    waitForConvergence();
    List<Path> obstacles = new ArrayList<>();
    for (String name : members.keySet()) {
      obstacles.add(Files.createDirectories(root.resolve(name + ".space-probe/child")));
    }
    // An election after the first member has left rewrites the file, which a full disk would
    // prevent.
    waitUntil(() -> {
      for (String name : members.keySet()) {
        Files.write(getGroupDirectory(name).resolve("current/raft-meta"), new byte[0]);
      }
      return members.values().stream().noneMatch(member -> member.consensus.isCaughtUp());
    });
    waitUntil(() -> members.values().stream().allMatch(member -> member.leader == null));

    for (Path obstacle : obstacles) {
      Files.delete(obstacle);
    }
    commitCommands(60);
    waitForConvergence();

    stopMembers();
    addresses.keySet().forEach(this::restartMember);
    commitCommands(1);
    waitForConvergence();
  }

  @Test
  void restartsWithFourOfFiveAndAdmitsTheFifthLater() throws IOException {
    startCluster(5, true);
    commitCommands(3);
    String absent = waitForLeader().name;
    stopMembers();
    for (String name : addresses.keySet()) {
      if (!name.equals(absent)) {
        startMember(name, false);
      }
    }
    commitCommands(3);
    startMember(absent, false);
    waitForConvergence();
  }

  @Test
  void createsNoClusterWithoutBootstrap() throws IOException {
    startCluster(3, false);
    await().during(ELECTION_WINDOW).until(() -> findLeader().isEmpty());
    stopMember("m1");
    startMember("m1", true);
    commitCommands(1);
    waitForConvergence();
  }

  @Test
  void restartsASingleMemberFromItsSnapshot() throws IOException {
    startCluster(1, true);
    commitCommands(70);
    stopMember("m0");
    startMember("m0", false);
    commitCommands(1);
    waitForConvergence();
  }

  private void startCluster(int memberCount, boolean bootstrap) throws IOException {
    authority = CertificateAuthority.create();
    for (int i = 0; i < memberCount; i++) {
      addresses.put("m" + i, new HostPort("127.0.0.1", LoopbackPorts.reservePort()));
    }
    for (String name : addresses.keySet()) {
      startMember(name, bootstrap);
    }
  }

  private void startMember(String name, boolean bootstrap) throws IOException {
    TlsIdentity identity = authority.issueIdentity(name, "127.0.0.1");
    members.put(
        name,
        new TestMember(
            identity, addresses, dataServerCount, root.resolve(name), bootstrap, failures::add));
  }

  private void waitForHalt(String name) throws IOException {
    await().atMost(Duration.ofSeconds(30)).until(() -> !failures.isEmpty());
    stopMember(name);
    failures.clear();
  }

  private void restartMember(String name) {
    assertThatCode(() -> startMember(name, false)).doesNotThrowAnyException();
  }

  private List<Path> findFiles(String name, String namePattern) throws IOException {
    List<Path> files = new ArrayList<>(RaftFiles.listFiles(getGroupDirectory(name).resolve("sm")));
    files.addAll(RaftFiles.listFiles(getGroupDirectory(name).resolve("current")));
    return files.stream().filter(file -> file.toFile().getName().matches(namePattern)).toList();
  }

  private Path getGroupDirectory(String name) {
    return root.resolve(name).resolve(RaftMember.GROUP_ID.getUuid().toString());
  }

  private void stopMember(String name) throws IOException {
    members.remove(name).stop();
  }

  private Optional<TestMember> findLeader() {
    return members.values().stream().filter(m -> m.name.equals(m.leader)).findFirst();
  }

  private TestMember waitForLeader() {
    waitUntil(() -> findLeader().filter(TestMember::confirmLeadership).isPresent());
    return findLeader().orElseGet(this::waitForLeader);
  }

  private List<String> getFollowers() {
    String leader = waitForLeader().name;
    return members.keySet().stream().filter(name -> !name.equals(leader)).toList();
  }

  private void commitCommand(String command) {
    commitAll(List.of(command));
  }

  private void commitCommands(int count) {
    commitAll(IntStream.range(0, count).mapToObj(i -> "c" + (committed.size() + i)).toList());
  }

  /** Proposes the commands back to back, and after an unknown outcome those that are missing. */
  private void commitAll(List<String> commands) {
    int knownCount = committed.size();
    committed.addAll(commands);
    while (true) {
      TestMember leader = waitForLeader();
      int appliedCount = leader.commands.size();
      assertThat(appliedCount).isGreaterThanOrEqualTo(knownCount);
      if (appliedCount >= committed.size()) {
        return;
      }
      AtomicBoolean unknown = new AtomicBoolean();
      for (String command : committed.subList(appliedCount, committed.size())) {
        leader.propose(command, () -> unknown.set(true));
      }
      waitUntil(() -> unknown.get() || leader.commands.size() >= committed.size());
    }
  }

  private void waitForConvergence() {
    waitUntil(() -> members.values().stream().allMatch(m -> m.commands.equals(committed)));
  }

  private void waitUntil(Callable<Boolean> condition) {
    await()
        .pollInterval(Duration.ofMillis(5))
        .atMost(Duration.ofSeconds(30))
        .failFast(() -> assertThat(failures).isEmpty())
        .until(condition);
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}

package dev.penstock.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.consensus.AdmissionSimulation.Disk;
import dev.penstock.consensus.AdmissionSimulation.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class AdmissionSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("admission.seedCount", 1_000);
  private static final int STEP_COUNT = 300;

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void commitsAfterEveryCleanRestartWhileAMinorityIsDown(int memberCount) {
    AdmissionSimulation cluster = new AdmissionSimulation(memberCount);
    cluster.members.subList(0, memberCount / 2).forEach(Member::kill);
    for (int round = 0; round < 2; round++) {
      for (Member member : cluster.members.subList(memberCount / 2, memberCount)) {
        member.stopCleanly();
        member.start();
        assertThat(cluster.tryToCommit()).isTrue();
      }
    }
  }

  @Test
  void admitsNoOldOrEmptyDiskAfterACleanStop() {
    for (boolean isEmpty : List.of(false, true)) {
      AdmissionSimulation cluster = new AdmissionSimulation(3);
      Member member = cluster.members.get(1);
      Disk backup = isEmpty ? Disk.EMPTY : member.disk;
      cluster.members.get(2).kill();
      assertThat(cluster.tryToCommit()).isTrue();
      member.stopCleanly();
      member.disk = backup;
      member.start();
      assertThat(cluster.tryToCommit()).isFalse();
      cluster.members.get(2).start();
      assertThat(cluster.tryToCommit()).isTrue();
    }
  }

  /** Each of the two others in turn is the only one that the restored member can reach. */
  @Test
  void acceptsTheBackupOfACleanStopOnlyOnce() {
    for (int firstIndex : List.of(1, 2)) {
      AdmissionSimulation cluster = new AdmissionSimulation(3);
      Member member = cluster.members.getFirst();
      member.stopCleanly();
      Disk backup = member.disk;
      int commitCount = 0;
      for (int isolatedIndex : List.of(firstIndex, 3 - firstIndex, firstIndex)) {
        cluster.cutLinks.clear();
        cluster.isolateMember(cluster.members.get(isolatedIndex));
        member.disk = backup;
        member.start();
        commitCount += cluster.tryToCommit() ? 1 : 0;
        member.kill();
      }
      assertThat(commitCount).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void losesNoCommittedEntryUnderRandomFaults(int memberCount) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        runRandomFaults(memberCount, new SplittableRandom(seed));
      } catch (AssertionError e) {
        throw new AssertionError("seed=" + seed, e);
      }
    }
  }

  /** Only the first member's disk is ever restored or emptied, as the fault model demands. */
  private static void runRandomFaults(int memberCount, SplittableRandom random) {
    AdmissionSimulation cluster = new AdmissionSimulation(memberCount);
    Member faulty = cluster.members.getFirst();
    List<Disk> backups = new ArrayList<>(List.of(Disk.EMPTY));
    for (int step = 0; step < STEP_COUNT; step++) {
      Member member = cluster.members.get(random.nextInt(memberCount));
      Member peer = cluster.members.get(random.nextInt(memberCount));
      switch (random.nextInt(20)) {
        case 0 -> (random.nextBoolean() ? member : faulty).kill();
        case 1 -> member.stopCleanly();
        case 2 -> {
          faulty.stopCleanly();
          backups.add(faulty.disk);
        }
        case 3 -> {
          faulty.kill();
          faulty.disk =
              backups.get(random.nextInt(Math.max(0, backups.size() - 2), backups.size()));
          faulty.start();
        }
        case 4 -> {
          if (!member.equals(peer)) {
            cluster.cutLinks.add(Set.of(member, peer));
          }
        }
        case 5 -> {
          cluster.cutLinks.clear();
          cluster.isolateMember(member);
        }
        case 6 -> cluster.cutLinks.clear();
        case 7, 8 -> cluster.members.forEach(Member::start);
        case 9, 10, 11 -> cluster.members.forEach(Member::surveyMembers);
        case 12, 13, 14, 15 -> member.runElection();
        default -> cluster.members.forEach(Member::commitEntry);
      }
    }
    cluster.cutLinks.clear();
    cluster.members.forEach(Member::start);
    assertThat(cluster.tryToCommit())
        .as("commits with disks=%s", cluster.members.stream().map(member -> member.disk).toList())
        .isTrue();
  }
}

package dev.penstock.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Servers whose writes fail while their disks report free space, as under a quota. */
final class FailedWriteTest extends ClusterFixture {
  FailedWriteTest() {
    super(3, 3);
  }

  @Test
  void continuesWithoutADataServerAndALeaderAndTakesThemBack() throws IOException {
    CheckedPipeline pipeline = startPipeline();
    long revision = pipeline.editTag(createChange()).commit().path("revision").asLong();
    List<String> failing = List.of(cluster.getPrimary(pipeline.getId("in")), cluster.getLeader());
    List<ProcessHandle> processes = new ArrayList<>();
    for (String server : failing) {
      processes.add(cluster.findProcess(server).orElseThrow());
      cluster.setWritesFailing(server, true);
    }

    pipeline.editTag(createChange()).commit();
    Waits.waitUntil(
        "another primary and another leader",
        () ->
            !failing.contains(cluster.getPrimary(pipeline.getId("in")))
                && !failing.contains(cluster.getLeader()));
    pipeline.waitForDelivery();

    for (String server : failing) {
      cluster.setWritesFailing(server, false);
    }
    Waits.waitUntil(
        "the former leader follows its successor",
        () ->
            cluster
                .readLog(failing.getLast())
                .matches("(?s).*rejoining consensus.*Leader changed: leader=control.*"));
    assertThat(pipeline.editTag(createChange()).commit().path("revision").asLong())
        .isEqualTo(revision + 2);
    pipeline.waitForDelivery();
    assertThat(processes).allMatch(ProcessHandle::isAlive);
  }
}

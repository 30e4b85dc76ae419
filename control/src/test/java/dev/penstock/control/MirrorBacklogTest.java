package dev.penstock.control;

import static dev.penstock.control.ControlCluster.createIngestor;
import static dev.penstock.control.ControlCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.graph.Operation;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The id suffix of a backlog that moves between the brokers of one topic. */
final class MirrorBacklogTest {
  private static final String SHARED_URL = "kafka://a:1/t";
  private static final String UNUSED_URL = "kafka://c:1/t";

  private final ControlCluster cluster = new ControlCluster(1, 3);

  MirrorBacklogTest() {
    commitChange(
        createIngestor("p.in", ""),
        createEmitter("p.first", SHARED_URL, ",'idSuffix':''"),
        createEmitter("p.mirror", "kafka://b:1/t", ",'idSuffix':''"));
    cluster.shared.stalledNodeKeys.add(cluster.getNode("p.mirror").nodeKey());
  }

  @Test
  void requiresASuffixAtTheBrokersOfAnEmitterWithTheSameIds() {
    commitChange(Operation.delete("p.mirror"));

    assertThat(redirectBacklog(SHARED_URL, null)).contains("Set idSuffix");
    assertThat(redirectBacklog(SHARED_URL, "/mirror")).isEmpty();
    assertThat(listSuffixes()).containsExactly("/mirror");
  }

  @Test
  void keepsTheSuffixAtBrokersThatNoOtherEmitterHasUsed() {
    commitChange(Operation.delete("p.mirror"));

    assertThat(redirectBacklog(UNUSED_URL, "/mirror")).contains("Omit idSuffix");
    assertThat(redirectBacklog(UNUSED_URL, null)).isEmpty();
    assertThat(listSuffixes()).containsExactly("");
  }

  @Test
  void givesAMovedBacklogTheNewSuffixOfItsEmitter() {
    commitChange(
        createEmitter("p.mirror", SHARED_URL, ",'idSuffix':'/mirror'"),
        new Operation.RedirectBacklog());

    assertThat(listSuffixes()).containsExactly("/mirror", "/mirror");
  }

  private void commitChange(Operation... operations) {
    assertThat(cluster.submitChange(operations).refusal()).isNull();
  }

  /** Returns the refusal, or an empty string. */
  private String redirectBacklog(String url, @Nullable String suffix) {
    AdminCommand command =
        new AdminCommand.RedirectBacklog(
            "p.mirror", Long.MAX_VALUE, url, "{\"url\":\"" + url + "\"}", null, suffix);
    return cluster.awaitResult(
        cluster
            .getClient()
            .runCommand("tester", command)
            .handle((_, failure) -> failure == null ? "" : failure.toString()));
  }

  private List<String> listSuffixes() {
    return cluster.awaitResult(cluster.getClient().getNodeFlows("p.mirror")).segments().stream()
        .map(segment -> segment.node().getEmitterSuffix())
        .toList();
  }

  private static Operation createEmitter(String nodeId, String url, String extraJson) {
    return createNode(
        nodeId, "'kind':'emitter','inputs':['in'],'sink':{'url':'%s'}%s".formatted(url, extraJson));
  }
}

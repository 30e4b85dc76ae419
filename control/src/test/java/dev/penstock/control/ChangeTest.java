package dev.penstock.control;

import static dev.penstock.control.ControlCluster.createEmitter;
import static dev.penstock.control.ControlCluster.createFilter;
import static dev.penstock.control.ControlCluster.createIngestor;
import static dev.penstock.control.ControlCluster.createPipeline;
import static dev.penstock.control.ControlCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.AuditRecord;
import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ChangeView.State;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.ControlException;
import dev.penstock.control.api.Token;
import dev.penstock.control.protocol.Hashes;
import dev.penstock.graph.Operation;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ChangeTest {
  private static final Duration SETTLE = Duration.ofSeconds(1);

  private final ControlCluster cluster = new ControlCluster(1, 5);
  private final ControlClient client = cluster.getClient();

  @Test
  void commitsOncePerIdAndRejectsOtherContent() {
    ChangeRequest request = createRequest("a", createPipeline("p"));
    CompletableFuture<ChangeView> first = client.submitChange(request);
    assertThat(cluster.awaitResult(client.submitChange(request)).revision()).isEqualTo(1);
    assertThat(cluster.awaitResult(first).state()).isEqualTo(State.ACTIVE);
    assertThat(cluster.awaitResult(client.submitChange(request)).revision()).isEqualTo(1);
    assertThatThrownBy(
            () -> cluster.awaitResult(client.submitChange(createRequest("a", createPipeline("q")))))
        .hasMessageContaining("other operations");
  }

  @Test
  void returnsEveryRevisionAndTheHistory() {
    cluster.submitChange(createPipeline("p"));
    cluster.submitChange(createFilter("p.filter", "in", 7));
    cluster.submitChange(Operation.delete("p.out"));
    assertThat(cluster.awaitResult(client.getGraph(0L)).definitionJsonByNodeId()).isEmpty();
    assertThat(cluster.awaitResult(client.getGraph(1L)).definitionJsonByNodeId().get("p.filter"))
        .contains("v > 0");
    assertThat(cluster.awaitResult(client.getGraph(2L)).definitionJsonByNodeId().get("p.filter"))
        .contains("v > 7");
    assertThat(cluster.awaitResult(client.getGraph(null)).definitionJsonByNodeId())
        .containsOnlyKeys("p.in", "p.filter");
    assertThat(cluster.awaitResult(client.getHistory(Long.MAX_VALUE, 2)))
        .extracting(ChangeView::revision)
        .containsExactly(3L, 2L);
  }

  @Test
  void locatesTheDeadLettersOfRetiredNodesButNotOfUnknownOnes() {
    cluster.submitChange(createPipeline("p"));
    String removalId = cluster.submitChange(Operation.delete("p.out")).id();
    cluster.pollUntil(
        () -> cluster.getChangeState(removalId) == State.RETIRED, Duration.ofSeconds(30));
    assertThatThrownBy(() -> cluster.getNode("p.out")).hasMessageContaining("Unknown node");
    assertThat(cluster.awaitResult(client.locateDeadLetters("p.out")).primary()).isNotEmpty();
    assertThatThrownBy(() -> cluster.awaitResult(client.locateDeadLetters("p.absent")))
        .hasMessageContaining("Unknown node: id=p.absent");
  }

  @Test
  void checksPlanHashAndBaseRevision() {
    cluster.submitChange(createPipeline("p"));
    List<Operation> edit = List.of(createFilter("p.filter", "in", 1));
    ChangeView plan =
        cluster.awaitResult(
            client.submitChange(new ChangeRequest("x", "", "", null, null, true, edit)));
    assertThat(plan.state()).isEqualTo(State.PLANNED);
    cluster.submitChange(createEmitter("p.second", "filter", "second", ""));
    for (ChangeRequest stale :
        List.of(
            new ChangeRequest("x", "", "", null, plan.plan().planHash(), false, edit),
            new ChangeRequest("y", "", "", 1L, null, false, edit))) {
      assertThat(cluster.awaitResult(client.submitChange(stale)).refusal().code())
          .isEqualTo(ControlException.Code.CONFLICT);
      assertThat(cluster.getChangeState(stale.id())).isEqualTo(State.REFUSED);
    }
  }

  @Test
  void refusesOnlyForLaterEditsOfItsDependenciesAndNamesThem() {
    cluster.submitChange(createPipeline("p"));
    cluster.awaitResult(
        client.submitChange(
            new ChangeRequest(
                "other",
                "ann",
                "Tighten",
                null,
                null,
                false,
                List.of(createFilter("p.filter", "in", 7)))));

    for (String dependency : List.of("p", "p.filter")) {
      assertThat(cluster.awaitResult(submitDependentChange("q", 1, dependency)).refusal().detail())
          .contains("In revision 2, ann changed p.filter (\"Tighten\")");
    }
    assertThat(cluster.awaitResult(submitDependentChange("q", 9, "p.out")).state())
        .isEqualTo(State.REFUSED);
    assertThat(cluster.awaitResult(submitDependentChange("q", 1, "p.out")).revision()).isEqualTo(3);
  }

  @Test
  void commitsOneOfTwoConcurrentChangesThatDependOnEachOther() {
    List<CompletableFuture<ChangeView>> changes =
        List.of(submitDependentChange("p", 0, "q"), submitDependentChange("q", 0, "p"));

    assertThat(changes)
        .map(change -> cluster.awaitResult(change).state())
        .containsExactlyInAnyOrder(State.ACTIVE, State.REFUSED);
  }

  private CompletableFuture<ChangeView> submitDependentChange(
      String pipeline, long baseRevision, String dependency) {
    return client.submitChange(
        new ChangeRequest(
            baseRevision + dependency,
            "",
            "",
            baseRevision,
            List.of(dependency),
            null,
            false,
            createRequest("", createPipeline(pipeline)).operations()));
  }

  @Test
  void refusesPreparationErrorsAndUnknownPinsWithoutEffect() {
    assertThat(
            cluster.submitChange(createIngestor("p.in", ",'server':'nowhere'")).refusal().detail())
        .contains("nowhere");
    cluster.shared.preparationErrors = List.of("p.out: missing column");
    assertThat(cluster.submitChange(createPipeline("p")).refusal().detail())
        .contains("missing column");
    cluster.simulation.runFor(SETTLE);
    assertThat(cluster.getItems(SliceItem.Program.class)).isEmpty();
    assertThat(cluster.getItems(SliceItem.Preparation.class)).isEmpty();
    assertThat(cluster.awaitResult(client.getGraph(null)).revision()).isZero();
  }

  @Test
  void delaysOnlyOverlappingChangesUntilEveryPartitionHasTheBarrier() {
    cluster.submitChange(
        createIngestor("p.in", ",'partitions':3"), createFilter("p.filter", "in", 0));
    cluster.shared.stalledPartitionIds.add(cluster.getNode("p.in").nodeKey() + 2);
    assertThat(cluster.submitChange(createFilter("p.filter", "in", 1)).state())
        .isEqualTo(State.COMMITTED);
    CompletableFuture<ChangeView> overlapping =
        client.submitChange(createRequest("overlap", List.of(createFilter("p.filter", "in", 2))));
    assertThat(cluster.submitChange(createPipeline("q")).state()).isEqualTo(State.ACTIVE);
    assertThat(cluster.getChangeState("overlap")).isEqualTo(State.PREPARING);
    cluster.shared.stalledPartitionIds.clear();
    assertThat(cluster.awaitResult(overlapping).revision()).isEqualTo(4);
  }

  @Test
  void forcesActivationWithAnAuditRecord() {
    cluster.submitChange(createPipeline("p"));
    cluster.shared.stalledPartitionIds.add(cluster.getNode("p.in").nodeKey());
    ChangeView change = cluster.submitChange(createFilter("p.filter", "in", 1));
    cluster.runCommand(new AdminCommand.ForceActivation(change.revision()));
    assertThat(cluster.getChangeState(change.id())).isEqualTo(State.ACTIVE);
    assertThat(cluster.awaitResult(client.getAuditRecords(5)))
        .extracting(AuditRecord::action)
        .containsExactly("force activation of revision 2");
  }

  @Test
  void keepsRemovedNodesUntilTheirBacklogIsDelivered() {
    cluster.submitChange(createPipeline("p"));
    cluster.shared.stalledNodeKeys.add(cluster.getNode("p.out").nodeKey());
    ChangeView removal =
        cluster.submitChange(
            Operation.delete("p.in"), Operation.delete("p.filter"), Operation.delete("p.out"));
    cluster.simulation.runFor(SETTLE);
    assertThat(cluster.getChangeState(removal.id())).isEqualTo(State.ACTIVE);
    assertThat(cluster.getItems(SliceItem.Task.class))
        .extracting(SliceItem.Task::nodeId)
        .containsExactly("p.out");
    assertThat(cluster.getNode("p.in").removed()).isTrue();
    cluster.shared.stalledNodeKeys.clear();
    cluster.simulation.runFor(SETTLE);
    assertThat(cluster.getChangeState(removal.id())).isEqualTo(State.RETIRED);
    assertThat(cluster.getItems(SliceItem.class))
        .hasSize(SliceItem.DEAD_LETTER_LOG_COUNT)
        .hasOnlyElementsOfType(SliceItem.Log.class);
  }

  @Test
  void ordersARenamedEmitterAfterItsPredecessor() {
    cluster.submitChange(createPipeline("p"));
    long oldKey = cluster.getNode("p.out").nodeKey();
    cluster.shared.stalledNodeKeys.add(oldKey);
    cluster.submitChange(Operation.delete("p.out"), createEmitter("p.renamed", "filter", "p", ""));
    cluster.submitChange(createIngestor("q.in", ""), createEmitter("q.out", "in", "p", ""));
    assertThat(getPredecessorKeys()).containsExactly(oldKey);
    cluster.shared.stalledNodeKeys.clear();
    cluster.waitUntil(() -> getPredecessorKeys().isEmpty());
  }

  @Test
  void keepsCredentialsPerDestination() {
    cluster.submitChange(createIngestor("p.in", ""), createEmitter("p.out", "in", "old", "first"));
    cluster.shared.stalledNodeKeys.add(cluster.getNode("p.out").nodeKey());
    cluster.submitChange(createEmitter("p.out", "in", "old", "rotated"));
    cluster.submitChange(createEmitter("p.out", "in", "new", "secret"));
    assertThat(getSinks().get("old")).contains("rotated");
    assertThat(getSinks().get("new")).contains("secret");
    cluster.shared.stalledNodeKeys.clear();
    cluster.waitUntil(() -> getSinks().keySet().equals(Set.of("new")));
  }

  @Test
  void servesTokensAndHintsWithoutAMajorityAndFailsChanges() {
    cluster.submitChange(createPipeline("p"));
    Token token = new Token("site", Token.Role.PRODUCER, List.of("p.in"));
    String revoked = "old-secret";
    String secret = "site-secret";
    cluster.runCommand(
        new AdminCommand.CreateToken(
            new Token("old", Token.Role.VIEWER, List.of()), Hashes.computeSha256(revoked)));
    cluster.runCommand(new AdminCommand.CreateToken(token, Hashes.computeSha256(secret)));
    cluster.runCommand(new AdminCommand.RevokeToken("old"));
    cluster.simulation.runFor(SETTLE);
    cluster.simulation.getServer("c0").kill();
    cluster.simulation.getServer("c1").kill();
    assertThatThrownBy(() -> cluster.submitChange(createPipeline("q")))
        .hasMessageContaining("majority");
    assertThat(cluster.awaitResult(client.locateIngestor("p.in")).keyField()).isEqualTo("k");
    assertThat(cluster.getClient("d0").authenticate(secret)).isEqualTo(token);
    assertThat(client.authenticate(ControlCluster.SECRET)).isEqualTo(Token.BOOTSTRAP);
    assertThat(client.authenticate(revoked)).isNull();
  }

  private List<Long> getPredecessorKeys() {
    return cluster.getItems(SliceItem.Predecessors.class).stream()
        .flatMap(item -> item.segments().stream())
        .map(SliceItem.Predecessor::nodeKey)
        .toList();
  }

  private Map<String, String> getSinks() {
    return cluster.getItems(SliceItem.Task.class).getFirst().sinkJsonByDestination();
  }
}

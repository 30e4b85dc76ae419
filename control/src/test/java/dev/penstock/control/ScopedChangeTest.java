package dev.penstock.control;

import static dev.penstock.control.ControlCluster.createFilter;
import static dev.penstock.control.ControlCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ControlException;
import dev.penstock.graph.Operation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The changes of an author who is limited to the pipeline {@code north}. */
final class ScopedChangeTest {
  private static final String INGESTOR =
      "'kind':'ingestor','schema':{'k':'string','site':'string','v':'int','time':'timestamp'},'key':";
  private static final String GRANTED_SINK = "'url':'https://billing','token':{'file':'billing'}";

  private final ControlCluster cluster = new ControlCluster(1, 3);
  private int changeCount;

  ScopedChangeTest() {
    assertThat(
            cluster
                .submitChange(
                    createNode("north.in", INGESTOR + "'k'"),
                    createFilter("north.filter", "in", 0),
                    createEmitter("north.out", GRANTED_SINK),
                    createEmitter("south.out", "'url':'https://south','token':{'file':'south'}"))
                .refusal())
        .isNull();
  }

  @Test
  void refusesAStateResetInAnotherPipeline() {
    addSouthJunction("{'state':{'n':{'initial':0,'update':'state.n + 1'}}}");
    assertForbidden(
        "discards state of south.sum",
        Operation.delete("north.in"),
        createNode("north.in", INGESTOR + "'site'"),
        new Operation.AllowStateReset());
  }

  @Test
  void refusesToKeepTheWindowsOfAnotherPipeline() {
    addSouthJunction("{'window':{'time':'time','size':'1h'}}");
    assertForbidden(
        "windows of south.sum", createFilter("north.filter", "in", 1), new Operation.KeepWindows());
    assertCommitted(createFilter("north.filter", "in", 1));
  }

  @Test
  void refusesToSplitTheWindowsOfAnotherPipelineByLeavingThem() {
    addSouthJunction("{'window':{'time':'time','size':'1h'}}");
    assertCommitted(createCounter(1));

    assertForbidden("splits the open windows of south.sum", Operation.delete("north.count"));
    assertCommitted(Operation.delete("north.count"), new Operation.KeepWindows());
  }

  @Test
  void refusesToDrainTheSortOfAnotherPipeline() {
    addSouthJunction("{'sort':{'time':'time','lateness':'1h'}}");
    assertCommitted(createCounter(1));

    assertForbidden("drains the sort in south.sum", createCounter(2));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'url':'https://other','token':{'file':'billing'}",
        "'url':'https://billing','token':{'env':'PENSTOCK_SECRET_OTHER'}",
        "'url':'https://south','token':{'file':'south'}",
        GRANTED_SINK + ",'headers':{'Cookie':{'file':'south'}}",
        GRANTED_SINK + ",'trustedCertificates':'other'"
      })
  void refusesANewUseOfASecretInASink(String sink) {
    assertForbidden("uses the secret", createEmitter("north.out", sink));
  }

  @Test
  void refusesANewUseOfASecretInASource() {
    assertForbidden(
        "uses the secret",
        createNode(
            "north.mqtt",
            INGESTOR
                + "'k','source':{'type':'mqtt','address':'other:1883','password':{'file':'billing'}}"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"group", "clientId"})
  void refusesAGrantedSecretForTheSubscriptionOfAnotherClient(String property) {
    String source =
        INGESTOR + "'k','source':{'password':{'file':'broker'},'" + property + "':'%s'}";
    assertThat(
            cluster.submitChange(createNode("north.broker", source.formatted("granted"))).refusal())
        .isNull();
    for (String name : List.of("billing", "penstock.south.in")) {
      assertForbidden("uses the secret", createNode("north.broker", source.formatted(name)));
    }
    assertCommitted(createNode("north.broker", source.formatted("penstock.north.former")));
    assertCommitted(createNode("north.broker", source.formatted("granted")));
  }

  @Test
  void permitsAGrantedSecretUntilAnotherAuthorRemovesIt() {
    assertCommitted(
        createEmitter("north.copy", GRANTED_SINK + ",'timeout':'5s','headers':{'env':'test'}"));
    assertCommitted(Operation.delete("north.out"), Operation.delete("north.copy"));
    assertCommitted(createEmitter("north.out", GRANTED_SINK));
    cluster.submitChange(Operation.delete("north.out"));
    assertForbidden("uses the secret", createEmitter("north.out", GRANTED_SINK));
  }

  private void addSouthJunction(String step) {
    assertThat(
            cluster
                .submitChange(
                    createNode(
                        "south.sum",
                        "'kind':'junction','inputs':['north.filter'],'steps':[" + step + "]"))
                .refusal())
        .isNull();
  }

  private void assertCommitted(Operation... operations) {
    assertThat(submitScopedChange(operations).refusal()).isNull();
  }

  private void assertForbidden(String expectedDetail, Operation... operations) {
    assertThat(submitScopedChange(operations).refusal())
        .isNotNull()
        .satisfies(refusal -> {
          assertThat(refusal.detail()).contains(expectedDetail);
          assertThat(refusal.code()).isEqualTo(ControlException.Code.FORBIDDEN);
        });
  }

  private ChangeView submitScopedChange(Operation... operations) {
    return cluster.awaitResult(
        cluster
            .getClient()
            .submitChange(
                new ChangeRequest(
                    "scoped-" + changeCount++,
                    "team",
                    "",
                    null,
                    List.of(),
                    null,
                    false,
                    List.of(operations),
                    List.of("north"),
                    false,
                    false)));
  }

  private static Operation createCounter(int increment) {
    return createNode(
        "north.count",
        "'kind':'junction','inputs':['south.sum'],'steps':[{'state':{'n':{'initial':0,'update':'state.n + %d'}}}]"
            .formatted(increment));
  }

  private static Operation createEmitter(String nodeId, String sink) {
    return createNode(
        nodeId, "'kind':'emitter','inputs':['north.filter'],'sink':{'type':'http'," + sink + "}");
  }
}

package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.put;
import static dev.penstock.graph.TestGraph.putEmitter;
import static dev.penstock.graph.TestGraph.putJunction;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyedRelayTest {
  private static final String INGESTOR =
      "{'kind':'ingestor','key':'meter','schema':{'meter':'string','feeder':'string?','zone':'int','kwh':'double','time':'timestamp'}}";
  private static final String WINDOW = "'steps':[{'window':{'time':'time','size':'15m'}}]";

  private final TestGraph graph = new TestGraph();

  @BeforeEach
  void createPipeline() {
    graph.commit(
        put("p.in", INGESTOR),
        put("p.other", INGESTOR),
        putEmitter("p.raw", "raw", "in"),
        putRelay("p.keyed", "'key':'feeder'", "in"),
        putJunction("p.load", WINDOW, "keyed"),
        putEmitter("p.out", "load", "load"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'key':'feedr' | The key 'feedr' is not a field of the inputs
          'key':'kwh' | is a double
          'key':3 | Expected a string
          'key':'feeder','durability':'derived' | A relay with a 'key' is replicated
          'partitions':2 | A relay has partitions only with a 'key'
          'key':'feeder','partitions':65 | A relay has at most 64 partitions
          """)
  void refusesAnInvalidRelay(String properties, String message) {
    assertThat(graph.findProblems(putRelay("p.new", properties, "in")))
        .singleElement()
        .asString()
        .contains(message);
  }

  @Test
  void changesTheKeyOnlyWithAResetOfTheStateDownstream() {
    Operation edit = putRelay("p.keyed", "'key':'zone'", "in");
    assertThat(graph.findProblems(edit))
        .singleElement()
        .asString()
        .contains("p.load", "The key changes from feeder (string) to zone (int)");

    assertThat(TestGraph.formatGates(graph.commit(edit, new Operation.AllowStateReset())))
        .containsExactly("p.keyed<-p.in", "p.load<-p.in", "p.out<-p.in");
  }

  @Test
  void keepsTheScopeOfAChangeToTheFlowsThroughIt() {
    graph.commit(putRelay("p.keyed", "'key':'feeder'", "in", "other"));

    PlanResult.Plan plan = graph.commit(put("p.other", "{'server':'a'," + INGESTOR.substring(1)));

    assertThat(TestGraph.formatGates(plan))
        .containsExactly(
            "p.keyed<-p.other", "p.load<-p.other", "p.other<-p.other", "p.out<-p.other");
  }

  @Test
  void partitionsTheJunctionsThatReadOnlyTheRelay() {
    long stateId = graph.getNode("p.load").state().stateId();
    Operation edit = putRelay("p.keyed", "'key':'feeder','partitions':3", "in");
    assertThat(graph.findProblems(edit, new Operation.KeepWindows()))
        .singleElement()
        .asString()
        .contains("p.load", "omit keepWindows");

    graph.commit(
        edit,
        putJunction("p.mixed", WINDOW, "keyed", "other"),
        putRelay("p.copy", "'durability':'replicated'", "keyed"),
        putJunction("p.late", WINDOW, "copy"),
        putJunction("p.daily", WINDOW, "load"));

    assertThat(
            Stream.of("p.keyed", "p.load", "p.daily", "p.mixed", "p.late")
                .map(nodeId -> graph.getNode(nodeId).partitionCount()))
        .containsExactly(3, 3, 3, 1, 1);
    assertThat(graph.getNode("p.load").state().stateId()).isEqualTo(stateId);
  }

  @Test
  void refusesToMergeNumericAndTextKeysOfOneIngestor() {
    graph.commit(
        putEmitter("p.both", "both", "in", "load"), putRelay("p.zones", "'key':'zone'", "in"));

    assertThat(graph.findProblems(putEmitter("p.both", "both", "in", "zones")))
        .singleElement()
        .asString()
        .contains("cannot merge with the keys 'meter' (string) and 'zone' (int)");
  }

  @Test
  void letsAWindowReadRekeyedWindowsOnlyByThemselves() {
    graph.commit(putJunction("p.daily", WINDOW, "load:default", "load:late"));

    assertThat(graph.findProblems(putJunction("p.loss", WINDOW, "load", "other")))
        .singleElement()
        .asString()
        .contains("p.loss", "cannot combine the windows of a keyed relay");
    assertThat(
            graph.findProblems(
                putRelay("p.zones", "'key':'zone'", "load"),
                putJunction("p.zone", WINDOW, "zones")))
        .singleElement()
        .asString()
        .contains("p.zone", "cannot combine the windows of a keyed relay");
  }

  private static Operation putRelay(String nodeId, String properties, String... inputs) {
    return put(
        nodeId,
        "{'kind':'relay','inputs':" + TestGraph.formatList(inputs) + "," + properties + "}");
  }
}

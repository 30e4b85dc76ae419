package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.METERS;
import static dev.penstock.graph.TestGraph.put;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectorScopeTest {
  private final TestGraph graph = new TestGraph();

  @Test
  void givesABarrierToTheDecodingOfASourceAndNotToItsCredentials() {
    graph.commit(putSource("'username':'a'}"));
    assertThat(graph.commit(putSource("'username':'b'}")).flowChanges()).isEmpty();
    assertThat(graph.commit(putSource("'options':{'timeZone':'UTC'}}")).flowChanges()).hasSize(1);
    assertThat(
            graph.commit(putSource("'options':{'timeZone':'UTC'}},'format':'csv'")).flowChanges())
        .hasSize(1);
  }

  @Test
  void givesABarrierToTheIdentityAndToTopicsThatFillFields() {
    graph.commit(putSource("'topics':['a/+']}"));
    assertThat(graph.commit(putSource("'topics':['a/+','b']}")).flowChanges()).isEmpty();
    assertThat(graph.commit(putSource("'topics':['a/{meter}']}")).flowChanges()).hasSize(1);
    assertThat(
            graph.commit(putSource("'topics':['a/{meter}'],'identity':['meter']}")).flowChanges())
        .hasSize(1);
  }

  @Test
  void keepsIdsDistinctInATableThatHasTwoNames() {
    graph.commit(
        put("p.in", METERS), putEmitter("p.a", "postgres://db:5432/grid/\\\"readings\\\""));
    graph.commit(
        putEmitter("p.b", "postgres+tls://db.example:5432/grid/\\\"public\\\".\\\"readings\\\""),
        putEmitter("p.c", "postgres://db:5432/grid/\\\"alarms\\\""));
    assertThat(graph.getSuffixes("p.in", "p.b")).containsExactly("/p.b");
    assertThat(graph.getSuffixes("p.in", "p.c")).containsExactly("");
  }

  @ParameterizedTest
  @CsvSource({"'kafka://a:1,b:1', kafka+tls://b:2", "mqtt://a:1883, mqtts://b:8883"})
  void keepsIdsDistinctInATopicThatHasTwoAddresses(String firstUrl, String secondUrl) {
    graph.commit(put("p.in", METERS), putEmitter("p.a", firstUrl + "/readings"));
    graph.commit(
        putEmitter("p.b", secondUrl + "/readings"), putEmitter("p.c", firstUrl + "/alarms"));
    assertThat(graph.getSuffixes("p.in", "p.b")).containsExactly("/p.b");
    assertThat(graph.getSuffixes("p.in", "p.c")).containsExactly("");
  }

  @ParameterizedTest
  @CsvSource({"mqtt://b:1, ''", "'mqtt://a:1,b:1', /p.b"})
  void keepsThePlainIdsOfAnEarlierMirrorUnlessItSharesABroker(String url, String expectedSuffix) {
    graph.commit(
        put("p.in", METERS),
        TestGraph.putJunction("p.filter", "'steps':[{'filter':'kwh > 0'}]", "in"),
        TestGraph.putEmitter("p.a", "mqtt://a:1/readings", "filter"),
        TestGraph.putEmitter("p.b", url + "/readings", "filter"));
    graph.removeSuffixes("p.b");

    graph.commit(TestGraph.putJunction("p.filter", "'steps':[{'filter':'kwh > 1'}]", "in"));

    assertThat(graph.getSuffixes("p.in", "p.a")).containsExactly("");
    assertThat(graph.getSuffixes("p.in", "p.b")).containsExactly(expectedSuffix);
  }

  @Test
  void keepsIdsDistinctOnceTwoEmittersOfATopicReceiveOneRecord() {
    graph.commit(
        put("p.in", METERS),
        TestGraph.putJunction("p.router", "'routes':[{'name':'high','when':'kwh > 0'}]", "in"),
        TestGraph.putEmitter("p.a", "mqtt://a:1/readings", "router:high"),
        TestGraph.putEmitter("p.b", "mqtt://b:1/readings", "router:default"));

    graph.commit(TestGraph.putEmitter("p.b", "mqtt://b:1/readings", "router"));

    assertThat(graph.getSuffixes("p.in", "p.b")).containsExactly("/p.b");
  }

  @Test
  void retainsTheHeadersOfAStoredLogicThatLacksThem() {
    String emitter =
        "{'kind':'emitter','inputs':['in'],'sink':{'url':'a','headers':{'X-Unit':'%s'}}}";
    graph.commit(put("p.in", METERS), put("p.out", emitter.formatted("kWh")));
    graph.replaceLogic(
        "p.out", "{\"kind\":\"emitter\",\"format\":\"json\",\"onReject\":\"retry\"}");
    for (String unit : List.of("Wh", "MWh")) {
      graph.commit(put("p.out", emitter.formatted(unit)));
      assertThat(graph.getNode("p.out").sink().sinkJson())
          .contains("\"formerHeaders\":{\"X-Unit\":\"kWh\"}");
    }
  }

  @Test
  void retainsTheTimestampUnitOfAStoredLogicThatLacksIt() {
    String emitter =
        "{'kind':'emitter','inputs':['in'],'format':'parquet','sink':{'url':'a','timestampUnit':'%s'}}";
    graph.commit(put("p.in", METERS), put("p.out", emitter.formatted("us")));
    graph.replaceLogic(
        "p.out", "{\"kind\":\"emitter\",\"format\":\"parquet\",\"onReject\":\"retry\"}");
    for (String unit : List.of("ns", "us", "ns")) {
      assertThat(graph.commit(put("p.out", emitter.formatted(unit))).flowChanges()).hasSize(1);
      assertThat(graph.getNode("p.out").sink().sinkJson())
          .contains("\"formerTimestampUnit\":\"us\"");
    }
  }

  private static Operation putSource(String properties) {
    return put("p.in", "{'source':{" + properties + "," + METERS.substring(1));
  }

  private static Operation putEmitter(String nodeId, String destination) {
    return TestGraph.putEmitter(nodeId, destination, "in");
  }
}

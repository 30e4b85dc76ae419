package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.METERS;
import static dev.penstock.graph.TestGraph.put;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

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
  void retainsTheFieldsThatAPostgresEmitterHasLost() {
    String steps = "'steps':[{'set':{'%s':'kwh'}}]";
    graph.commit(
        put("p.in", METERS),
        TestGraph.putJunction("p.copy", steps.formatted("a"), "in"),
        put("p.out", "{'kind':'emitter','inputs':['copy'],'sink':{'type':'postgres','url':'a'}}"));
    for (String field : List.of("b", "c", "a")) {
      graph.commit(TestGraph.putJunction("p.copy", steps.formatted(field), "in"));
    }
    assertThat(readFormerFields().toString())
        .isEqualTo("{\"_id\":[1],\"a\":[1,2,4],\"b\":[2,3],\"c\":[3,4]}");
  }

  @Test
  void retainsTheFieldsOfATableWhileTheEmitterHasOtherDestinations() {
    graph.commit(put("p.in", METERS));
    commitFieldAndSink("a", "postgres", "first");
    commitFieldAndSink("b", "postgres", "second");
    assertThat(readFormerFields().has("a")).isFalse();
    commitFieldAndSink("b", "http", "third");
    commitFieldAndSink("c", "postgres", "first");

    JsonNode bounds = readFormerFields();
    assertThat(List.of("_id", "kwh", "a", "b", "c"))
        .map(name -> bounds.path(name).toString())
        .containsExactly("[2,3,5]", "[2,3,5]", "[2,3]", "", "[5]");
  }

  @Test
  void retainsTheFieldsOfATableThatGainsTls() {
    graph.commit(put("p.in", METERS));
    commitFieldAndSink("a", "postgres", "postgres://host/d/t");
    commitFieldAndSink("b", "postgres", "postgres+tls://host/d/t");
    assertThat(readFormerFields().toString()).isEqualTo("{\"_id\":[2],\"a\":[2,3],\"b\":[3]}");
  }

  private void commitFieldAndSink(String field, String type, String url) {
    graph.commit(
        TestGraph.putJunction("p.copy", "'steps':[{'set':{'%s':'kwh'}}]".formatted(field), "in"),
        put(
            "p.out",
            "{'kind':'emitter','inputs':['copy'],'sink':{'type':'%s','url':'%s'}}"
                .formatted(type, url)));
  }

  private JsonNode readFormerFields() {
    return GraphJson.MAPPER.readTree(graph.getNode("p.out").sink().sinkJson()).path("formerFields");
  }

  private static Operation putSource(String properties) {
    return put("p.in", "{'source':{" + properties + "," + METERS.substring(1));
  }

  private static Operation putEmitter(String nodeId, String destination) {
    return TestGraph.putEmitter(nodeId, destination, "in");
  }
}

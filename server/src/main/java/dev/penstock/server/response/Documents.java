package dev.penstock.server.response;

import dev.penstock.control.api.AuditRecord;
import dev.penstock.control.api.ClusterView;
import dev.penstock.graph.GraphJson;
import java.time.Instant;
import java.util.Collection;
import java.util.Locale;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The JSON forms of the control plane's views. */
public final class Documents {
  private Documents() {}

  public static ObjectNode createObject() {
    return GraphJson.MAPPER.createObjectNode();
  }

  public static String formatEnum(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  public static void putStrings(ObjectNode document, String name, Collection<String> values) {
    ArrayNode array = document.putArray(name);
    values.forEach(array::add);
  }

  /** Adds an RFC 3339 time, unless the event has not happened. */
  public static void putTime(ObjectNode document, String name, long epochNanos) {
    if (epochNanos != 0) {
      document.put(name, Instant.ofEpochSecond(0, epochNanos).toString());
    }
  }

  public static ObjectNode renderAuditRecord(AuditRecord record) {
    ObjectNode document =
        createObject().put("author", record.author()).put("action", record.action());
    putTime(document, "time", record.epochNanos());
    return document;
  }

  public static ObjectNode renderCluster(ClusterView cluster) {
    ObjectNode document =
        createObject()
            .put("leader", cluster.leader())
            .put("revision", cluster.revision())
            .put("featureLevel", cluster.featureLevel());
    ArrayNode servers = document.putArray("servers");
    for (ClusterView.Server server : cluster.servers()) {
      ObjectNode entry = servers.addObject().put("name", server.info().name());
      ArrayNode roles = entry.putArray("roles");
      if (server.info().control()) {
        roles.add("control");
      }
      if (server.info().data()) {
        roles.add("data");
      }
      entry
          .put("state", formatEnum(server.state()))
          .put("version", server.info().release().version())
          .put("maxFeatureLevel", server.info().release().maxFeatureLevel())
          .put("zone", server.info().zone())
          .put("draining", server.draining())
          .put("lost", server.lost())
          .put("primaryCount", server.primaryCount())
          .put("replicaCount", server.replicaCount());
      if (server.draining()) {
        DrainProgress drain = DrainProgress.assessDrain(cluster, server);
        entry
            .putObject("drain")
            .put("state", formatEnum(drain.state()))
            .put("detail", drain.detail());
      }
      if (server.slowness() != null) {
        entry
            .putObject("slow")
            .put("cause", formatEnum(server.slowness().cause()))
            .put("detail", server.slowness().detail());
      }
      ObjectNode addresses = entry.putObject("addresses");
      server.info().addresses().forEach(addresses::put);
    }
    return document;
  }
}

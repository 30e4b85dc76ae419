package dev.penstock.control.state;

import dev.penstock.core.connector.SinkAddress;
import dev.penstock.graph.FlowNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The flows of one ingestor that end in one order domain.
 *
 * @param domain what observes the order of each key's records, whichever flow brings them: a
 *     destination, or a node that owns a log
 */
public record OrderGroup(String domain, long ingestorKey) implements Comparable<OrderGroup> {
  private static final String SINK_PREFIX = "sink/";

  /** Returns the group of a flow that runs {@code node}; null if no order is observed there. */
  static @Nullable OrderGroup find(FlowNode node, long ingestorKey) {
    if (node.destination() != null) {
      return new OrderGroup(getSinkDomain(node.destination()), ingestorKey);
    }
    return node.ownsLog() ? new OrderGroup("log/" + node.nodeKey(), ingestorKey) : null;
  }

  static String getSinkDomain(String destination) {
    return SINK_PREFIX + destination;
  }

  /** Returns the destination of the group's segments; null if the domain is a log. */
  public @Nullable String findDestination() {
    return domain.startsWith(SINK_PREFIX) ? domain.substring(SINK_PREFIX.length()) : null;
  }

  /** Returns keys of which two groups share one if their domains are equal or known aliases. */
  List<String> listDomainKeys() {
    String destination = findDestination();
    return destination == null
        ? List.of(domain)
        : SinkAddress.parseDestination(destination).listSinkKeys();
  }

  /** Returns whether the domain orders the records of each emitter separately. */
  public boolean hasStreamPerEmitter() {
    String destination = findDestination();
    return destination != null && SinkAddress.parseDestination(destination).hasStreamPerEmitter();
  }

  @Override
  public int compareTo(OrderGroup other) {
    int order = Long.compare(ingestorKey, other.ingestorKey);
    return order != 0 ? order : domain.compareTo(other.domain);
  }

  // The generated methods are several times slower without the optimizing compiler.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof OrderGroup group
        && ingestorKey == group.ingestorKey
        && domain.equals(group.domain);
  }

  @Override
  public int hashCode() {
    return 31 * domain.hashCode() + Long.hashCode(ingestorKey);
  }
}

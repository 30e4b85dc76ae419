package dev.penstock.control.leader;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Handles servers that reach the leader but not each other. It quarantines one end of each broken
 * link, which keeps its replicas and gives up its primaries until its links work again.
 */
final class PartitionResolver {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionResolver.class);

  /** Longer than the gap by which a peer can notice a failed server before the leader does. */
  private static final long MIN_SUSPICION_NANOS = TimeUnit.MILLISECONDS.toNanos(350);

  /** Longer than an agent's ping interval, so that a suspicion from before a return has ended. */
  private static final long MIN_CONNECTED_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Link(String reporter, String suspect, long ageNanos) {
    boolean hasEnd(String server) {
      return reporter.equals(server) || suspect.equals(server);
    }

    boolean hasEndIn(Set<String> servers) {
      return servers.contains(reporter) || servers.contains(suspect);
    }
  }

  private final LeaderContext context;
  private final ServerHealth health;
  private final FailoverLimiter limiter;

  /** For each reporter, since when it has suspected each peer. */
  private final Map<String, Map<String, Long>> suspicions = new TreeMap<>();

  private final Set<String> quarantined = new TreeSet<>();

  PartitionResolver(LeaderContext context, ServerHealth health, FailoverLimiter limiter) {
    this.limiter = limiter;
    this.context = context;
    this.health = health;
  }

  void recordSuspicions(String reporter, List<String> suspects) {
    Map<String, Long> previous = Objects.requireNonNullElse(suspicions.remove(reporter), Map.of());
    for (String suspect : suspects) {
      suspicions
          .computeIfAbsent(reporter, _ -> new TreeMap<>())
          .put(suspect, previous.getOrDefault(suspect, context.getNowNanos()));
    }
  }

  /** Returns the servers that some peer cannot reach. */
  Set<String> findSuspects() {
    Set<String> suspects = new TreeSet<>();
    suspicions.values().forEach(sinceNanos -> suspects.addAll(sinceNanos.keySet()));
    return suspects;
  }

  /**
   * The two ends of the first broken link are indistinguishable, so a choice is revised when
   * another covers more links, or as many with fewer servers.
   */
  void updateQuarantine() {
    List<Link> links = findBrokenLinks();
    Set<String> kept = new TreeSet<>(quarantined);
    kept.removeIf(server -> links.stream().noneMatch(link -> link.hasEnd(server)));
    if (limiter.isExceeded(
        findUncoveredLinks(links, kept).stream().map(Link::suspect).collect(Collectors.toSet()))) {
      links.removeIf(link -> !link.hasEndIn(kept) && link.ageNanos() < FailoverLimiter.DELAY_NANOS);
    }
    Set<String> extended = extendQuarantine(links, kept);
    Set<String> revised = kept.isEmpty() ? extended : extendQuarantine(links, Set.of());
    Comparator<Set<String>> cost =
        Comparator.<Set<String>>comparingInt(servers -> findUncoveredLinks(links, servers).size())
            .thenComparingInt(Set::size);
    setQuarantine(cost.compare(revised, extended) < 0 ? revised : extended);
  }

  /**
   * Adds servers to {@code initial} while links are uncovered, up to a minority of the data
   * servers.
   */
  private Set<String> extendQuarantine(List<Link> links, Set<String> initial) {
    Set<String> servers = new TreeSet<>(initial);
    List<Link> uncovered = findUncoveredLinks(links, servers);
    if (uncovered.isEmpty()) {
      return servers;
    }
    long dataServerCount =
        context.state.getServers().stream().filter(s -> s.up() && s.info().data()).count();
    while (!uncovered.isEmpty() && 2 * (servers.size() + 1L) < dataServerCount) {
      servers.add(findWorstServer(uncovered));
      uncovered = findUncoveredLinks(uncovered, servers);
    }
    return servers;
  }

  private static List<Link> findUncoveredLinks(List<Link> links, Set<String> servers) {
    return links.stream().filter(link -> !link.hasEndIn(servers)).toList();
  }

  private void setQuarantine(Set<String> servers) {
    for (String server : List.copyOf(quarantined)) {
      if (!servers.contains(server)) {
        quarantined.remove(server);
        health.setQuarantined(server, false);
      }
    }
    for (String server : servers) {
      if (quarantined.add(server)) {
        LOG.warn("Moving primaries off server={}, which cannot reach some of its peers", server);
        limiter.recordFailover(server);
        health.setQuarantined(server, true);
      }
    }
  }

  private List<Link> findBrokenLinks() {
    List<Link> links = new ArrayList<>();
    suspicions.forEach((reporter, suspects) ->
        suspects.forEach((suspect, sinceNanos) -> {
          if (context.getNowNanos() - sinceNanos >= MIN_SUSPICION_NANOS
              && health.isConnectedFor(reporter, MIN_CONNECTED_NANOS)
              && health.isConnectedFor(suspect, MIN_CONNECTED_NANOS)) {
            links.add(new Link(reporter, suspect, context.getNowNanos() - sinceNanos));
          }
        }));
    return links;
  }

  /** Returns the server on the most broken links, where being suspected counts more. */
  private static String findWorstServer(List<Link> links) {
    Map<String, Integer> scores = new TreeMap<>();
    for (Link link : links) {
      scores.merge(link.reporter(), 2, Integer::sum);
      scores.merge(link.suspect(), 3, Integer::sum);
    }
    return Collections.max(scores.entrySet(), Map.Entry.comparingByValue()).getKey();
  }
}

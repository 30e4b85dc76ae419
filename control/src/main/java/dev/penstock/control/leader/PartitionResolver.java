package dev.penstock.control.leader;

import java.util.ArrayList;
import java.util.Collections;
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

  void updateQuarantine() {
    List<Link> links = findBrokenLinks();
    for (String server : List.copyOf(quarantined)) {
      if (!links.removeIf(link -> link.hasEnd(server))) {
        quarantined.remove(server);
        health.setQuarantined(server, false);
      }
    }
    if (limiter.isExceeded(links.stream().map(Link::suspect).collect(Collectors.toSet()))) {
      links.removeIf(link -> link.ageNanos() < FailoverLimiter.DELAY_NANOS);
    }
    if (links.isEmpty()) {
      return;
    }
    long dataServerCount =
        context.state.getServers().stream().filter(s -> s.up() && s.info().data()).count();
    while (!links.isEmpty() && 2 * (quarantined.size() + 1L) < dataServerCount) {
      String server = findWorstServer(links);
      LOG.warn("Moving primaries off server={}, which cannot reach some of its peers", server);
      links.removeIf(link -> link.hasEnd(server));
      quarantined.add(server);
      limiter.recordFailover(server);
      health.setQuarantined(server, true);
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

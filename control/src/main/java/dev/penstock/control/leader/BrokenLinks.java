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
import org.jspecify.annotations.Nullable;

/**
 * The pairs of servers that reach the leader but not each other. It finds the fewest servers that
 * explain them, as evidence for {@link OutlierDetector}.
 */
final class BrokenLinks {
  /** Longer than the gap by which a peer can notice a failed server before the leader does. */
  private static final long MIN_SUSPICION_NANOS = TimeUnit.MILLISECONDS.toNanos(350);

  /** Longer than an agent's ping interval, so that a suspicion from before a return has ended. */
  private static final long MIN_CONNECTED_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** How long a link stays broken before one end is chosen without evidence against it. */
  private static final long MIN_TIED_SUSPICION_NANOS = TimeUnit.SECONDS.toNanos(1);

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

  private Set<String> cutOffServers = Set.of();

  BrokenLinks(LeaderContext context, ServerHealth health, FailoverLimiter limiter) {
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
   * Returns one end of each broken link. The two ends of the first one can be indistinguishable, so
   * a choice is revised when another covers more links, or as many with fewer servers.
   *
   * @param lossyServers the servers with a measured network problem, which explains their links
   */
  Set<String> updateCutOffServers(Set<String> lossyServers) {
    List<Link> links = findBrokenLinks();
    Set<String> kept = retainEnds(cutOffServers, findUncoveredLinks(links, lossyServers));
    Set<String> lossyEnds = retainEnds(lossyServers, links);
    kept.addAll(lossyEnds);
    if (limiter.isExceeded(
        findUncoveredLinks(links, kept).stream().map(Link::suspect).collect(Collectors.toSet()))) {
      links.removeIf(link -> !link.hasEndIn(kept) && link.ageNanos() < FailoverLimiter.DELAY_NANOS);
    }
    Set<String> extended = coverLinks(links, kept);
    Set<String> revised = coverLinks(links, lossyEnds);
    Comparator<Set<String>> cost =
        Comparator.<Set<String>>comparingInt(servers -> findUncoveredLinks(links, servers).size())
            .thenComparingInt(Set::size);
    Set<String> chosen = cost.compare(revised, extended) < 0 ? revised : extended;
    chosen.stream().filter(s -> !cutOffServers.contains(s)).forEach(limiter::recordFailover);
    cutOffServers = chosen;
    return chosen;
  }

  /**
   * Adds servers to {@code initial} while links are uncovered, up to a minority of the data
   * servers.
   */
  private Set<String> coverLinks(List<Link> links, Set<String> initial) {
    Set<String> servers = new TreeSet<>(initial);
    List<Link> uncovered = findUncoveredLinks(links, servers);
    while (!uncovered.isEmpty() && 2 * (servers.size() + 1) < health.countRunningDataServers()) {
      String worst = findWorstServer(uncovered);
      if (worst == null) {
        break;
      }
      servers.add(worst);
      uncovered = findUncoveredLinks(uncovered, servers);
    }
    return servers;
  }

  private static Set<String> retainEnds(Set<String> servers, List<Link> links) {
    return servers.stream()
        .filter(server -> links.stream().anyMatch(link -> link.hasEnd(server)))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static List<Link> findUncoveredLinks(List<Link> links, Set<String> servers) {
    return links.stream().filter(link -> !link.hasEndIn(servers)).toList();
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

  /**
   * Returns the server that is cut off from the most peers. Among equals it is the one that loses
   * packets on its other links too, then the one with more recent faults, and then the suspected
   * one. Returns null while evidence against either end may still arrive.
   */
  private @Nullable String findWorstServer(List<Link> links) {
    Map<String, Set<String>> peersByServer = new TreeMap<>();
    Map<String, Integer> suspicionCounts = new TreeMap<>();
    for (Link link : links) {
      peersByServer.computeIfAbsent(link.reporter(), _ -> new TreeSet<>()).add(link.suspect());
      peersByServer.computeIfAbsent(link.suspect(), _ -> new TreeSet<>()).add(link.reporter());
      suspicionCounts.merge(link.suspect(), 1, Integer::sum);
    }
    Comparator<String> evidence =
        Comparator.<String>comparingInt(
                server -> Objects.requireNonNull(peersByServer.get(server)).size())
            .thenComparingInt(health::getRecentLossPercent);
    String worst =
        Collections.max(
            peersByServer.keySet(),
            evidence
                .thenComparingInt(health::countRecentFaults)
                .thenComparingInt(server -> suspicionCounts.getOrDefault(server, 0)));
    boolean isDecided =
        links.stream()
            .filter(link -> link.hasEnd(worst))
            .anyMatch(link ->
                link.ageNanos() >= MIN_TIED_SUSPICION_NANOS
                    || evidence.compare(link.reporter(), link.suspect()) != 0);
    return isDecided ? worst : null;
  }
}

package dev.penstock.control.leader;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes when more servers seem to fail than independent faults explain. The cause is then
 * probably overload or a fault near the leader, and each failover would add to the load.
 */
final class FailoverLimiter {
  /** How much longer the evidence against a server must last in that case. */
  static final long DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int MIN_ALLOWED_COUNT = 8;
  private static final int SERVERS_PER_ALLOWED_FAILOVER = 50;

  /** Suspects recover one by one, and a peer takes up to 1 s to notice that. */
  private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final LeaderContext context;
  private final LinkedHashMap<String, Long> failoverNanosByServer = new LinkedHashMap<>();

  private @Nullable Long lastExceededNanos;

  FailoverLimiter(LeaderContext context) {
    this.context = context;
  }

  /** Counts a failover that rests on a timeout. */
  void recordFailover(String server) {
    failoverNanosByServer.putLast(server, context.getNowNanos());
  }

  /**
   * Stays true for {@link #RECOVERY_NANOS}, so that the last servers to recover do not fail over.
   */
  boolean isExceeded(Collection<String> suspects) {
    if (isExceededNow(suspects) && !suspects.isEmpty()) {
      lastExceededNanos = context.getNowNanos();
    }
    return lastExceededNanos != null && context.getNowNanos() - lastExceededNanos < RECOVERY_NANOS;
  }

  /**
   * Returns whether {@code suspects} and the recent failovers are too many. The zone with the most
   * of them does not count, because a zone can fail as a whole.
   */
  private boolean isExceededNow(Collection<String> suspects) {
    while (!failoverNanosByServer.isEmpty()
        && context.getNowNanos() - failoverNanosByServer.firstEntry().getValue() > WINDOW_NANOS) {
      failoverNanosByServer.pollFirstEntry();
    }
    int allowedCount =
        Math.max(
            MIN_ALLOWED_COUNT, context.state.getServers().size() / SERVERS_PER_ALLOWED_FAILOVER);
    if (suspects.size() + failoverNanosByServer.size() <= allowedCount) {
      return false;
    }
    Map<String, Integer> countsByZone = new HashMap<>();
    Stream.concat(suspects.stream(), failoverNanosByServer.keySet().stream())
        .distinct()
        .flatMap(name -> Stream.ofNullable(context.state.findServer(name)))
        .forEach(server -> countsByZone.merge(server.getZone(), 1, Integer::sum));
    return countsByZone.values().stream()
            .sorted(Comparator.reverseOrder())
            .skip(1)
            .mapToInt(count -> count)
            .sum()
        > allowedCount;
  }
}

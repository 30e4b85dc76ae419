package dev.penstock.connectors.mqtt;

import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The filters that every reader of a client id has kept since their subscription. Each reader has
 * the next epoch, and stores it with those filters. A hand-over keeps the greater of two positions,
 * so only a rising value can show that another ingestor has unsubscribed. Not thread-safe.
 */
final class FilterEpochs {
  private final String epochName;
  private final long epoch;
  private final Set<String> subscribedFilters = new HashSet<>();

  FilterEpochs(String clientId, Collection<String> filters, Map<String, Long> positions) {
    epochName = "mqtt-epoch\n" + clientId + "\n";
    epoch = positions.getOrDefault(epochName, 0L) + 1;
    for (String filter : filters) {
      if (positions.getOrDefault(epochName + filter, -1L) == epoch - 1) {
        subscribedFilters.add(filter);
      }
    }
  }

  boolean isSubscribed(String filter) {
    return subscribedFilters.contains(filter);
  }

  void recordSubscriptions(Collection<String> filters) {
    subscribedFilters.addAll(filters);
  }

  void collectPositions(Map<String, Long> positions) {
    positions.put(epochName, epoch);
    subscribedFilters.forEach(filter -> positions.put(epochName + filter, epoch));
  }
}

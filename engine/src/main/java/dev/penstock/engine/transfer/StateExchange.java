package dev.penstock.engine.transfer;

import dev.penstock.engine.protocol.StateMessage;
import dev.penstock.engine.state.StoreWorker;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.slice.Report;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects this server's state imports to the exports of all servers. Used only on the event loop.
 */
public final class StateExchange {
  final EventLoop loop;
  final StoreWorker storeWorker;
  final int maxPageBytes;
  final Consumer<Report> reports;
  private final Network.Endpoint<StateMessage> endpoint;
  private final Map<Long, String> primaries = new HashMap<>();
  private final Map<Long, StateHandover> handovers = new HashMap<>();

  public StateExchange(
      EventLoop loop,
      Network network,
      StoreWorker storeWorker,
      int maxPageBytes,
      Consumer<Report> reports) {
    this.maxPageBytes = maxPageBytes;
    this.loop = loop;
    this.storeWorker = storeWorker;
    this.reports = reports;
    endpoint = network.openEndpoint(StateMessage.class, this::handleMessage);
  }

  /** Records where a log's primary is; null if this server no longer needs to know. */
  public void setPrimary(long logId, @Nullable String primary) {
    primaries.compute(logId, (_, _) -> primary);
  }

  public void collectReports(List<Report> collected) {
    handovers.values().forEach(handover -> handover.collectReports(collected));
  }

  void setHandover(long logId, @Nullable StateHandover handover) {
    handovers.compute(logId, (_, _) -> handover);
  }

  void sendRequest(StateMessage.Request request) {
    String primary = primaries.get(request.parentId());
    if (primary != null) {
      endpoint.send(primary, Network.Lane.LIVE, request);
    }
  }

  private void handleMessage(String server, StateMessage message) {
    switch (message) {
      case StateMessage.Request request -> {
        StateHandover parent = handovers.get(request.parentId());
        // Records wait for a lookup, so the pages of a scan must not delay it.
        Network.Lane lane =
            request.query() instanceof StateMessage.Scan
                ? Network.Lane.CATCH_UP
                : Network.Lane.LIVE;
        if (parent != null) {
          parent.handleRequest(request, answer -> endpoint.send(server, lane, answer));
        }
      }
      case StateMessage.Answer answer -> {
        StateHandover child = handovers.get(answer.childId());
        if (child != null) {
          child.handleAnswer(answer);
        }
      }
    }
  }
}

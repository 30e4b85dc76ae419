package dev.penstock.engine.task;

import dev.penstock.engine.protocol.StateMessage;
import dev.penstock.runtime.Network;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Connects this server's state imports to other servers' exports. Used only on the event loop. */
public final class StateExchange {
  private final Network.Endpoint<StateMessage> endpoint;
  private final Map<Long, String> primaries = new HashMap<>();
  private final Map<Long, StateHandover> handovers = new HashMap<>();

  public StateExchange(Network network) {
    endpoint = network.openEndpoint(StateMessage.class, this::handleMessage);
  }

  /** Records where a log's primary is; null if this server no longer needs to know. */
  public void setPrimary(long logId, @Nullable String primary) {
    primaries.compute(logId, (_, _) -> primary);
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
        if (parent == null) {
          endpoint.send(server, Network.Lane.LIVE, StateMessage.Answer.createRefusal(request));
        } else {
          // Records wait for a lookup, so the pages of a scan must not delay it.
          Network.Lane lane =
              request.query() instanceof StateMessage.Scan
                  ? Network.Lane.CATCH_UP
                  : Network.Lane.LIVE;
          parent.answerRequest(request, answer -> endpoint.send(server, lane, answer));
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

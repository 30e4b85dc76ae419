package dev.penstock.server;

import dev.penstock.protocol.Release;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports the peers whose release cannot work with this one. Used on the supervisor's loop. */
final class ReleaseGuard {
  private static final Logger LOG = LoggerFactory.getLogger(ReleaseGuard.class);

  private final Set<String> reportedPeers = new HashSet<>();
  private int featureLevel;

  ReleaseGuard(int recordedFeatureLevel) {
    featureLevel = recordedFeatureLevel;
  }

  void setFeatureLevel(int level) {
    featureLevel = level;
  }

  /** Halts this server unless it has joined an upgraded cluster, so that it can still go back. */
  void handleOutdatedPeer(String peer) {
    String conflict =
        "server=%s runs an earlier release, which cannot work with version %s"
            .formatted(peer, Release.CURRENT.version());
    if (featureLevel < Release.CURRENT.minFeatureLevel()) {
      throw new IllegalStateException(
          conflict + "; stop all servers first, and then start them with the new release");
    }
    if (reportedPeers.add(peer)) {
      LOG.error("Refusing a peer: {}; restart it with the new release", conflict);
    }
  }
}

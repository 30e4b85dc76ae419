package dev.penstock.runtime;

import java.util.function.BiConsumer;

/**
 * Messages between servers, addressed by server name. Used only on the event loop.
 *
 * <p>Messages to one peer on one lane arrive in order and at most once. A message is lost only with
 * its session, and then both ends get {@link PeerListener#onPeerReset} (an end that has restarted,
 * or that never saw the session, does not), so protocols resend on a reset and need no
 * retransmission timers. Sessions open on demand; while a peer is unreachable, each attempt to send
 * to it ends in another reset after a short backoff. No message of an old session is delivered
 * after its reset. A message to the local server is passed by reference, in a later loop task, and
 * is never lost.
 *
 * <p>In the data plane, each shard has its own network, and a "server" is a shard with one of the
 * {@link ShardAddresses}. Messages between the shards of one process are passed by reference too.
 */
public interface Network {
  /**
   * A larger message belongs on {@link Lane#CATCH_UP}, because every later message of its lane
   * waits for its transfer.
   */
  int MAX_LIVE_MESSAGE_BYTES = 2 << 20;

  /** Returns the lane for a message of {@code sizeBytes} that other messages may overtake. */
  static Lane selectDataLane(long sizeBytes) {
    return sizeBytes > MAX_LIVE_MESSAGE_BYTES ? Lane.CATCH_UP : Lane.LIVE;
  }

  /** Returns this server's name. */
  String getLocalName();

  /**
   * Registers the receiver of one protocol. {@code messageType} is a record or a sealed interface
   * of records that {@code roots.proto} lists as a protocol. Messages are immutable once sent,
   * arrays included.
   */
  <M> Endpoint<M> openEndpoint(Class<M> messageType, BiConsumer<String, M> receiver);

  /** Adds a listener for session resets. */
  void addPeerListener(PeerListener listener);

  /**
   * Returns the {@link ClusterTiming#getSlowdownFactor} of the cluster. It multiplies the heartbeat
   * timeout between a control server and another server, except while they use {@link Lane#LIVE}.
   */
  default int getSlowdownFactor() {
    return 1;
  }

  /**
   * Returns how many packets this server has sent again in its current session with {@code server};
   * 0 if the system does not count them.
   */
  default long getRetransmissionCount(String server) {
    return 0;
  }

  /** Returns whether a message to {@code server} on {@link Lane#LIVE} needs no handshake. */
  default boolean isConnected(String server) {
    return true;
  }

  /** Connects {@link Lane#LIVE} to {@code server} ahead of its first message. */
  default void openSession(String server) {}

  /** The sending side of one protocol. The caller bounds what it has in flight. */
  interface Endpoint<M> {
    /** Queues {@code message}. Messages queued in one loop iteration share a socket write. */
    void send(String server, Lane lane, M message);
  }

  /** Traffic classes, which use separate connections so that none delays another. */
  enum Lane {
    CONTROL,
    LIVE,
    CATCH_UP
  }

  /** Why a session ended. */
  enum ResetCause {
    /** An established connection was closed. */
    CLOSED,
    /** The peer's host refused a connection, so the process is not running. */
    REFUSED,
    /** Nothing arrived within the heartbeat timeout. */
    SILENT
  }

  /** Observes session resets. */
  interface PeerListener {
    /** Reports that messages to or from {@code server} may have been lost. */
    void onPeerReset(String server, ResetCause cause);
  }
}

package dev.penstock.connectors.budget;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.penstock.core.HeapBudget;
import java.lang.management.ManagementFactory;

/**
 * The resources that the connectors of one server share, charged to their pipelines. Thread-safe.
 */
public final class ConnectorBudget {
  private static final int MAX_SOCKET_COUNT = 8192;
  private static final int DESCRIPTORS_PER_SESSION = 4;

  /**
   * Each is held for {@link RetryScheduler#RETRY_SLOT_MILLIS}, which allows 500 retries per second.
   */
  private static final int RETRY_SLOT_COUNT = 50;

  /** A session's retry creates a thread and a client. */
  private static final int SESSION_RETRY_SLOT_COUNT = 4;

  private final FairSemaphore sockets;
  private final FairSemaphore socketBufferBytes;
  private final FairSemaphore sessions;
  private final FairSemaphore sessionBufferBytes;
  private final FairSemaphore objectBufferBytes;
  private final FairSemaphore retrySlots = new FairSemaphore(RETRY_SLOT_COUNT);

  /**
   * Creates a budget.
   *
   * @param socketCount the connections of HTTP and native sinks
   * @param sessionCount the clients of sinks that need threads of their own
   * @param bufferBytes the encoded requests of each of these two groups, and separately the objects
   *     of S3 sinks
   */
  public ConnectorBudget(long socketCount, long sessionCount, long bufferBytes) {
    sockets = new FairSemaphore(socketCount);
    socketBufferBytes = new FairSemaphore(bufferBytes);
    sessions = new FairSemaphore(sessionCount);
    sessionBufferBytes = new FairSemaphore(bufferBytes);
    objectBufferBytes = new FairSemaphore(bufferBytes);
  }

  /** Returns a budget of at most half of this process's descriptors, sized by its heap. */
  public static ConnectorBudget createForProcess() {
    long descriptorCount =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : Integer.MAX_VALUE;
    return new ConnectorBudget(
        Math.min(descriptorCount / 4, MAX_SOCKET_COUNT),
        Math.min(descriptorCount / 4 / DESCRIPTORS_PER_SESSION, HeapBudget.SINK_SESSION_COUNT),
        HeapBudget.SINK_REQUEST_BYTES);
  }

  /**
   * Creates the quota of one socket.
   *
   * @param onGranted runs on any thread when something that the quota had refused is available
   */
  public ConnectionQuota createSocketQuota(String nodeId, Runnable onGranted) {
    return new ConnectionQuota(
        sockets,
        socketBufferBytes,
        new RetryScheduler(retrySlots, 1, getPipeline(nodeId)),
        onGranted);
  }

  /** Like {@link #createSocketQuota}, for a client with threads of its own. */
  public ConnectionQuota createSessionQuota(String nodeId, Runnable onGranted) {
    return new ConnectionQuota(
        sessions, sessionBufferBytes, createSessionBackoff(nodeId), onGranted);
  }

  /** Like {@link #createSessionQuota}, for large objects, which must not shrink other requests. */
  public ConnectionQuota createObjectQuota(String nodeId, Runnable onGranted) {
    return new ConnectionQuota(
        sessions, objectBufferBytes, createSessionBackoff(nodeId), onGranted);
  }

  public RetryScheduler createSessionBackoff(String nodeId) {
    return new RetryScheduler(retrySlots, SESSION_RETRY_SLOT_COUNT, getPipeline(nodeId));
  }

  /** Returns the pipeline to which the node's resources are charged. */
  public static String getPipeline(String nodeId) {
    return nodeId.split("\\.", 2)[0];
  }
}

package dev.penstock.connectors.s3;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.SinkStream;
import dev.penstock.connectors.SinkType;
import dev.penstock.connectors.budget.ConnectionQuota;
import dev.penstock.connectors.parquet.ParquetEncoder;
import dev.penstock.connectors.session.SessionThread;
import dev.penstock.connectors.session.SessionThread.Session;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Collects deliveries until a flush, and then writes them as objects on a {@link SessionThread}. It
 * holds no thread or connection between two rolls that are far apart.
 */
final class S3Sink implements SinkStream, SessionThread.Body {
  private static final long MIN_PLAN_BYTES = 256 << 10;

  /** Far below the 5 GB of one upload, so no multipart upload is needed or can be left behind. */
  private static final long MAX_PLAN_BYTES = 192 << 20;

  private static final int CONCURRENT_PLAN_COUNT = 2;

  /** The encoder's memory, as a multiple of the values in one Parquet row group. */
  private static final int ENCODER_MEMORY_FACTOR = 2;

  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final SessionThread thread;
  private final ConnectionQuota quota;
  private final SecretResolver secrets;
  private final PrefixTemplate template;

  /** Guarded by itself. The engine bounds the unacknowledged bytes, and so all three queues. */
  private final List<PendingDelivery> unflushed = new ArrayList<>();

  /** Guarded by {@link #unflushed}. */
  private final List<PendingDelivery> flushed = new ArrayList<>();

  /** Confined to the session. */
  private final Queue<PendingDelivery> queue = new ArrayDeque<>();

  /** Released whenever there may be something to do. */
  private final Semaphore wakeups = new Semaphore(0);

  private long lastPlanBytes;
  private long lastFixedBytes;
  private volatile boolean isCheckDue;
  private volatile boolean isWaitingForBudget;

  private S3Sink(String nodeId, JsonNode sink, SinkType.Context context) {
    secrets = context.secrets();
    quota = context.budget().createObjectQuota(nodeId, wakeups::release);
    thread = new SessionThread(nodeId, sink, secrets, quota.getBackoff());
    template = S3Settings.read(PropertyReader.of(sink)).prefix();
  }

  static SinkStream open(String nodeId, JsonNode sink, SinkType.Context context) {
    S3Sink opened = new S3Sink(nodeId, sink, context);
    opened.thread.start(opened);
    return opened;
  }

  @Override
  public void send(Item item) {
    synchronized (unflushed) {
      unflushed.add(new PendingDelivery(item));
    }
  }

  @Override
  public void flush() {
    synchronized (unflushed) {
      if (!unflushed.isEmpty()) {
        flushed.addAll(unflushed);
        unflushed.clear();
        wakeups.release();
      }
    }
  }

  @Override
  public void removeAbandoned() {
    synchronized (unflushed) {
      unflushed.removeIf(PendingDelivery::isAbandoned);
      flushed.removeIf(PendingDelivery::isAbandoned);
    }
    wakeups.release();
  }

  /** Checks the bucket, so that the status shows a wrong setting long before the first roll. */
  @Override
  public void connectEagerly() {
    isCheckDue = true;
    wakeups.release();
  }

  @Override
  public void updateSettings(JsonNode sink) {
    thread.updateSettings(sink);
    connectEagerly();
  }

  @Override
  public @Nullable String getError() {
    String error = thread.getError();
    return error == null && isWaitingForBudget ? ConnectionQuota.WAITING_STATUS : error;
  }

  @Override
  public void close() {
    thread.close();
    wakeups.release();
  }

  @Override
  public boolean awaitAdmission() throws InterruptedException {
    if (refreshQueue() || (isCheckDue && quota.hasSpareConnections(1))) {
      isWaitingForBudget = !quota.acquireConnection();
      if (!isWaitingForBudget) {
        return true;
      }
    } else {
      quota.releaseConnection();
      thread.clearError();
      isWaitingForBudget = false;
    }
    if (!thread.isClosed()) {
      wakeups.acquire();
    }
    return false;
  }

  @Override
  public void releaseAdmission() {
    quota.releaseConnection();
  }

  @Override
  public boolean isTurnOver() {
    return quota.isTurnOver()
        || quota.blocksSmallerUser()
        || (thread.getError() != null && quota.blocksSiblingBuffer());
  }

  @Override
  public void runSession(Session session) throws Exception {
    discardPlans();
    try (ObjectUploader uploader = new ObjectUploader(session, secrets)) {
      if (isCheckDue && !refreshQueue()) {
        uploader.checkBucket();
        session.reportSuccess();
      }
      isCheckDue = false;
      session.endWait();
      long lastWriteNanos = System.nanoTime();
      do {
        session.checkCurrent();
        if (refreshQueue() || uploader.hasUploads()) {
          writePlan(session, uploader);
          lastWriteNanos = System.nanoTime();
        } else {
          quota.releaseBuffer();
          session.reportSuccess();
          waitForWakeup();
        }
      } while (!isTurnOver() && System.nanoTime() - lastWriteNanos < IDLE_NANOS);
      uploader.finishUploads();
    }
  }

  /** Encodes the next plan while the previous one is uploaded, or else finishes that. */
  private void writePlan(Session session, ObjectUploader uploader)
      throws IOException, InterruptedException {
    ObjectPlan plan = reservePlan(session, uploader);
    lastPlanBytes = plan.getEstimatedBytes();
    List<PendingObject> objects = plan.listObjects();
    String rejection = plan.getRejection();
    if (!objects.isEmpty() || uploader.hasUploads()) {
      boolean hasKeptPermits =
          objects.isEmpty() ? uploader.finishUploads() : uploader.startUploads(objects);
      if (!hasKeptPermits) {
        discardPlans();
      }
    } else if (rejection != null) {
      session.reportFailure(new IOException(rejection));
    } else {
      waitForWakeup();
    }
  }

  /**
   * Waits only for the smallest plan and without uploads, because larger users yield to no more
   * than they hold.
   */
  private ObjectPlan reservePlan(Session session, ObjectUploader uploader)
      throws InterruptedException {
    quota.releaseBuffer();
    long uploadBytes = uploader.hasUploads() ? lastPlanBytes : 0;
    long maxBytes =
        (quota.getAvailableBufferBytes() - lastFixedBytes)
            / (CONCURRENT_PLAN_COUNT + ENCODER_MEMORY_FACTOR);
    ObjectPlan plan =
        new ObjectPlan(queue, template, Math.clamp(maxBytes, MIN_PLAN_BYTES, MAX_PLAN_BYTES));
    lastFixedBytes = plan.getFixedEncoderBytes();
    if (quota.acquireBuffer(uploadBytes + getRequiredBytes(plan))) {
      return plan;
    }
    quota.releaseBuffer();
    var _ = quota.acquireBuffer(uploadBytes);
    uploader.finishUploads();
    quota.releaseBuffer();
    discardPlans();
    refreshQueue();
    plan = new ObjectPlan(queue, template, MIN_PLAN_BYTES);
    acquireBuffer(session, getRequiredBytes(plan));
    return plan;
  }

  private static long getRequiredBytes(ObjectPlan plan) {
    return plan.getEstimatedBytes()
        + plan.getFixedEncoderBytes()
        + ENCODER_MEMORY_FACTOR
            * Math.min(plan.getEstimatedBytes(), ParquetEncoder.ROW_GROUP_BYTES);
  }

  private void acquireBuffer(Session session, long sizeBytes) throws InterruptedException {
    while (!quota.acquireBuffer(sizeBytes)) {
      isWaitingForBudget = true;
      waitForWakeup();
      session.checkCurrent();
    }
    isWaitingForBudget = false;
  }

  private void discardPlans() {
    queue.forEach(pending -> pending.setPlannedRowCount(0));
  }

  /**
   * Takes the flushed deliveries, drops the finished ones, and returns whether any may be written.
   */
  private boolean refreshQueue() {
    wakeups.drainPermits();
    synchronized (unflushed) {
      queue.addAll(flushed);
      flushed.clear();
    }
    queue.removeIf(pending -> pending.isComplete() || pending.isAbandoned());
    return queue.stream().anyMatch(PendingDelivery::isPermitted);
  }

  private void waitForWakeup() throws InterruptedException {
    var _ = wakeups.tryAcquire(SessionThread.POLL_MILLIS, TimeUnit.MILLISECONDS);
  }
}

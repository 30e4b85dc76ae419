package dev.penstock.connectors.s3;

import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.session.SessionThread.Session;
import dev.penstock.core.connector.SinkConnection;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;

/**
 * Encodes objects on a session's thread, and uploads several at a time. A retry has the key and the
 * bytes of the first attempt, and no other upload has that key.
 */
final class ObjectUploader implements AutoCloseable {
  private static final int MAX_UPLOAD_COUNT = 8;
  private static final int MAX_TIMEOUT_DOUBLING_COUNT = 5;

  private record Upload(PendingObject object, String key, ObjectBody body, Future<?> result) {}

  private final Session session;
  private final S3Settings settings;
  private final BucketClient client;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Queue<Upload> uploads = new ArrayDeque<>();
  private long lastNameMillis;

  ObjectUploader(Session session, SecretResolver secrets) {
    this.session = session;
    settings = S3Settings.read(session.getProperties());
    client = new BucketClient(settings, secrets, session.getCredentials().tls());
  }

  /** See {@link BucketClient#checkBucket}. */
  void checkBucket() throws ExecutionException, InterruptedException, TimeoutException {
    session.waitFor(
        executor.submit(() -> {
          client.checkBucket();
          return true;
        }));
  }

  /**
   * Encodes the objects of a plan and starts their uploads, once those of the previous plan have
   * finished. Returns false if an object has lost a permit. Then no upload is in progress, and all
   * incomplete rows need a new plan.
   */
  boolean startUploads(List<PendingObject> objects) throws IOException, InterruptedException {
    for (int i = 0; i < objects.size(); i++) {
      PendingObject object = objects.get(i);
      ObjectBody body =
          object.encodeBody(
              session
                  .getProperties()
                  .readValue(SinkConnection.FORMER_UNIT_PROPERTY)
                  .asString(settings.timestampUnit()));
      boolean mayContinue =
          i == 0
              ? finishUploads()
              : uploads.size() < MAX_UPLOAD_COUNT || finishUpload(uploads.remove());
      if (!mayContinue || !object.isPermitted()) {
        finishUploads();
        return false;
      }
      lastNameMillis = Math.max(lastNameMillis + (i == 0 ? 1 : 0), System.currentTimeMillis());
      uploads.add(
          startUpload(object, object.generateKey(Instant.ofEpochMilli(lastNameMillis)), body));
    }
    return true;
  }

  boolean hasUploads() {
    return !uploads.isEmpty();
  }

  /**
   * Waits for every upload, with retries, and acknowledges its rows. Returns false if one has lost
   * a permit before a retry, so that its rows remain incomplete.
   */
  boolean finishUploads() throws InterruptedException {
    boolean areAllStored = true;
    while (hasUploads()) {
      areAllStored &= finishUpload(uploads.remove());
    }
    return areAllStored;
  }

  @Override
  public void close() {
    executor.shutdownNow();
    client.close();
  }

  private Upload startUpload(PendingObject object, String key, ObjectBody body) {
    String contentType = object.getContentType();
    return new Upload(
        object,
        key,
        body,
        executor.submit(() -> {
          client.putObject(key, contentType, body);
          return true;
        }));
  }

  private boolean finishUpload(Upload first) throws InterruptedException {
    int timeoutCount = 0;
    for (Upload upload = first; ; upload = startUpload(first.object, first.key, first.body)) {
      session.startWait("uploading " + upload.key);
      try {
        waitForResult(upload, 1 << Math.min(timeoutCount, MAX_TIMEOUT_DOUBLING_COUNT));
        // The engine reads the error when it handles the acknowledgement.
        session.reportSuccess();
        upload.object.acknowledgeRows();
        return true;
      } catch (ExecutionException | TimeoutException e) {
        upload.result.cancel(true);
        timeoutCount += e instanceof TimeoutException ? 1 : 0;
        session.reportFailure(e);
      }
      session.checkCurrent();
      if (!upload.object.isPermitted()) {
        return false;
      }
    }
  }

  /**
   * Waits for {@code timeoutFactor} times the timeout, so that a slow link still makes progress.
   */
  private void waitForResult(Upload upload, int timeoutFactor)
      throws ExecutionException, InterruptedException, TimeoutException {
    for (int expiryCount = 1; ; expiryCount++) {
      try {
        session.waitFor(upload.result);
        return;
      } catch (TimeoutException e) {
        if (expiryCount == timeoutFactor) {
          throw e;
        }
      }
    }
  }
}

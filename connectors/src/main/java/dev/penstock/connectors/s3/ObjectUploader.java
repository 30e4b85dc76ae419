package dev.penstock.connectors.s3;

import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.session.SessionThread.Session;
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
   * Stores the objects and acknowledges their rows, with retries. It skips an object that has lost
   * a permit, so its rows remain for the next plan.
   */
  void writeObjects(List<PendingObject> objects) throws IOException, InterruptedException {
    for (PendingObject object : objects) {
      if (uploads.size() == MAX_UPLOAD_COUNT) {
        finishUpload(uploads.remove());
      }
      ObjectBody body = object.encodeBody(settings.usesMicroseconds());
      if (object.isPermitted()) {
        lastNameMillis =
            Math.max(lastNameMillis + (uploads.isEmpty() ? 1 : 0), System.currentTimeMillis());
        uploads.add(
            startUpload(object, object.generateKey(Instant.ofEpochMilli(lastNameMillis)), body));
      }
    }
    while (!uploads.isEmpty()) {
      finishUpload(uploads.remove());
    }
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

  private void finishUpload(Upload first) throws InterruptedException {
    int timeoutCount = 0;
    for (Upload upload = first; ; upload = startUpload(first.object, first.key, first.body)) {
      session.startWait("uploading " + upload.key);
      try {
        waitForResult(upload, 1 << Math.min(timeoutCount, MAX_TIMEOUT_DOUBLING_COUNT));
        // The engine reads the error when it handles the acknowledgement.
        session.reportSuccess();
        upload.object.acknowledgeRows();
        return;
      } catch (ExecutionException | TimeoutException e) {
        upload.result.cancel(true);
        timeoutCount += e instanceof TimeoutException ? 1 : 0;
        session.reportFailure(e);
      }
      session.checkCurrent();
      if (!upload.object.isPermitted()) {
        return;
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

package dev.penstock.server.backup;

import dev.penstock.runtime.system.PendingReplies;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** The blocking calls and the randomness of a backup or a restore, which a simulator replaces. */
public interface BackupRuntime {
  BackupRuntime SYSTEM =
      new BackupRuntime() {
        @Override
        public <T> T awaitReply(CompletableFuture<T> reply) throws IOException {
          return PendingReplies.awaitReply(reply);
        }

        @Override
        public void sleepFor(Duration duration) {
          LockSupport.parkNanos(duration.toNanos());
        }

        @Override
        public long generateRandomLong() {
          return new SecureRandom().nextLong();
        }
      };

  /** Waits for {@code reply}. Its failure is the cause of the exception. */
  <T> T awaitReply(CompletableFuture<T> reply) throws IOException;

  void sleepFor(Duration duration);

  long generateRandomLong();
}

package dev.penstock.ingest;

import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What each pipeline's requests use on one server. An account lasts as long as a connection or a
 * request refers to it. Thread-safe.
 */
final class PipelineAccounts {
  private static final long MEMORY_BUDGET_BYTES = 128L << 20;
  private static final long RECEIVE_WINDOW_BYTES = 2 << 20;

  /** One pipeline's limits. */
  record Account(
      String pipeline,
      MemoryBudget memory,
      AdmissionWindow window,
      AdmissionWindow receiveWindow) {}

  private final AtomicLong usedBytes = new AtomicLong();

  /** Each key is the instance that its account holds. */
  private final Map<String, WeakReference<Account>> accounts = new WeakHashMap<>();

  /** {@code ingestorId} is as the source has sent it, and need not be valid. */
  synchronized Account getAccount(String ingestorId) {
    String pipeline = ingestorId.substring(0, Math.max(0, ingestorId.indexOf('.')));
    WeakReference<Account> reference = accounts.get(pipeline);
    Account account = reference == null ? null : reference.get();
    if (account == null) {
      account =
          new Account(
              pipeline,
              new MemoryBudget(MEMORY_BUDGET_BYTES, usedBytes),
              new AdmissionWindow(System::nanoTime),
              AdmissionWindow.createFairWindow(RECEIVE_WINDOW_BYTES));
      accounts.remove(pipeline);
      accounts.put(pipeline, new WeakReference<>(account));
    }
    return account;
  }

  long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns the number of requests that wait for admission, for each pipeline that has any. */
  synchronized Map<String, Integer> countWaitingRequests() {
    Map<String, Integer> counts = new TreeMap<>();
    for (WeakReference<Account> reference : accounts.values()) {
      Account account = reference.get();
      int count =
          account == null
              ? 0
              : account.window.getWaitingCount() + account.receiveWindow.getWaitingCount();
      if (account != null && count > 0) {
        counts.put(account.pipeline, count);
      }
    }
    return counts;
  }
}

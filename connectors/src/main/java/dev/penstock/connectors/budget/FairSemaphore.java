package dev.penstock.connectors.budget;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A server's supply of one resource. An account may hold no more than remains free, so the largest
 * user waits first and leaves room for the others. Waiting accounts are served in turn, and each
 * account's requests in order. Thread-safe.
 */
final class FairSemaphore {
  /** Optional uses stop at this fraction of an account's limit. */
  private static final int SPARE_DIVISOR = 4;

  /** A pipeline's failing connectors have an account of their own, apart from its healthy ones. */
  record Account(String pipeline, boolean isFailing) {}

  private final long capacity;
  private final Map<Account, Long> amountsByAccount = new HashMap<>();
  private final SequencedMap<Account, SequencedSet<Permit>> waitersByAccount =
      new LinkedHashMap<>();
  private long freeAmount;

  FairSemaphore(long capacity) {
    this.capacity = capacity;
    freeAmount = capacity;
  }

  /**
   * Requests {@code amount}, or the whole capacity if that is less.
   *
   * @param onGranted runs on any thread, and only if the permit was not granted at once
   */
  synchronized Permit acquire(Account account, long amount, Runnable onGranted) {
    Permit permit = new Permit(account, Math.min(amount, capacity), onGranted);
    if (!waitersByAccount.containsKey(account) && canGrant(permit)) {
      grant(permit);
    } else {
      waitersByAccount.computeIfAbsent(account, _ -> new LinkedHashSet<>()).add(permit);
    }
    return permit;
  }

  /** Returns how much {@code account} may take for a use that it could do without. */
  synchronized long getSpareAmount(Account account) {
    return waitersByAccount.containsKey(account)
        ? 0
        : Math.max(0, freeAmount / SPARE_DIVISOR - getHeldAmount(account));
  }

  /** Returns the largest amount that {@code account} could be granted now. */
  synchronized long getAvailableAmount(Account account) {
    return Math.max(0, freeAmount - getHeldAmount(account));
  }

  private long getHeldAmount(Account account) {
    return amountsByAccount.getOrDefault(account, 0L);
  }

  private boolean canGrant(Permit permit) {
    return getHeldAmount(permit.account) + permit.amount <= freeAmount;
  }

  private void grant(Permit permit) {
    addAmount(permit.account, permit.amount);
    permit.isGranted = true;
  }

  private void addAmount(Account account, long delta) {
    freeAmount -= delta;
    amountsByAccount.merge(account, delta, (held, _) -> held + delta == 0 ? null : held + delta);
  }

  private void removeWaiter(Permit permit) {
    Set<Permit> waiters = Objects.requireNonNull(waitersByAccount.get(permit.account));
    waiters.remove(permit);
    if (waiters.isEmpty()) {
      waitersByAccount.remove(permit.account);
    }
  }

  private List<Permit> grantWaiters() {
    List<Permit> granted = new ArrayList<>(0);
    for (Permit next; (next = findGrantableWaiter()) != null; ) {
      waitersByAccount.putLast(
          next.account, Objects.requireNonNull(waitersByAccount.get(next.account)));
      removeWaiter(next);
      grant(next);
      granted.add(next);
    }
    return granted;
  }

  private @Nullable Permit findGrantableWaiter() {
    if (freeAmount > 0) {
      for (SequencedSet<Permit> waiters : waitersByAccount.values()) {
        if (canGrant(waiters.getFirst())) {
          return waiters.getFirst();
        }
      }
    }
    return null;
  }

  /** An amount that is held or awaited. */
  final class Permit {
    private final Account account;
    private final long amount;
    private final Runnable onGranted;
    private volatile boolean isGranted;
    private boolean isReleased;

    private Permit(Account account, long amount, Runnable onGranted) {
      this.account = account;
      this.amount = amount;
      this.onGranted = onGranted;
    }

    boolean isGranted() {
      return isGranted;
    }

    /** Returns whether the holder's own account waits for more. */
    boolean hasWaitingSibling() {
      synchronized (FairSemaphore.this) {
        return isGranted && waitersByAccount.containsKey(account);
      }
    }

    /** Returns whether an account waits that would then hold no more than the holder's. */
    boolean blocksSmallerUser() {
      synchronized (FairSemaphore.this) {
        return isGranted
            && waitersByAccount.values().stream()
                .map(SequencedSet::getFirst)
                .anyMatch(waiter ->
                    getHeldAmount(waiter.account) + waiter.amount <= getHeldAmount(account));
      }
    }

    /** Returns the amount, or stops waiting for it. Further calls have no effect. */
    void release() {
      List<Permit> granted;
      synchronized (FairSemaphore.this) {
        if (isReleased) {
          return;
        }
        isReleased = true;
        if (isGranted) {
          addAmount(account, -amount);
        } else {
          removeWaiter(this);
        }
        granted = grantWaiters();
      }
      granted.forEach(permit -> permit.onGranted.run());
    }
  }
}

package dev.penstock.operator.state;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The memory of all state tables of this process. Thread-safe.
 *
 * <p>Pages of {@link #PAGE_BYTES} are outside the heap, so that a large state neither starts
 * marking cycles nor enlarges the young generation. A background thread zeroes them ahead of use,
 * which keeps page faults off the event loop. They are reused, and never returned to the system.
 */
final class PagePool {
  /** The size of a huge page. */
  static final int PAGE_BYTES = 2 << 20;

  /**
   * The first 4 MiB of every table and generation are in smaller pages, which together could fill
   * the heap.
   */
  private static final int MIN_NATIVE_BYTES = 32 << 10;

  private static final int PAGES_PER_ALLOCATION = 32;
  private static final int ZEROED_PAGE_COUNT = 6;
  private static final Executor ZEROING_THREAD =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("state-pages").daemon().factory());
  private static final ArrayDeque<UnsafeBuffer> FREE_PAGES = new ArrayDeque<>();
  private static final ArrayDeque<CompletableFuture<UnsafeBuffer>> ZEROED_PAGES =
      new ArrayDeque<>();

  private PagePool() {}

  /** Pages start small and add at most a half, so that a table with few keys is small. */
  static int getNextPageBytes(long allocatedBytes, int minBytes) {
    return Math.max(minBytes, (int) Math.min(Long.highestOneBit(allocatedBytes) / 2, PAGE_BYTES));
  }

  /**
   * Returns a page of zeros. It is outside the heap if {@code sizeBytes} is {@link #PAGE_BYTES}, or
   * if it is not small and the caller {@code isAlwaysReleased}.
   */
  static UnsafeBuffer allocatePage(int sizeBytes, boolean isAlwaysReleased) {
    if (sizeBytes == PAGE_BYTES) {
      return takeZeroedPage().join();
    }
    if (!isAlwaysReleased || sizeBytes < MIN_NATIVE_BYTES) {
      return new UnsafeBuffer(new byte[sizeBytes]);
    }
    UnsafeBuffer page = new UnsafeBuffer(UnsafeApi.allocateMemory(sizeBytes), sizeBytes);
    page.setMemory(0, sizeBytes, (byte) 0);
    return page;
  }

  /** Makes {@code page} empty, so that any further access throws, and reuses its memory. */
  static synchronized void releasePage(UnsafeBuffer page) {
    if (page.capacity() == PAGE_BYTES) {
      FREE_PAGES.push(new UnsafeBuffer(page.addressOffset(), PAGE_BYTES));
    } else if (page.byteArray() == null) {
      UnsafeApi.freeMemory(page.addressOffset());
    }
    page.wrap(new byte[0]);
  }

  private static synchronized CompletableFuture<UnsafeBuffer> takeZeroedPage() {
    while (ZEROED_PAGES.size() <= ZEROED_PAGE_COUNT) {
      if (FREE_PAGES.isEmpty()) {
        long address =
            BitUtil.align(
                UnsafeApi.allocateMemory((PAGES_PER_ALLOCATION + 1L) * PAGE_BYTES), PAGE_BYTES);
        for (long i = 0; i < PAGES_PER_ALLOCATION; i++) {
          FREE_PAGES.add(new UnsafeBuffer(address + i * PAGE_BYTES, PAGE_BYTES));
        }
      }
      UnsafeBuffer page = FREE_PAGES.pop();
      ZEROED_PAGES.add(
          CompletableFuture.supplyAsync(
              () -> {
                page.setMemory(0, PAGE_BYTES, (byte) 0);
                return page;
              },
              ZEROING_THREAD));
    }
    return ZEROED_PAGES.remove();
  }
}

package dev.penstock.client;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the requests to one partition from some request on. Links point only to later
 * requests, so a link is garbage once the earlier requests have outcomes. Not thread-safe.
 */
final class RequestChain {
  private @Nullable Supplier<List<Object>> keys;
  private @Nullable RequestChain next;

  /** Adds a request to this end of the chain, and returns the new end. Null means any key. */
  RequestChain appendRequest(@Nullable Supplier<List<Object>> requestKeys) {
    keys = requestKeys;
    next = new RequestChain();
    return next;
  }

  /** Returns a test for the keys that the requests so far may have. */
  Predicate<Object> createKeyFilter() {
    Set<Object> allKeys = new HashSet<>();
    for (RequestChain link = this; link.next != null; link = link.next) {
      if (link.keys == null) {
        return _ -> true;
      }
      allKeys.addAll(link.keys.get());
    }
    return allKeys::contains;
  }
}

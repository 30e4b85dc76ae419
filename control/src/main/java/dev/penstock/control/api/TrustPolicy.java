package dev.penstock.control.api;

import java.util.List;
import java.util.stream.Stream;

/**
 * What operators have added to, and revoked from, the certificates that servers trust. It only
 * grows, so copies merge in any order and an old one cannot undo a revocation.
 *
 * @param authorities PEM text, sorted
 * @param revokedFingerprints the SHA-256 hashes of authorities and servers' certificates, sorted
 */
public record TrustPolicy(List<String> authorities, List<String> revokedFingerprints) {
  public static final TrustPolicy EMPTY = new TrustPolicy(List.of(), List.of());

  public TrustPolicy merge(TrustPolicy other) {
    return new TrustPolicy(
        mergeSorted(authorities, other.authorities),
        mergeSorted(revokedFingerprints, other.revokedFingerprints));
  }

  private static List<String> mergeSorted(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().sorted().toList();
  }
}

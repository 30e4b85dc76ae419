package dev.penstock.graph;

import dev.penstock.core.connector.Connectors;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The id suffixes that changes have assigned to a node.
 *
 * @param declared an emitter's {@code idSuffix}, which applies to all ingestors
 * @param byIngestor by ingestor key; it omits every empty suffix
 */
public record IdSuffixes(@Nullable String declared, Map<Long, FlowSuffixes> byIngestor) {
  public static final String SYNTAX =
      "an empty string, or '/', a letter and up to 200 letters, digits and characters of '_.:-', except /late, /m and /w with an optional number";

  /** Excludes what steps and the replay of a message append. */
  private static final Pattern SUFFIX =
      Pattern.compile("|/(?!(?:late|m|w)\\d*$)[A-Za-z][\\w.:-]{0,200}");

  public static boolean isValid(String suffix) {
    return SUFFIX.matcher(suffix).matches();
  }

  /** Returns a text that is equal for the destinations in which outputs must have distinct ids. */
  public static String getScope(String destination) {
    return Connectors.removeBrokers(Connectors.getIdScope(destination));
  }

  FlowSuffixes getSuffixes(long ingestorKey) {
    FlowSuffixes suffixes = byIngestor.getOrDefault(ingestorKey, FlowSuffixes.NONE);
    return declared == null ? suffixes : suffixes.withEmitterSuffix(declared);
  }
}

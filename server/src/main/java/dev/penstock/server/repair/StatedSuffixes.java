package dev.penstock.server.repair;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The id suffixes that a repair states.
 *
 * @param emitterSuffix its {@code idSuffix}
 * @param suffixesByInput its {@code inputSuffixes}
 */
public record StatedSuffixes(@Nullable String emitterSuffix, Map<String, String> suffixesByInput) {}

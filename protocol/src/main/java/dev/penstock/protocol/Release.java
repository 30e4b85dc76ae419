package dev.penstock.protocol;

/**
 * What a server's build can do. A <em>feature level</em> is a set of formats and behavior, and a
 * cluster uses one at a time. Code that an older release would misread or contradict must check the
 * cluster's level.
 *
 * @param minFeatureLevel the lowest level at which it can run. For a rolling upgrade, the previous
 *     release must have it
 * @param maxFeatureLevel the level that finalizing an upgrade to it commits
 */
public record Release(String version, int minFeatureLevel, int maxFeatureLevel) {
  /** The level of release 0.2.0, and of a cluster whose data release 0.1.0 wrote. */
  public static final int FIRST_FEATURE_LEVEL = 1;

  public static final Release CURRENT = new Release("0.5.0", 4, 4);

  /** Stands for a server that last registered before releases were recorded. */
  public static final Release UNRECORDED = new Release("0.1.0", 0, 0);

  public boolean supportsLevel(int featureLevel) {
    return featureLevel >= minFeatureLevel && featureLevel <= maxFeatureLevel;
  }

  /** Returns why this release cannot run at {@code featureLevel}, and what to do. */
  public String describeMismatch(int featureLevel) {
    return "The cluster has featureLevel=%d, but version %s supports levels %d to %d; %s"
        .formatted(
            featureLevel,
            version,
            minFeatureLevel,
            maxFeatureLevel,
            featureLevel > maxFeatureLevel
                ? "a finalized upgrade cannot be undone, so install the newer release"
                : "upgrade to each release in between, and run admin finalize-upgrade after each");
  }
}

package dev.penstock.client;

import dev.penstock.core.data.RestoreGap;
import java.util.List;

/**
 * The periods whose acknowledged records a cluster may lack, because it was restored from a backup.
 *
 * @param gaps oldest first
 * @param reportedNanos when the server sent this, by the cluster's wall clock
 */
public record RestoreHistory(List<RestoreGap> gaps, long reportedNanos) {}

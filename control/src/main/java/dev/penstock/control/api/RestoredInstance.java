package dev.penstock.control.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a log or task of a backup will run.
 *
 * @param nodeId empty for a dead-letter log
 * @param generation above every generation that the id has had, here or before the backup
 * @param replicas empty for a task without a log
 */
public record RestoredInstance(
    long id,
    String nodeId,
    long generation,
    String primary,
    List<String> replicas,
    @Nullable String preferred,
    long anchorId) {}

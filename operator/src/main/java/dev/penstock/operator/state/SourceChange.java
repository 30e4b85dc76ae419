package dev.penstock.operator.state;

import java.util.List;

/**
 * The connection of {@code source} to a window or sort, or its disconnection.
 *
 * @param successors the nodes that continue a disconnected source; empty if it has ended
 */
public record SourceChange(SourceNode source, boolean isConnected, List<SourceNode> successors) {}

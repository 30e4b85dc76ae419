package dev.penstock.graph;

/**
 * A definition that a change puts, and that the node has had in an earlier revision.
 *
 * @param expressionVersion the node's version when it last had that definition
 * @param isSameNode whether the node's id has been in the graph ever since
 */
public record Restoration(int expressionVersion, boolean isSameNode) {}

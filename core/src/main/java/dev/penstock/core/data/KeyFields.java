package dev.penstock.core.data;

import java.util.List;

/** The fields of a node's output that hold the ingestor's key: its own field, and copies of it. */
public record KeyFields(List<String> names) {}

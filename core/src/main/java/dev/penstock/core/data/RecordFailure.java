package dev.penstock.core.data;

/** A record on which a node failed: its {@code _id}, the cause, and its fields as a JSON object. */
public record RecordFailure(String id, long revision, String error, String dataJson) {}

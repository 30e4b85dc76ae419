package dev.penstock.slice;

public record StreamBarrier(
    Barrier barrier,
    java.util.List<Long> inputKeys,
    dev.penstock.graph.StreamChange.Release release,
    long previousRevision,
    boolean endsStream) {}

package dev.penstock.control.upgrade;

import dev.penstock.control.state.Command;

/** A consensus entry of the releases before 0.4.0, which logged commands instead of decisions. */
public record LogEntry(long term, long sequence, Command command) {}

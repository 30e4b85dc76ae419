package dev.penstock.engine.api;

import dev.penstock.slice.CursorKey;

/** A task's claim to an unfinished cursor. */
public record Claim(CursorKey key, long generation) {}

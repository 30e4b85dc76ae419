package dev.penstock.control.api;

import dev.penstock.slice.SliceItem;
import java.util.List;

/** A summary of the control state that the leader has captured for a backup. */
public record CapturedState(long revision, List<SliceItem.Location> logs) {}

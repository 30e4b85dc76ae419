package dev.penstock.engine.task;

import dev.penstock.engine.transfer.StateHandover;

/** What the parts of the task of one stateful junction share. */
record JunctionServices(
    JunctionRunner runner,
    JunctionState state,
    InputWatermark watermark,
    ResultWriter results,
    LogCapacity capacity,
    StateHandover handover) {
  /** Has the inputs asked for their time when the next window is due. Call it after each result. */
  void requestDueTime() {
    watermark.requestTime(state.getEarliestDueNanos());
  }
}

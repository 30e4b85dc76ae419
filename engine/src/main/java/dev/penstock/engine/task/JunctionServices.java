package dev.penstock.engine.task;

/** What the parts of the task of one stateful junction share. */
record JunctionServices(
    JunctionRunner runner,
    JunctionState state,
    InputWatermark watermark,
    ResultWriter results,
    LogCapacity capacity) {
  /** Has the inputs asked for their time when the next window is due. Call it after each result. */
  void requestDueTime() {
    watermark.requestTime(state.getEarliestDueNanos());
  }
}

package dev.penstock.core.connector;

/** A connection that is opened for an emitter before its task starts. */
public interface SinkReservation {
  /** Holds no connection. */
  SinkReservation NONE =
      new SinkReservation() {
        @Override
        public boolean isConnecting() {
          return false;
        }

        @Override
        public void close() {}
      };

  /** Returns whether the first connection attempt has neither succeeded nor failed yet. */
  boolean isConnecting();

  /** Closes the connection, unless the emitter has opened the sink meanwhile. Call it once. */
  void close();
}

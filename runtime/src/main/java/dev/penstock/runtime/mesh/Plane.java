package dev.penstock.runtime.mesh;

/**
 * Which of a server's two meshes a connection belongs to. Both share one port, so a connection
 * starts with its plane's {@link #preamble}, ahead of the TLS handshake.
 */
public enum Plane {
  /** Liveness, consensus and slices, on the supervisor thread. */
  CONTROL('C'),
  /** Records and everything else that grows with load, on the shard's thread. */
  DATA('D');

  final byte preamble;

  Plane(char preamble) {
    this.preamble = (byte) preamble;
  }
}

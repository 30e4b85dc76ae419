package dev.penstock.connectors.delivery;

import dev.penstock.client.protocol.HostAddresses;
import io.netty.channel.Channel;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The address of a host name that one connection uses. Confined to the connection's thread. */
public final class PeerAddress {
  private static final long LOOKUP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final InetSocketAddress endpoint;
  private @Nullable InetAddress address;
  private long lookupNanos = System.nanoTime();
  private volatile boolean isLookupRunning;
  private volatile boolean isStale;

  public PeerAddress(InetSocketAddress endpoint) {
    this.endpoint = endpoint;
  }

  public void recordConnection(Channel channel) {
    if (NetUtil.createByteArrayFromIpAddressString(endpoint.getHostString()) == null
        && channel.remoteAddress() instanceof InetSocketAddress remote) {
      address = remote.getAddress();
    }
  }

  /** Makes the next connection use the name's next address. */
  public void reportFailure() {
    if (address != null) {
      HostAddresses.reportFailure(endpoint, address);
    }
  }

  /**
   * Returns whether the name is known to have lost this address, and starts a lookup in the
   * background if one is due.
   */
  public boolean checkStale() {
    InetAddress current = address;
    if (current != null
        && !isLookupRunning
        && System.nanoTime() - lookupNanos > LOOKUP_INTERVAL_NANOS) {
      lookupNanos = System.nanoTime();
      isLookupRunning = true;
      Thread.startVirtualThread(() -> resolveName(current));
    }
    return isStale;
  }

  private void resolveName(InetAddress current) {
    try {
      isStale = !List.of(InetAddress.getAllByName(endpoint.getHostString())).contains(current);
    } catch (UnknownHostException _) {
      // An outage of the name server must not end a working connection.
    } finally {
      isLookupRunning = false;
    }
  }
}

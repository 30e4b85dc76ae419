package dev.penstock.connectors.http;

import dev.penstock.client.protocol.HostAddresses;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * The JDK's client for one host, at the address that {@link HostAddresses} selects. By itself it
 * connects only to the first. Needs {@code jdk.httpclient.allowRestrictedHeaders=host}.
 * Thread-safe.
 */
public final class FailoverHttpClient implements AutoCloseable {
  private final HttpClient.Builder builder;
  private final HttpClient client;

  /** For URIs with an address. It sends and verifies the host's name. Guarded by this. */
  private @Nullable HttpClient addressClient;

  public FailoverHttpClient(HttpClient.Builder builder) {
    this.builder = builder;
    client = builder.build();
  }

  /**
   * Blocks for at most {@code timeoutNanos}. After a failure, the next call uses the next address.
   */
  public <T> HttpResponse<T> sendRequest(
      HttpRequest request, HttpResponse.BodyHandler<T> handler, long timeoutNanos)
      throws ExecutionException, InterruptedException, TimeoutException {
    URI uri = request.uri();
    int port =
        uri.getPort() >= 0 ? uri.getPort() : uri.getScheme().equalsIgnoreCase("https") ? 443 : 80;
    InetSocketAddress address;
    boolean isFirstAddress;
    try {
      address =
          HostAddresses.resolveAddress(InetSocketAddress.createUnresolved(uri.getHost(), port));
      isFirstAddress = address.getAddress().equals(InetAddress.getByName(uri.getHost()));
    } catch (UnknownHostException _) {
      return waitForResponse(client.sendAsync(request, handler), timeoutNanos);
    }
    try {
      return waitForResponse(
          isFirstAddress
              ? client.sendAsync(request, handler)
              : getAddressClient(uri.getHost()).sendAsync(replaceHost(request, address), handler),
          timeoutNanos);
    } catch (ExecutionException | InterruptedException | TimeoutException e) {
      HostAddresses.reportFailure(address);
      throw e;
    }
  }

  @Override
  public synchronized void close() {
    client.shutdownNow();
    if (addressClient != null) {
      addressClient.shutdownNow();
    }
  }

  private static <T> T waitForResponse(Future<T> response, long timeoutNanos)
      throws ExecutionException, InterruptedException, TimeoutException {
    try {
      return response.get(timeoutNanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException | TimeoutException e) {
      response.cancel(true);
      throw e;
    }
  }

  private synchronized HttpClient getAddressClient(String host) {
    if (addressClient == null) {
      SSLParameters parameters = client.sslParameters();
      parameters.setServerNames(List.of(new SNIHostName(host.replaceFirst("\\.$", ""))));
      addressClient = builder.sslParameters(parameters).build();
    }
    return addressClient;
  }

  private static HttpRequest replaceHost(HttpRequest request, InetSocketAddress address) {
    URI uri = request.uri();
    return HttpRequest.newBuilder(request, (_, _) -> true)
        .uri(
            URI.create(
                uri.getScheme()
                    + "://"
                    + NetUtil.toSocketAddressString(address)
                    + uri.getRawPath()
                    + (uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery())))
        .header("Host", uri.getRawAuthority())
        .build();
  }
}

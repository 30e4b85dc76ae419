package dev.penstock.consensus;

import dev.penstock.runtime.Consensus;
import dev.penstock.runtime.mesh.HostPort;
import dev.penstock.runtime.mesh.MeshNetwork;
import dev.penstock.runtime.system.NettyEventLoop;
import dev.penstock.runtime.tls.TlsIdentity;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One run of a control server whose state is the list of its commands. */
final class TestMember implements Consensus.StateMachine {
  final String name;
  final List<String> commands = new CopyOnWriteArrayList<>();
  final NettyEventLoop loop;
  final NettyEventLoop stateLoop;
  final RatisConsensus consensus;
  final Consensus proxy;
  volatile String leader;
  volatile long term;
  final AtomicInteger restoreCount = new AtomicInteger();
  volatile CompletableFuture<Void> encodingRelease = CompletableFuture.completedFuture(null);

  TestMember(
      TlsIdentity identity,
      Map<String, HostPort> addresses,
      int dataServerCount,
      Path directory,
      boolean bootstrap,
      Consumer<Throwable> failureHandler)
      throws IOException {
    name = identity.getName();
    loop = new NettyEventLoop(name, failureHandler);
    stateLoop = new NettyEventLoop(name + "-state", failureHandler);
    MeshNetwork network = new MeshNetwork(loop, identity, addresses.get(name));
    var options =
        new RatisConsensus.Options(directory, List.copyOf(addresses.keySet()), bootstrap, 50);
    consensus =
        loop.call(() -> {
          addresses.forEach(network::setAddress);
          addresses.keySet().forEach(network::monitorServer);
          for (int index = 0; index < dataServerCount; index++) {
            network.setAddress("data" + index, addresses.get(name));
          }
          return new RatisConsensus(loop, network, options);
        });
    network.listen(addresses.get(name).resolve());
    proxy = new ConsensusProxy(consensus, loop, stateLoop);
    stateLoop.execute(() -> proxy.start(this));
  }

  void propose(String command, Runnable onUnknown) {
    stateLoop.execute(() -> proxy.propose(command.getBytes(StandardCharsets.UTF_8), onUnknown));
  }

  boolean confirmLeadership() {
    CompletableFuture<Boolean> confirmed = new CompletableFuture<>();
    stateLoop.execute(() -> proxy.confirmLeadership(confirmed::complete));
    return confirmed.join();
  }

  boolean confirmWithoutProxy() {
    CompletableFuture<Boolean> confirmed = new CompletableFuture<>();
    loop.execute(() -> consensus.confirmLeadership(confirmed::complete));
    return confirmed.join();
  }

  void transferLeadership() {
    CompletableFuture<Void> done = new CompletableFuture<>();
    loop.execute(() -> consensus.transferLeadership(() -> done.complete(null)));
    done.join();
  }

  void stop() throws IOException {
    consensus.close();
    loop.close();
    stateLoop.close();
  }

  @Override
  public void apply(long index, byte[] command) {
    commands.add(new String(command, StandardCharsets.UTF_8));
  }

  @Override
  public Supplier<byte[]> captureSnapshot() {
    String state = String.join(",", commands);
    return () -> {
      encodingRelease.join();
      return state.getBytes(StandardCharsets.UTF_8);
    };
  }

  @Override
  public void restoreSnapshot(long index, byte[] snapshot) {
    restoreCount.incrementAndGet();
    commands.clear();
    commands.addAll(List.of(new String(snapshot, StandardCharsets.UTF_8).split(",", -1)));
  }

  @Override
  public void onLeaderChanged(String newLeader, long newTerm) {
    term = newTerm;
    leader = newLeader;
  }
}

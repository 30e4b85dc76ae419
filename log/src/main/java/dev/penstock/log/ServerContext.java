package dev.penstock.log;

import dev.penstock.log.storage.LogStore;
import dev.penstock.runtime.EventLoop;

/** What the replicas of one server share. */
record ServerContext(
    EventLoop loop,
    String name,
    long incarnation,
    LogConfig config,
    LogStore store,
    Transport transport,
    Backfiller backfiller,
    LogService.Listener listener) {}

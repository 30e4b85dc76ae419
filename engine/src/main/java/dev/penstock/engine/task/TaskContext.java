package dev.penstock.engine.task;

import dev.penstock.engine.execution.Evaluators;
import dev.penstock.engine.execution.Scheduler;
import dev.penstock.engine.feed.Feeds;
import dev.penstock.engine.link.LeaseRenewer;
import dev.penstock.engine.link.LogLinks;
import dev.penstock.engine.program.Programs;
import dev.penstock.engine.shuffle.ShuffleGroups;
import dev.penstock.engine.state.StoreWorker;
import dev.penstock.engine.transfer.StateExchange;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.Report;
import java.util.function.Consumer;

/** The services of a server that its tasks share. */
record TaskContext(
    EventLoop loop,
    LogLinks links,
    LeaseRenewer leases,
    Feeds feeds,
    Programs programs,
    PredecessorWatches predecessors,
    Scheduler scheduler,
    CongestionMonitor congestion,
    Evaluators evaluators,
    ShuffleGroups shuffles,
    StoreWorker storeWorker,
    StateExchange stateExchange,
    Consumer<Report> reports) {}

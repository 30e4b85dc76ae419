# review-3: live records waited behind a replay

A review of the code found it, and a sink that refused the replayed records showed a wait of 10 s. A replay took its connection from
the emitter's pool, which shares a stream once it has four.

A replay now opens its stream outside that pool, at the cost of one more connection.

Test: `SinkPermitTest.queuesNoPooledDeliveryBehindAnExclusiveOne`.

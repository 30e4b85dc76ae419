# connectors-3, K5: the MQTT source dropped new messages that repeated an earlier value

**Found.** An independent test of the connectors lost 500 of 500 breaker changes after one reconnection. The manual admitted
the loss of a connection's first message.

**Cause.** A message counted as a redelivery if its topic and bytes were among the last 65,536, until an unknown one arrived.

**Fix.** `PublishRewriter` reads the DUP flag and the packet identifier, which the client library hides. A redelivery must
have the flag, equal the latest message with its identifier within 32,768 messages, and precede the connection's new
messages. An earlier attempt matched any stored identifier, which fails once identifiers wrap, and guessed for brokers that
renumber. A removed source also acknowledges a match without the flag if the broker has not reused identifiers, because
Mosquitto omits it after a crash. A new message that has all the marks of a redelivery cannot be told from one; only a broker
that reuses identifiers early can send it. So once a new message's identifier repeats or goes back, a stored marker turns the
filter off for 65,535 messages (`MessageFilterTest.dropsNothingWhileTheBrokerReusesPacketIds`).

**Cost.** Repetitions without those marks are caught only by `identity`.
The handler uses internal classes of the client library.

**Test.** `MosquittoTest.dropsRedeliveriesAndKeepsAnEqualMessageThatWasNeverAppended`, `Mqtt5LinkTest` and
`SourceWriterTest`, in which the test of the old rule is replaced.

**The first reuse.** It has no earlier evidence, but the order gives later evidence. Acknowledgements are in order, so true
redeliveries continue up to the last stored message. The reader now looks ahead (`MessageFilter.previewMessage`), and delivers
matches that deviate or end earlier. They have ended once the broker has answered requests for 2 s and sent nothing. A removed
source acknowledges by the same rule if its messages repeat; for all
messages, that failed `RemovedSourceTest`. So the repetitions of a broker that restarts from an older save are left to `identity`. The
test is `MosquittoTest.deliversEqualMessagesAtTheFirstReuseOfTheirPacketIds`.

**Open, and no fix is possible.** New messages that repeat the whole end of the stored sequence, or as much of it as the buffer holds (`PacketIdReuseTest`).
Take a session whose packet ids have so far been in turn. The source appends a message with id n and sends its PUBACK, and then the connection or the server fails.

1. The PUBACK is lost. The broker sends the message again, with DUP and id n. This is an ordinary failover.
2. The PUBACK arrives. The broker uses the free id n for an equal new message, which is lost with the connection. It sends that again, with DUP and id n.

MQTT allows both, and does not acknowledge a PUBACK. The log and every byte that a source receives are equal in both, and so is the broker's next id. So any rule
that delivers the second gives the first a new id. Storing which PUBACKs a later round trip has confirmed would shorten the window, but the failure can
precede that round trip. Only an early reuse reveals such a broker, and from then on nothing is dropped.

**The default.** A declared `drop` accepts that loss, but an undeclared one had it too. The loss needs a run in which one identity has two
readings: `identity` drops any other repeated run by definition. So without a declaration and without a timestamp in `identity`, `AmbiguityDetector`
decodes the matched run, and makes dead letters of it if a reading changes in it. A removed source leaves such a run unacknowledged.

| Rejected | Why |
| --- | --- |
| Require `redelivery` for every identity without a time | The schema cannot tell `[meter, channel]` from `[meter, counter]`, which is unambiguous. |
| Default to `deliver` there | An identity with a counter would lose the recognition across schema edits, of dead letters and at removal. |
| Deliver the run with a warning | The first fix. An ordinary failover then gave readings second ids. |
| Stop reading until `redelivery` is declared | A failover would stall the source, and the broker's queue would overflow. |

A dead letter is neither a loss nor a second id. The run equals the end of the appended sequence, so each identity's latest value at the sinks is right either way.
The cost is up to one window of dead letters for each failover, until the source declares `redelivery`.
The test is `MosquittoTest.makesDeadLettersOfARepeatedChangeOfOneIdentityWithoutADeclaration`.

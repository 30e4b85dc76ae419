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

**Open.** New messages that repeat the whole end of the stored sequence, or as much of it as the buffer holds (`PacketIdReuseTest`).
The connection then carries the same bytes as after lost acknowledgements, so delivering them would give every true redelivery of
every broker a new id.

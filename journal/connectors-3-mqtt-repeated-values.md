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

**Open.** The first reuse has no earlier evidence (`PacketIdReuseTest`). Only later messages could reveal it, and they may never come.
Delivering it would give every true redelivery of every broker a new id.

**Cost.** Repetitions without those marks are caught only by `identity`.
The handler uses internal classes of the client library.

**Test.** `MosquittoTest.dropsRedeliveriesAndKeepsAnEqualMessageThatWasNeverAppended`, `Mqtt5LinkTest` and
`SourceWriterTest`, in which the test of the old rule is replaced.

# leads-9: the Kafka sink kept writing after its topic became unsafe

**Found.** An independent test lowered `min.insync.replicas` under a running sink.

**Cause.** The topic was checked once per connection.

**Fix.** `TopicMonitor` repeats the check every 5 s on another thread, so an unreachable broker does not stop the writes. A
sink that was idle waits up to 1 s for the result.

**Cost.** A short connection every 5 s. Records can still be written for about 5 s after the edit.

**Test.** `KafkaOffsetsTest.checksASinksTopicAgainWhileItWrites`.

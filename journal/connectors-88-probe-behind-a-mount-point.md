# connectors-88: the size probe reaches subscribers behind a mount point

An independent test of the fix for connectors-22 found it. The broker prefixes the probe's topic, so it no longer starts with `$`, and a wildcard matches it.

**Fix.** Mosquitto's `handle__publish` checks the size at the PUBLISH, but forwards a message of QoS 2 only at its PUBREL. So the probe has QoS 2, and
`PubRelSuppressor` discards the PUBREL. The broker deletes the message with the probe's session. A listener with `max_qos 1` still gets a
probe at QoS 1, because that prevents a loss.

**Cost.** One more use of the client library's internal classes.

**Test.** `MosquittoTest.sendsNoProbeToASubscriberBehindAMountPoint` and `probesABrokerWithoutQos2`.

# Wrong results at the edges of MQTT, Kafka and PostgreSQL

An independent check found losses under default settings that the contract tests had passed.

## MQTT

**Receive Maximum.** The source set none, because Mosquitto 2.0.11 exceeds any. Version 2.0.20 then applies its own limit of
20, and a healthy source received 8,634 of 30,000 messages. The source now sends 65,534; the library omits 65,535. That
broke the last connection of a removed source on 2.0.11, which then sent 70,000 messages at once: the library disconnected
before the broker had read the ten PUBACKs, without end. That connection now reads unknown messages slowly.

**What a repetition is.**

| Rule | Outcome |
| --- | --- |
| Equal `identity` fields | The old rule. It dropped corrections, and the second occurrence of the hour that repeats. |
| Equal in every field | Rejected on paper: of the values 5, 7, 5 the last is dropped, so the sink ends with the wrong one. |
| Equal to the latest reading with that identity | Chosen. A broker's redelivery of 5, 7 would pass it, so known messages are still dropped by hash, but only at the start of a connection. The library does not expose the DUP flag. |

A meter that reads 0 at both occurrences of 02:00 sends the same bytes twice, so that hour is exempt.

**Invalid properties.** The library disconnects on a Response Topic with a wildcard, which Mosquitto 2.0.11 forwards. It has no
hook before its decoder. A client of our own on Netty's codec would accept it, at the cost of maintaining one for the fault
of an old broker. The session continues in 3.1.1 for a period instead.

**The broker's drops.** Mosquitto's counter covers all clients, and one abandoned session raises it for ever. A dead letter
for each rise would be noise, so a rise is a warning, and a dead letter only if the source was disconnected or behind. The
subscription uses the connector's own connection, because `use_username_as_clientid` makes a second one end the first.

## Kafka

Offsets are stored with their leader epoch, so the consumer's own validation finds a truncation across connections. A
stored epoch above the broker's would make the consumer ignore all metadata, so that case is read from the start and
reported. A position without a topic id passes to the id that the topic gains.

## PostgreSQL

| Problem | Options | Choice |
| --- | --- | --- |
| A narrow column rounds | Refusing such columns breaks tables whose values all fit, such as `numeric(10,3)`. Comparing in SQL does not cover the direct `COPY`. | Each value is tested before it is sent, only for columns that can round. |
| Column types change | `LOCK TABLE` first needs privileges on the whole table. A timer leaves a window. | The columns are read again before each commit, under the lock that the write has taken. |
| An error of the whole table | A list of SQLSTATEs misses an `integer` column fed by a `bigint` sequence, and a reset sequence in a unique column. | Before a single row is rejected, the defaults are evaluated and the violated constraint's columns are looked up. |

Nanoseconds are rounded with a warning and not rejected, because no timestamp column could be widened to hold them.

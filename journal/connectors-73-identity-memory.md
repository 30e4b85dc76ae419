# connectors-73: the duplicate filters of MQTT sources exhausted the heap

**Found.** An independent test of the connectors, with 57 busy sources in 1 GiB.

**Cause.** The filters kept boxed map entries for 131,072 readings and 65,535 messages, by calculation about 20 MB per busy source.
The two rings took their full 3 MiB at the first message.

**Fix.** `IdentityFilter` indexes the ring with two `int` arrays, `PacketIdTable` is one `long` array, and all grow with use. A
source's arrays have at most 5.5 MiB, and the copy with which it starts 1 MiB. A budget that shrank the windows would make
duplicates depend on the number of sources, so there is none.

**Test.** `IdentityFilterTest` and `MessageFilterTest` check that the results are unchanged.

**Cost.** Up to 6.5 MiB for each source, outside any budget.

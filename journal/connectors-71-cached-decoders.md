# connectors-71: MQTT sources with a field in the topic exhausted the heap

**Found.** An independent test of the connectors, with 18 sources of 200 fields and 1,000 meters each.

**Cause.** A source cached 1,024 decoders, one per topic value, whatever their size.

**Fix.** The cache has an estimated size limit, which follows the source's share of memory. With more topic values than fit, a
message needs a new decoder.

**Test.** `MessageDecodersTest.cachesFewerDecodersOfAWideSchema`.

**Cost.** Beyond the cache's size, a message creates its decoder again.

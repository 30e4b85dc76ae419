# K4: two emitters of one sink reordered a key

An independent check of recorded histories routed a key's even and odd readings through two emitters to one URL. They arrived in
two runs, with no fault and no change. Each lane kept only its own order, and the checkers exempted that.

## Options

| Option | Outcome |
| --- | --- |
| Refuse such graphs in the API | Whether a key alternates depends on the data. It would refuse routes by site, which are safe and documented. |
| Each emitter also evaluates its siblings, and waits for their cursors | The work is quadratic. A cursor is a prefix, so one key's wait holds all keys. |
| Run the siblings on one server | It overrides pins, and needs a protocol for the moves anyway. |
| The partition's primary grants rows by key | Built. |

Each lane reports the key hash and the number of its undelivered rows, and how far it has read. The primary stores nothing: after a
reset, lanes report again. A row waits only for lower record numbers, and held rows count against a limit of their lane instead of the
sink's window, which partitions share. So the lowest undelivered row can always be sent.

The first version let an emitter with all of its siblings' records send freely. With the exemption narrowed, the simulator failed
seed 30: a new copy of an emitter overtook the backlog of the old one. A copy now waits for the rows from before its start.
Seed 1586 then showed a primary that had a barrier from its peers, and granted rows without the member that the barrier adds. It now
grants none beyond the barrier of its slice.

A redirect to a sink whose other emitter gets only some records of a key is the same fault, and is now refused.

## Cost

- A row of a shared sink takes one more round trip to the primary, and each switch of a key one to the sink.
- P8 and P9 conflict here. If a change adds a sibling that cannot deliver, an emitter outside the scope must overtake it or wait. It waits,
  and once the sibling holds 16,384 rows it waits with all keys.
- A deleted ingestor's logs stay until its shared sinks have their backlog. It all applies from feature level 2.

## What remains

Rows behind a `window` or `sort` have no record number of their own. A native sink acknowledges each emitter's stream separately, and the load
generator has 400 on a few addresses, of which some stall on purpose. Both stay unordered; `apply` and the console refuse them without an override.

The leader refuses a change from the API that newly gives different outputs of one `window` or `sort` to emitters of one sink, unless it has
`allowReorder`. It accepts native sinks, which the load generator's ordinary graphs share, and different windows at one sink, such as those of a minute and
of an hour, which have no order between them. Test: `MovedBacklogTest.refusesToDivideASortBetweenEmittersOfOneSinkWithoutAPreview`.

Tests: `SharedSinkTest`, `OrderServiceTest`, `DeliveryChecker.isFirstOfRecord` in the random simulation, and
`RedirectOrderTest.refusesToFollowAnEmitterWithOtherRecordsOfTheSameKeys`.

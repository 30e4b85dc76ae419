# K35: the documents contradicted each other

A review that listed every promise of the 0.2.0 manual found 31 pairs of conflicting statements, and 52 exceptions, many of which
`docs/guarantees.md` lacked. Summaries had stayed absolute while the reference pages gained detail, and lists were copied between pages.

| Conflict | Resolution |
| --- | --- |
| The concepts page said that other flows never pause, that a reused name inherits nothing, and that every record keeps its revision and order | It now says "gated", and names inherited receipts, held records and the order per ingestor |
| Three different lists of the reasons for which `apply` refuses | One complete list in `docs/repair.md`, and links to it |
| The API page and the OpenAPI file disagreed on roles, content types and the change id | Both follow the endpoints |
| The time range, the number of control servers, format versions, retry delays, renames and rollbacks | The imprecise statement was corrected |
| The console and the commands differ on a missing preview and a concurrent rollback | The pages say so |
| Dead letters of old nodes, and how long `send` can resume | Earlier fixes had removed these |

`docs/guarantees.md` now lists the remaining exceptions by kind. No product code changed, so the fix costs nothing.

The promise check still exempted all reordering between two concurrent emitters of one sink, which [has been fixed](K4-emitters-of-one-sink.md).
It now exempts only windows and a record's second output.

Test: `test_detects_reordering_between_concurrent_emitters_of_one_sink`, which failed with the former exemption. The prose has no test.

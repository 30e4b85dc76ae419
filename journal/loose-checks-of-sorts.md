# Four checks of the stream runs excused too much

**Found by** reviews of the fixes of sorts.

| Check | Excused | Now requires |
| --- | --- | --- |
| `StreamWindowChecker.mayBeHeldParts` | Two parts of one revision behind any sort, with any later split | Both are partial and follow the submission of that split, which had no `allowReorder`. A sort that stays can have held all readings of one. |
| `SortRules.mayNeedAllowReorder` | Every refusal at a sink that ever had another path | A forced drain, or an arrival of an ingestor with its own departure or an exchange in a revision that had not retired. The runs poll the retirements. |
| `StreamRules.mustHold` | A drain before a window under `allowReorder`, so a needless refusal excused itself | Refusals are predicted without that option. An unchanged later sort or kept window takes the held records. |
| `SortRules.mayExchangeKeys` | Every end of a bypass with `allowReorder`, and every earlier move | A new path through the sort, and an unretired move. |

`StreamOrderChecker` also no longer excuses two records that both follow a drain (sorts7-3).

No seed failed with the stricter checks. A planted drain before every split window passed 200 seeds, so `HeldWindowPartsTest` runs that case.

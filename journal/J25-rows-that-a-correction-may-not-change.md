# J25: a PostgreSQL correction leaves a row that it may not change

A review of the manual found it. In each case the replay counts a failure that names the way out, and a second replay then corrects the row.

| Case | Why no fix is possible | Way out |
| --- | --- | --- |
| The user may not update the row | The database refuses the only statement that could correct it | Grant `UPDATE` |
| A column of `resetColumns` has a default such as `now()` | This counts only without `UPDATE` on that column. With it, the column is reset | The same |
| A revert removed a field | The column can hold the bad change's value or another program's, and no log tells which | List it in `resetColumns` or `keepColumns` |

Tests: `ResetColumnsTest` for the last case, and `PostgresSinkTest` for the others.

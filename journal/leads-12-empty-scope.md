# leads-12: `token create --scope ,` made an unlimited token

An independent test passed `--scope "$A,$B"` with both variables unset, and the token could delete any pipeline. The option
parser dropped the empty elements, and an empty list means no limit.

The command now splits the value itself and keeps them, so the server refuses the request.

Test: `RepairTest.refusesAnEmptyScope`.

**Cost.** None is known, and none was measured.

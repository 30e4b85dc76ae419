# state-4: `keepWindows` accepted a new type for an optional field, and held records lost its value

An independent test of the junction steps found it with `int?` changed to `double?` while `sort` held records. The planner
compared whole fields, so it saw one optional field go and another come.

It now refuses the change if a field's name is stored with another type, as the manual says. Only validation changes, so
no node version selects it.

Test: `WindowEffectsTest.refusesToKeepWindowsWhoseOptionalFieldChangesItsType`.

**Cost.** Such a change with `keepWindows` is refused.

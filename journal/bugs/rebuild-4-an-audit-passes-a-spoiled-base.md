# rebuild-4: an audit passed a coded archive whose base was spoiled

**How it showed.** An attempt from outside to break [the inventory](../what-a-rebuild-needs.md) found it. One bit of a file of state was flipped after the stop. Four audits exited with 0, and after the wipe no member could start.

**Cause.** The audit only listed the base.

**Fix.** It reads all of it.

**Test.** The end of `a6_clean_stops_leave_archives_that_rebuild_whatever_those_had_lost`.

**Cost.** An audit reads one checkpoint more.

# rescue-4: `governance status` called a lapsed move ready

**Found by** an attempt from outside to break the fixes of recoveries.

**How it showed.** A move's new machine had died, and the status said that the move was about to take effect.

**Cause.** The fix of [steps-1](steps-1-a-move-on-an-old-declaration.md) left the status as it was.

**Fix.** It goes by G17. Before the interval ends, it says that the new machine must run then. The console names that reason too.

**Test.** `g17_a_move_whose_declaration_has_lapsed_is_not_called_ready`.

**Cost.** None.

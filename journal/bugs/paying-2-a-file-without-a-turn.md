# paying-2: a file that used up its daily limit took no turn

**Found by** a reading of the code.

**How it showed.** Such a file of labels left no marker in the log. So another spelling of it, paid with other keys, could pass its check at the same time.

**Cause.** A marker by too few keys of a policy moved one minor unit, for which the limit had no room.

**Fix.** From protocol version 6 a marker is a hold that its own wallet would resolve, which no limit counts. Before that, such a file is refused.

**Test.** `a_file_that_uses_a_daily_limit_to_its_last_unit_takes_a_turn`.

**Cost.** Before version 6, a file must leave one unit of the limit.

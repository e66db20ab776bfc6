# clients-43: liars that answered one after another made every confirmed read fail

**How it showed.** In a review of the hedged reads. Each liar answers, truthfully or not, just under 500 ms after the one before. The first step of a confirmed read asks a quorum, which with 100 validators holds about 22 liars, so it takes 11 s.
By then the height that it has found is too old to be signed. That stops `settings`, and so `draft` and the gateway, and the balance and the follower of any account that has moved meanwhile.
Python asked everybody in that step, and was safe there. But it and Java look an id up at one validator at a time, so each liar added half a second to a proof of expiry.
We saw a read wait for every liar in all three SDKs, and a real validator refuse an old height. We did not stage the two together on 100 validators.

**Cause.** More validators were asked only after 500 ms of silence, and any answer began that time anew.

**Fix.** In all three SDKs the time counts from the start of the read. Every 500 ms the number of open calls doubles, and no answer takes that back.

**Tests.** `liars_that_answer_one_after_another_do_not_set_the_pace` in Rust and Python and, in its spelling, in Java. They count the liars that a read waits for.

**Cost.** A read that takes over 500 ms asks more validators than before, even if all are honest.

**Review.** Overload does not multiply reads without bound. A read asks each validator once, with the few repeats that it asks for, so the most is the size of the committee: `however_long_a_read_lasts_nobody_is_asked_twice`.
Silence reached that bound before, too. What is new is that slow answers do: a lookup among 100 asks them all if it lasts 3.5 s. We did not measure that after an outage.

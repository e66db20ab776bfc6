# epochs-2, limits-24: a newcomer could fail to catch up, and a validator that was slow to start joined for ever

**How it showed.** Seeds 20949 and 6822 ended with a stuck amendment, after 13 and 23 joins. Five newcomers to seven members at the target rate never became ready.
A validator whose start took 90 s restarted to join again and again.

**Causes.** A guest assumed that a member divides its floor among a third of the committee. With more guests, honest members seemed late, and 43% of the batches were fetched twice.
And a validator took any snapshot that was `join_lead_s` ahead, even just after a join, whose download and start had cost that much.

**Fix.** A guest allows for as many askers as there are members, and for up to 5 s more if the median member is late, since guests can outnumber members. Members' timeouts are as they were.
After a join, the next waits until the lag has not shrunk for 20 s.

**Tests.** `d13_a_guest_does_not_give_up_on_members_that_serve_as_many_guests_as_there_are_members`, and `after_a_join_the_next_waits_for_as_long_as_the_lag_shrinks`.
Both seeds are in the simulator's tests, but other fixes have changed their course, and they now hold without this one too. The five newcomers catch up, and the slow starter joins once.

**Cost.** A member that withholds a batch holds a guest up for about three times as long. A validator that is cut off just after a join waits 20 s for the next.

**Still open (limits-24).** Guests fetch all that members get by push, out of the members' budgets for serving. No timeout helps once they need more than those budgets hold.
That takes pushes to guests, which we did not build.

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

**Afterwards.** No timeout helps once guests need more than the members' budgets for serving hold. See [limits-24](limits-24-guests-share-one-floor.md).

**Review.** In 24 seeds a wiped validator came back, with a lead of 2 s for joins, and was crashed or cut off again at each of three handovers. All held.

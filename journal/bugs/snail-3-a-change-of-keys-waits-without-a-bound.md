# snail-3: a change of keys waited for a laggard without a bound

A test of [long lags](../a-lag-without-a-wall.md) from outside found it.

**How it showed.** One of four members was down, and another executed more slowly than a load of 300 a second. A third changed its keys. After 120 s the old keys were still in force, and the lag had grown from 13 to 77 s. a2ceeff6 took under 20 s.

**Cause.** C13 held declarations back until the laggard had caught up, and relied on a smaller grant to make it gain. The grant has a floor, and a light load is below it. The simulator's tests healed their laggard one second after the change.

**Fix.** A member holds declarations back for 20 s at most, once in five minutes. The epoch then ends, and payments wait for the laggard. So it now joins from the last checkpoint at a lead of 5 s, not of `join_lead_s`.
Without that, a lag of under a minute would have been executed at the laggard's own speed, with nothing paid.

| option | why not |
|---|---|
| Hold back while the laggard gains | One that gains slowly, or lags by just over 1 s now and then, still has no bound. |
| Shrink the grant without a floor | Much of the cost can be by the block, so it need not gain even then. |
| Begin a new hold after a pause in declarations | A member that declares seldom would always meet a new one. |

The bound does not ask why a peer counts as a laggard. So it also covers one that lags only now and then, or says so falsely.

**Tests.** `c13_a_change_of_keys_takes_effect_although_the_laggard_never_gains` and `c13_declarations_are_held_back_for_only_20_s_in_five_minutes`. In the case that showed it, the new epoch began between 20 and 30 s after the change.

**Cost.** A laggard that needs over 20 s to catch up now costs a join, also for an amendment. That stopped payments for 5.1 s with four real validators and a tiny ledger, on a shared machine. A large ledger takes longer (laggard-1).

**Left.** A laggard makes its own declarations only once it has caught up, so those still have no bound (laggard-3). During the hold, `governance status` names the new keys as what it waits for, and not the laggard.

**Since then** [a laggard signs a handover without executing](laggard-1-a-handover-waits-for-a-laggards-executor.md). So the hold, the early join and the hold's own test are gone. The simulated case stays, and now allows no join and no gap of 3 s.

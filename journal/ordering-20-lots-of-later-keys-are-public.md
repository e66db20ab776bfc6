# ordering-20: anyone can foresee the lots of keys that are not in genesis

Still open. It is the price of [ordering-19](ordering-19-last-block-chooses-the-draws.md).

**Cause.** A member could try new keys until its tickets win, so the lot of a later key comes from its seat, which is public. That allows three things.

- Once most members have changed their keys, an attacker can tell who wins the next elections. If it can take over just those five or six, it breaks P6.
- A lying founder knows both its secret lots and those of its seat, and can switch to the second, once. If all 33 of 100 still can, four wins in a row have odds of 1 in 16, and not 1 in 81.
- Whoever drafts an amendment that admits several liars can seat them to suit one day's draws.

**Why we keep the fix.** Before it, any of these attackers could break P6 almost at will, with whichever members it had.

**Test.** `l5_nobody_can_foresee_the_winners_without_their_keys` is expected to fail.

**What we weighed, on paper only.**

| idea | why not |
|---|---|
| a separate key for tickets, which only an amendment can change | It mends the first two for founders. But it changes genesis, the key file and every SDK, a move to a clean machine loses it, and newcomers could still choose theirs. |
| later keys never win | Honest members change keys and liars do not, until only liars win. |
| a threshold signature on each draw | It mends all three, but needs a shared key that is made anew for each committee. |

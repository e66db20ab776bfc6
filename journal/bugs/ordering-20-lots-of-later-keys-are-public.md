# ordering-20: anyone can foresee the lots of keys that are not in genesis

Still open. It is the price of [ordering-19](ordering-19-last-block-chooses-the-draws.md).

**Cause.** A member could try new keys until its tickets win, so the lot of a later key comes from its seat, which is public. That allows three things, and the fix a fourth.

- Once most members have changed their keys, an attacker can tell who wins the next elections. If it can take over just those five or six, it breaks P6.
- A lying founder knows both its secret lots and those of its seat, and can switch to the second, once. If all 33 of 100 still can, four wins in a row have odds of 1 in 16, and not 1 in 81.
- Whoever drafts an amendment that admits several liars can seat them to suit one day's draws.
- A handover repeats the day's draws, so even founders' lots are known as far as that day's elections have shown them. `l5_handovers_bring_new_draws_only_once_a_day` shows the same winners again.

**Why we keep the fix.** Before it, any of these attackers could break P6 almost at will, with whichever members it had.

**Test.** `l5_nobody_can_foresee_the_winners_without_their_keys` is expected to fail.

**What we weighed, on paper only.**

| idea | why not |
|---|---|
| a separate key for tickets, which only an amendment can change | It mends the first two for founders. But it changes genesis, the key file and every SDK, a move to a clean machine loses it, and newcomers could still choose theirs. |
| later keys never win | Honest members change keys and liars do not, until only liars win. |
| a threshold signature on each draw | It mends all three, but needs a shared key that is made anew for each committee. |

## A second attempt

A review tried to let later keys draw in secret again, and modelled each rule for 33 liars among 100. These are the odds that liars win five draws in a row, which passes 10 s.
*Fixed* liars keep the members that they have. *Choosing* liars take over the likeliest winners, six for each draw.

| rule for a later key | fixed liars | choosing liars |
|---|--:|--:|
| it draws in secret, and the last block seeds the draws (before ordering-19), with 10,000 tries | 45% | at least 45% |
| it draws by its seat (now) | 0.4% | 100% |
| the same, while all 33 are founders that may still switch | 3% | 100% |
| it draws in secret once it is old enough; each liar tries 10,000 keys | 97% | at least 97% |
| it draws in secret, salted with a block from after it came into force; 100 or 10,000 tries | 12% or 45% | at least as much |
| its ticket picks one of 2, 4, 8 or 16 public lots | up to 3%, 13%, 32% or 55% | 92%, 42%, 7% or 0.7%, and more if they try keys too |

**Why looking back fails.** It needs a fact that the key's owner could neither foresee nor choose. Dates can be foreseen for years. Every hash in a handover is chosen by one leader, and liars wait until they lead.
Stirring the winners' tickets into the draws helps only within an epoch, and a liar can force the next.

**Judgement.** The fix stays. The old bug served any 33 liars, in any network, nearly every second time that they led at a handover. This one needs an attacker who can pick its victims, and the old bug served that one too.
No rule in the table is better against both.

**What might mend it,** besides a threshold signature: a seed in the ledger, which one member each day, in a fixed order, replaces with its signature on it. A key would draw in secret after f+1 such days.
A liar could only sign or abstain. That needs a new kind of entry and a new snapshot format, and we have not built it.

## A third attempt

We built four rules in `Ticket::lot_of`, one after another, and attacked each with the real code. All 100 members had later keys.
The table counts the days, of 100, on which the liars won an epoch's first five draws. Each liar may try 1,000 keys, and the leader 1,000 last blocks.

| a later key's lot is the hash of | by luck | liars choose keys | the leader chooses the last block | the attacker chooses up to 30 members |
|---|--:|--:|--:|--:|
| its seat (now) | 1 | 1 | 1 | **100** |
| its ticket, as for a founder | 0 | **94** | 0 | 0 |
| its ticket and the digest of the epoch's root | 0 | 0 | **23** | 0 |
| its seat and one bit of its ticket's hash | 0 | 1 | 0 | **93** |
| its seat and four bits of its ticket's hash | 0 | **21** | 0 | 2 |

The third row is ordering-19 again. The second and the last serve any 33 liars too, and the fourth mends little. So we kept none. None of them hides the lots that an earlier epoch of the day has shown.

**Why no rule of this kind can work.** Suppose that a lot is computed from the key and from public facts. If it is secret, it depends on the key. Its owner can then try keys, unless one of those facts comes later than the key.
In a handover, the only later facts that cannot be foreseen come from the last block, and its leader can try those. A fix therefore needs a new source of randomness, such as the two above.

**Test.** `l5_no_attack_on_later_keys_wins_five_draws_in_a_row` makes all four counts. Only the last is expected to fail, and each of the other rules breaks the limit of 3 somewhere.
The older tests were not enough to judge a fix: `l5_nobody_can_foresee…` took the fourth row for one, and the test of ordering-19 has only founders, so it passed with the third.

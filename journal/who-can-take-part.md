# Who can take part

**The problem.** "Whole" was taken to mean "can vote", and a declaration to hold for ever. Five tests from outside halted a network that way: [operator-1 and core-2](bugs/operator-1-turn-counts-a-member-without-a-signer.md),
[load-3](bugs/load-3-votes-that-cannot-be-written.md), [core-3](bugs/core-3-ready-without-a-signer.md) and [operator-5](bugs/operator-5-a-handover-ignores-turns.md). The options that lost were judged by reading, and not built.

| option | verdict |
|---|---|
| Call a member whole only if it can vote | Lost. It is still a copy, and G10 and G13 count copies. |
| Let each member judge itself, by one test (C11) | Kept. It answers at once, and gives `/ready` its reason. But a list of causes is never complete: a list about the signer would have missed load-3. Members of the earlier release do not run it either. |
| Let the asker watch for each member's votes | Kept as well. Votes go to all, so it needs no message, and it covers every cause and every release. It is up to 5 s late. |
| Withdraw a declaration | Lost. A member that has crashed withdraws nothing. |
| Let each declaration lapse unless it is renewed | Lost. An amendment can wait for days, and 100 members would fill the log meanwhile. |
| Call for all declarations again when nothing else is missing (G16) | Kept, from version 6. It takes one timestamp, and one more round. A liar can be late in every round, but it could as well be silent, and the members go without it. |
| Give no turn while one's declaration counts | Lost. Before version 6 it counts for ever, so a stuck amendment would block all maintenance. A turn counts the next committee instead. |

A newcomer that has not declared counts as present for a turn, since the amendment waits for it. Otherwise four members that admit a fifth would get no turn until it came.

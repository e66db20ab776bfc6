# Review of the doubles, the checksums and the changed fault tests

An independent review checked dbb4da46 to fe489bb2. No test of the project was run. All but the model below is from reading.
[The tests of books](breaking-books.md) were judged apart.

## Multiplying with doubles (217ec3f8)

It is exact. A carried limb is below 2^51 + 2^44, so a product is below 1.02 × 2^102. Adding 2^103 rounds it to a multiple of 2^51, and that is the only rounding.

- **Bounds.** A folded column lies between 25 and 199 times 2^51, so it is positive and below 2^59. The curve code subtracts at most one product, and sums at most three and one bias before it carries. The types let only carried numbers be multiplied.
- **A model** in Python, with exact integers, agreed on 60,256 products and as many squares. Most of their limbs were edge values. It models the source, and not the compiled code.
- **Rounding.** The lower bound needs the default mode, to nearest. Rounding upwards would break it. Rust assumes the default, and nothing in the project changes it.
- **Features.** The backend needs AVX, AVX2 and FMA, and detects all three. `a_processor_with_avx2_has_a_verifier` would fail on a processor with AVX2 but no FMA, where the product has no vector backend.
- **Tests** compare it with Fiat Cryptography's arithmetic, on edge limbs and at every corner of the bounds.

## Checksums (4017a86b)

Both libraries compute XXH3 with 64 bits. The new one takes the seed first, and every call has that order.
No test compares the two directly. But `raising.rs` opens and audits folders that 5a038357 wrote, and compares a statement with that release's. A different checksum would fail it.

## Changed tests

| test or checker | verdict |
|---|---|
| the rebuild drill's `is_whole` (5158d57e) | **Weaker, and still so.** It waits while an archive refuses repairs, as `/whole` does. Peers count such a member for a turn, and nothing judges that now. Recovering seed 5447 of four showed it, and is no test. |
| a leader whose signer is far away (04b8f9fa) | Was weaker: it allowed a failed round, under an eighth of the load, as wild-10 lost its mark. fe489bb2 keeps the old case, marked. |
| withheld batches leave the window alone (9852d122) | Was weaker: it had lost its lower bound. ae97e9f4 restores that. |
| the window after an idle time and a stuck disk | Looser, with the new rule. An idle window may fall by a quarter, where the capacity stayed equal. |
| the pace of batches, two tests | Rewritten with the rule. They are now given the quorum's delay, and no longer a stuck disk. |
| the first leader of an epoch, four tests | Moved to `handovers.rs`, with the same attacks and time limits. A leader that is down now costs a failed round. Where validators differ, the first block's round is limited, and no longer the count of failed rounds. |
| the console shows a member without votes (93f86223) | Looser: any state but healthy passes, with under half of its votes in time. No test now asserts the state `slow`. |
| a slow member hands its transfers off, two tests | Deleted with the rule. Lost hand-offs to a bare quorum stay as a test of D21. |
| a repeat passes a first attempt only on the budget | Deleted with the budget. The tests of starvation and censors keep their limits. |
| a frame of the next epoch is dropped | Deleted with the rule. A new test has a liar send such frames. The simulator holds them as the links do. |
| backdated pushes, excused checkers, the count of drawn faults, the planted bugs | As strict. |
| the simulator's chunker; the campaign's mark of hosts-1 | Stricter. |

No existing fault file changed, nor did the scripts of the fault campaign and of overload.

The tests of known-25, known-26, hosts-1, batches-4, leaders-1, groups-1 and loss-4 lost their marks, and kept their faults and limits.
**That of batches-4 passes partly by luck.** Two changes that were left out each made one course of its seed stop receipts for over 10 s. Nobody has traced that.

## Can "not paid" be said of what is paid?

We found no new case in the three SDKs, the command, the connector, the gateway or the drain before a stop. A stopping validator says `behind`.
The connector and the gateway give `busy` as pending, and "expired" still needs its proof.

One promise has changed. In 5a038357 an outbox never said `busy`, so its `Refused` and exit code 5 meant that the order could no longer take effect.
Now such an order may be paid. The changelog left that out, and says it since fe489bb2.

The docs also say that bulk calls are not refused at once. Python's `submit_many` is, for a group of one. So is Rust's `Submitter::submit`, once its dispatcher is overloaded.

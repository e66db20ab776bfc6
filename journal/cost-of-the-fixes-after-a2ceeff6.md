# What the fixes after a2ceeff6 cost, and what their tests taught

## The cost

Release builds of a2ceeff6 and 26d5d4dc ran in turn, three times each, on a machine of 32 cores that ran nothing else. The host was contended in the third pair.

- The load is `tidewater-lab bench --validators 4 --rate 100000 --seconds 40 --wallets 1000000`.
- `send --reference` ran 20 times in a row on a new `localnet` of four.
- `pay-file` then paid 100,000 rows to one payee.

| median, and range | a2ceeff6 | 26d5d4dc |
|---|--:|--:|
| acked a second | 98,484 (98,272 to 99,497) | 98,851 (98,226 to 99,157) |
| 99th percentile, ms | 843 (506 to 866) | 502 (501 to 578) |
| a validator's µs a transfer | 20.5 (17.8 to 20.9) | 20.9 (20.4 to 21.3) |
| `pay-file`, rows a second | 73,005 (61,681 to 73,052) | 65,753 (63,667 to 68,022) |
| `send`, ms | 65.6 (64.9 to 66.5) | 65.5 (65.1 to 66.0) |

The ranges overlap. Only `pay-file` may have lost, by a tenth; a busy machine had shown a sixth. No validator was down, and none of this is the target of 100 validators.

## The first cases, again

At 26d5d4dc we ran 114 of the scripts that first showed the bugs. 91 held at once, and seven more once they had an old release, a proxy, or `--currency`.

| the other 16 | why |
|---|---|
| admitted-9, admitted-11, salvage-5, salvage-8, salvage-11, witness-5 | They are open. |
| admitted-6, admitted-8, golive-2, payer-9, remit-5, swift-4, swift-9 | The script meets a new refusal or setting before it comes to its check. A part of swift-9 is open. |
| salvage-7, witness-6 | The script demands something that the bug's note argues against. |
| salvage-12 | Its set-up missed its moment. |

## What the tests of the fixes taught

Every test of a fix from outside found more, and often a fault that the fix had caused. Three roots gave most of them.

- **A guess at what the payer meant.** The default currency and the main leg each took three rules. The currency is now never guessed. The main leg still is (teller-10).
- **The end of an acceptance.** Each member infers it from its own mark. If the loss block named the acceptances that it answers, ebb-2 and ebb-6 would go, and perhaps what is left of ebb-1 and ebb-5.
- **What a restored connector can know.** A wallet has one beginning, and readers' places are kept on the machine that is restored (sluice-10, sluice-11).

Nobody has yet tested these fixes from outside: those of mirror-1 to mirror-7, the sluice bugs, ebb-1, ebb-5, recount-1 and recount-2.

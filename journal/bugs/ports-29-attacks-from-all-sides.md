# ports-29, ports-30, ports-31: what all attackers at once can do

Each limit had its own test, but nobody had measured a validator with all attackers at once. `scripts/campaigns/siege` now does, and the results (`git show 57083689:results/memory/README.md`) are recorded.
The bound held by a wide margin, with the old code too. But the honest client without a token waited 10.9 s, and 18 s in an earlier form of the run. That was [ports-16](ports-16-strangers-share.md).

**Four more attacks** came later: the largest frames on every lane, a liar at its rate cap, a full admin port, and floods of handshakes at the API and the peer port. They found no bug.

- The liar first stayed far below its cap, because the lab's genesis was for small machines, and D20 then holds it back. The run now claims four cores for each validator.
- We first asked that over half of the cap be *committed*. Four runs missed that, with 10 to 45%, and we did not trace why. We replaced it: the target had to have *read* three quarters of the cap on the batch lane. That was too weak, and [the run now asks both](#review-of-the-check-on-the-liars-cap).
- In one run the attackers were so short of CPU that their last attack never began. Their first connections no longer wait for each other.

**What the run leaves out.** It has four validators and one liar, so nothing shows 33 liars' frames at once. The attackers get a few thousand receipts a second and open no accounts, so the ledger's part of the bound stays almost empty.
The liar was committed at caps of up to 30 MB/s, mostly with repeats. It used the default cap of 80 MB/s only with traffic that peers mostly refuse. On loopback each handshake is a stranger of its own, and the flood waits for its answers, so it is no flood of packets.
The honest clients only pay, and do not verify their receipts.

## Review of the check on the liar's cap

**The first check was right, and its replacement was not as strict.** It is back, for the careful liar. The low figures are no bug in a validator: they mean that the attack had failed.

We made four runs at 2545af0, and read each validator's metrics every 5 s. In the first three the attackers had a core of their own, though compilers still shared all.
In the last they shared the validators' cores, and twelve busy loops ran on the two cores of the target's peers.

| liar, cap in MB/s, and time | read, of the cap | committed | most of its quota in use | peak, and bound, in MiB |
|---|--:|--:|--:|--:|
| without the largest frames, 10, 90 s | 98% | 98% | 19% | 1,711 of 8,317 |
| the same, 30, 45 s | 98% | 98% | 26% | 1,942 of 9,731 |
| careful, 10, 90 s (`git show 57083689:results/memory/siege-careful-at-its-cap.json`) | 112% | 96% | 54% | 1,985 of 8,317 |
| careful, 10, 60 s, with starved peers (`git show 57083689:results/memory/siege-careful-starved.json`) | 106% | **1%** | 100% | 1,241 of 8,317 |

**Why less was committed.** The liar pushes at its cap whatever comes back, and never offers a batch again. Starved peers read too slowly, so its links dropped 2,774 and 1,458 pushes for them, and their checks waited for seconds.
A batch that misses its quorum counts against the liar's quota until it expires, after 30 s. Within 15 s the target's quota for it was full, and the target then dropped most pushes unchecked, as D6 says.
An honest author stops at half of its quota, and offers again (D4, D10). The honest clients waited 4.5 s at most. We have no metrics of the four earlier runs, and only infer that they went the same way.

**Why reading is not enough.** The last run passes that check with 1% committed, and so does the blatant liar with 0.2%. It counts what is dropped at once, and the largest frames too, which alone are a fifth of a cap of 10 MB/s.
So it shows the memory for peers' lanes, and not that for checking, storing and executing. With the liar at its cap the peak was 330 MiB higher than in the earlier run of that command, and still under a quarter of the bound.

## ports-29: four more things that a call kept, and no limit counted

**How it showed.** By reading, when ports-16 was to allow thousands of open calls in place of 128. The run did not show them.

| what was kept | for each call | now |
|---|--:|---|
| a request of 16,000 empty transfers, while it waited for its turn | 512 KiB | it is refused at once |
| the answers of an HTTP submission, while they waited for its last | up to 1 MiB | each transfer counts 1 KiB |
| the second half of a gRPC stream's buffer, which grows by doubling | up to 1 MiB | a stream counts its largest message twice |
| a padded request, of which `GetTransfer` kept a slice, and the room of a long list in `GetBatches` | up to 2 MiB | they are freed before the read |

**Tests.** `a_request_of_too_many_transfers_is_not_kept_until_its_turn`, `answers_that_wait_for_the_rest_of_their_request_count_as_memory` and `an_idle_grpc_stream_counts_the_buffer_of_its_largest_page`.
Each fails without its fix. For the last row, `a_read_that_waits_keeps_nothing_of_a_padded_request` counts allocations. Without either fix, a call keeps about 700 KiB, and the test allows 256.

**Cost.** A client with many streams of large pages reaches its limit sooner. A stranger has room for seven to ten such streams.

**Review.** `an_idle_grpc_stream…` is stricter than before: it asks for the exact amount. We opened 1,900 connections with two calls each, with padded heads, unfinished bodies and unread streams.
The API's thread held 257 MiB at most. That run had a stand-in for the backend, and some of its streams ended early.

## ports-30: small reads can starve large pages

**Cause.** Each stranger leaves as much of the shared rate as it has lately taken. With 40 greedy addresses that is 40 reads, and a statement of 100 records must be paid in advance with 101.
We found this by reading too.

**Fix.** A page is paid in parts. Each try takes half of what its stranger may take, and that counts towards the stranger's next reads. So a page gets the rate that each of the others gets, and the shared rate is never in debt for it.
The server tries 40 times in 2 s before it refuses, since the SDKs ask again only a few times.

**Tests.** `a_strangers_page_gets_through_while_forty_others_keep_making_small_reads`, on sockets, fails without the parts and without the wait. `addresses_that_keep_asking_for_pages_leave_room_for_a_small_read` fails if a try takes all in place of half.
`addresses_that_keep_making_small_reads_leave_room_for_a_page` was replaced. It asked that over 50 pages of 101 reads be served in a fraction of a second, which no fix could do within the shared rate of 1,600.
It now runs on its own clock, with four kinds of crowd. A page of 101 must get through within one call beside 40 addresses, and the crowd must stay within the shared rate. It fails without the fix.

**Cost.** While the shared rate is used up, a stranger's page is refused after 2 s and not at once. Beside 200 addresses it takes many calls. Small reads now share the rate with pages, where before they came first.
Each stranger can save up for one page, so many can spend that at once. The threads for reads bound such a burst.

**Designs that lost,** on paper. If a page may put the shared rate in debt, pages starve small reads, which was [ports-15](ports-15-dear-pages.md). If room is kept for those who have read nothing lately, addresses that take turns use it up.
In one line for all, a small read would wait 5 s behind 40 pages.

**Review.** We ran 600 honest followers for 12 s against a stand-in whose reads take 30 ms. Before the fix 513 of them went 5 s without a page, and with it one. That led to [ports-32](ports-32-followers-paid-for-full-pages.md), after which none did.
By reading, a call that waits holds its place and at most 32 KiB of digests. The replaced test asked for more than the shared rate, and its successor also checks that rate.

## ports-31: many small holders of memory can keep out a large page

It is mended, and has [a note of its own](ports-31-small-holders-kept-out-a-page.md).

# The baseline, and later versions against it

**The baseline is c792eae**, the commit at which `tidewater-lab bench` had just begun to pass on
real processes. A leader proposes one block a round, and every validator checks every client
signature.

## How it was measured

One virtual machine: 32 threads (16 cores) of an AMD EPYC without AVX-512, where an Ed25519 check
costs about 30 µs, and 125 GiB. It ran nothing else, but its host had other tenants. Validators, load
generator and delay relays share it, over loopback, with data in memory. In a checkout of each
commit, with that commit's own lab and SDK:

    cargo build --release -p tidewater -p tidewater-lab
    target/release/tidewater-lab bench --dir /dev/shm --seconds 10 --deadline-s 15 \
        --validators N --rate R --wallets W [--wan networks/kelpline-wan.toml]

W is 100,000, but 10,000 at 200/s and 4,000,000 at 50,000/s and above. Old and new ran in turn, three
times each. Every run is shown, and **the promises held in all of them**. The runs
are short: latency and cores cover the 5 s after warm-up, so a p99 at 50/s rests on two or three
transfers, and a queue that grows slowly would not show. We kept these figures, not the full reports.

## At rates that the baseline carries

Every transfer was acked. Cores are those of the mean validator.

| validators, rate | commit | p50, ms | p99, ms | cores |
|---|---|---|---|---|
| 4, 200/s | baseline | 29.7 / 27.5 / 29.2 | 40.4 / 38.4 / 39.9 | 1.57 / 1.47 / 1.54 |
| | aad08bb | 28.9 / 29.1 / 28.2 | 39.3 / 40.3 / 38.5 | 1.26 / 1.32 / 1.37 |
| 16, 2,000/s | baseline | 778 / 1,250 / 477 | 1,378 / 1,872 / 801 | 1.97 / 1.96 / 1.96 |
| | 7852cde | 66 / 66 / 69 | 108 / 108 / 109 | 1.59 / 1.57 / 1.59 |
| 16, `--wan`, 1,000/s | baseline | 699 / 702 / 697 | 912 / 910 / 913 | 1.81 / 1.82 / 1.81 |
| | aad08bb | 507 / 508 / 507 | 592 / 592 / 594 | 1.23 / 1.25 / 1.25 |
| 100, 50/s | baseline | 940 / 376 / 390 | 2,421 / 946 / 919 | 0.32 / 0.32 / 0.32 |
| | 7852cde | 470 / 466 / 475 | 1,208 / 1,146 / 1,176 | 0.13 / 0.13 / 0.13 |

With 16 or 100 validators the baseline fills the machine even at these rates: it pays for batches
and blocks however little they hold ([pace.md](pace.md)).

The same transfer sent to everyone: a `--trace` of 1,000 transfers, each with `via` set to
`0;1;2;3`, on 4 validators. In all three runs of the baseline and of aad08bb, 1,000 were acked and
the log held exactly 1,000.

## At rates that overload it

CPU is the mean validator's time for each acked transfer. A dash is a rank that was never acked.

| validators, rate | commit | acked, % | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|---|---|
| 4, 200,000/s | baseline | all | 6,201 / 4,493 / 4,915 | 11,018 / 8,946 / 9,150 | 61 / 54 / 56 |
| | aad08bb | all | 152 / 179 / 149 | 230 / 254 / 223 | 31 / 31 / 31 |
| 16, 50,000/s | baseline | 90 / 93 / 93 | 10,707 / 9,765 / 9,658 | – | 126 / 122 / 121 |
| | aad08bb | all | 333 / 291 / 477 | 1,353 / 1,236 / 1,829 | 37 / 37 / 37 |
| 16, `--wan`, 20,000/s | baseline | all | 4,141 / 3,838 / 3,447 | 4,432 / 5,747 / 3,889 | 131 / 131 / 122 |
| | aad08bb | all | 555 / 563 / 543 | 656 / 663 / 628 | 84 / 80 / 83 |
| 100, 2,000/s | baseline | 54 / 61 / 61 | – | – | 914 / 805 / 811 |
| | 7852cde | all | 874 / 948 / 856 | 1,397 / 1,653 / 1,383 | 148 / 154 / 149 |
| | aad08bb, not in turn | all | 918 / 962 / 908 | 1,652 / 1,723 / 1,587 | 150 / 155 / 156 |

In the first baseline run at 200,000/s the generator itself was 1.5 s late at p99, and the host was
busier than in the others.

## What did not get better

- **A light load on 4 validators is no faster,** and misses the target of 25 ms at p50 on this
  machine. With the trace above it is slower: p50 27.6 / 28.1 / 27.9 ms against the baseline's
  24.5 / 24.0 / 24.4.
- **A light load on 100 is slower** than two of the three baseline runs, by about 90 ms at p50, for
  two fifths of the CPU. The whole command also takes 33 s instead of 20.
- **The targets for one 32-core machine are not shown here.** With 16 validators, p99 is over a
  second at a third of the target's rate. With 100, an eighth of it takes nearly nine tenths of
  the machine. We did not search for the highest rate in these runs.

## An earlier series of the baseline

The same commands on another machine of the same kind gave somewhat better figures, so compare
only runs made in turn. These are the ones that [pace.md](pace.md) uses.

| validators, rate | acked, % | p50, ms | p99, ms | cost |
|---|---|---|---|---|
| 4, 200/s | all | 25.4 / 26.1 / 26.4 | 35.1 / 35.5 / 36.3 | 1.42 / 1.43 / 1.45 cores |
| 4, 200,000/s | all | 4,403 / 3,885 / 3,162 | 7,754 / 7,369 / 6,472 | 52 / 50 / 48 µs |
| 16, 50,000/s | 96 / 95 / 99 | 9,036 / 9,421 / 8,446 | | 103 to 119 µs |
| 16, `--wan`, 20,000/s | all | 3,492 / 3,682 / 3,074 | 3,869 / 4,168 / 3,467 | 124 / 125 / 117 µs |
| 100, 2,000/s | 57 / 52 / 70 | | | |

## 782d5b3 against 3377ba5, at the targets' rates

One virtual machine: 32 vCPUs of an AMD EPYC **without AVX-512 IFMA**, and 125 GiB. It ran nothing
else, but its host had other tenants. In a checkout of each commit, with that commit's own lab and
SDK, so that the clients changed along with the validators:

    cargo build --release
    bench="target/release/tidewater-lab bench --seed 71 --deadline-s 10 --dir /dev/shm/X --json FILE"
    $bench --validators 4   --rate 350000 --seconds 12
    $bench --validators 16  --rate 150000 --seconds 12
    $bench --validators 100 --rate 16000  --seconds 20 --wallets 100000
    $bench --validators 4   --rate 200    --seconds 8  --wallets 100000
    $bench --validators 16  --rate 20000  --seconds 12 --wallets 100000 --wan networks/kelpline-wan.toml

The five ran on the old commit, then on the new, three times over. Every run is shown, and none of the
30 reported a violation. Rate and latency cover the 3 to 15 s after warm-up, too short to show a queue
that grows slowly. A dash is a rank that was never acked. We kept these figures, not the full reports.

| validators, rate | commit | acked a second | p50, ms | p99, ms | CPU, µs | most memory, MB |
|---|---|---|---|---|---|---|
| 4, 350,000/s | 782d5b3 | 176,670 / 215,553 / 248,089 | 6,398 / 4,985 / 7,815 | – | 37.8 / 31.9 / 31.9 | 1,746 / 1,749 / 1,637 |
| | 3377ba5 | 348,889 / 351,176 / 349,531 | 103 / 169 / 119 | 167 / 304 / 171 | 16.2 / 16.5 / 16.4 | 1,485 / 1,536 / 1,487 |
| 16, 150,000/s | 782d5b3 | 40,345 / 47,291 / 70,708 | 9,118 / 8,012 / 6,492 | – | 39.1 / 34.7 / 26.5 | 992 / 1,011 / 1,081 |
| | 3377ba5 | 143,601 / 106,832 / 141,146 | 1,828 / 5,222 / 2,241 | 3,840 / 8,245 / 4,094 | 13.6 / 18.0 / 14.0 | 991 / 957 / 1,022 |
| 100, 16,000/s | 782d5b3 | 4,594 / 2,664 / 4,255 | – | – | 73 / 118 / 83 | 295 / 260 / 275 |
| | 3377ba5 | 15,801 / 15,960 / 16,208 | 686 / 838 / 759 | 952 / 1,192 / 997 | 16.9 / 18.0 / 17.5 | 158 / 168 / 158 |
| 4, 200/s | 782d5b3 | 190 / 190 / 190 | 23.6 / 26.6 / 23.0 | 33.4 / 37.5 / 33.1 | 6,190 / 6,600 / 6,334 | 119 / 115 / 116 |
| | 3377ba5 | 190 / 190 / 190 | 23.2 / 24.0 / 23.8 | 32.7 / 32.0 / 33.8 | 6,082 / 6,354 / 6,338 | 84 / 83 / 86 |
| 16, `--wan`, 20,000/s | 782d5b3 | 19,803 / 19,847 / 19,902 | 551 / 596 / 553 | 676 / 738 / 657 | 87.7 / 81.4 / 88.8 | 304 / 329 / 307 |
| | 3377ba5 | 20,004 / 19,987 / 19,961 | 548 / 563 / 547 | 644 / 658 / 640 | 83.5 / 84.2 / 83.9 | 282 / 280 / 282 |

The five offered 4,200,668, 1,800,165, 319,037, 1,527 and 239,151 transfers. All were acked, except:

| validators, rate | commit | acked | refused | unanswered |
|---|---|---|---|---|
| 4, 350,000/s | 782d5b3 | 3,380,605 / 3,867,580 / 3,343,173 | 808,850 / 332,749 / 800,901 | 11,213 / 339 / 56,594 |
| 16, 150,000/s | 782d5b3 | 995,953 / 1,101,935 / 1,381,718 | 756,307 / 644,618 / 393,905 | 47,905 / 53,612 / 24,542 |
| | 3377ba5 | all / 1,796,948 / all | 0 / 3,217 / 0 | 0 |
| 100, 16,000/s | 782d5b3 | 128,961 / 80,216 / 113,997 | 28,795 / 97,350 / 57,726 | 161,281 / 141,471 / 147,314 |

- **4 validators at 350,000 a second and 100 at 16,000 now meet their targets** (p99 under 1 s and
  2 s) in all three runs, on a processor where the old commit carried neither.
- **16 at 150,000 still overloads this machine.** It acks two to three times as many a second as
  before, but p99 is 3.8 to 8.2 s against a target of 1 s.
- **The light load and the wide-area run are no faster** beyond the spread of the runs, and cost the
  same CPU. They use less memory.
- The old commit was overloaded in the first three rows, so its CPU for each acked transfer includes
  work on transfers that were never acked, and overstates the gain in the cost of one. At 350,000 a
  second its generator was also 3.2 / 1.2 / 0.8 s late at p99. In no other run was it over 0.1 s.
- The host was busier in the second pair of runs: the vCPUs waited 41 and 40 s in all for it, against
  6 to 15 s in the others. The new commit's worst runs under heavy load are all from that pair.

## 6801704 against 813cb98 and 5dbe6bc, with and without faults

Between these commits the SDK's dispatcher was rewritten, the rules for leaders, floods and pooling
changed, and huge pages were turned off after start-up. We wanted to know what that costs without
faults, and what it buys under them. 5dbe6bc is 813cb98 with one more change to the SDK's windows.

There were three series, each on a fresh virtual machine: 32 vCPUs of an AMD EPYC **without AVX-512
IFMA**, and 125 GiB. It ran nothing else, but its host had other tenants. In each series the commands
ran on the old commit, then on the new, three times over, with that commit's own lab and SDK. Every
run is shown, and none of the 57 reported a violation. A dash is a rank that was never acked. We kept
these figures, not the full reports.

### Without faults

    cargo build --release --workspace --bins
    bench="target/release/tidewater-lab bench --seed 8317 --deadline-s 10 --dir /dev/shm/X --json FILE"
    $bench --validators 4   --rate 350000 --seconds 12
    $bench --validators 16  --rate 150000 --seconds 12
    $bench --validators 100 --rate 16000  --seconds 20 --wallets 100000
    $bench --validators 4   --rate 200    --seconds 8  --wallets 100000

| validators, rate | commit | acked a second | p50, ms | p99, ms | longest gap, s | CPU, µs | most memory, MB |
|---|---|---|---|---|---|---|---|
| 4, 350,000/s | 6801704 | 299,347 / 348,916 / 350,044 | 1,849 / 111 / 102 | 4,604 / 163 / 153 | 0.32 / 0.04 / 0.05 | 19.9 / 16.2 / 16.4 | 1,746 / 1,500 / 1,520 |
| | 813cb98 | 293,830 / 349,969 / 348,568 | 2,094 / 116 / 124 | 4,522 / 194 / 196 | 0.11 / 0.06 / 0.05 | 17.5 / 16.2 / 16.4 | 1,552 / 1,371 / 1,376 |
| 16, 150,000/s | 6801704 | 95,170 / 165,490 / 164,533 | 5,829 / 470 / 490 | – / 850 / 1,027 | 0.51 / 0.07 / 0.07 | 19.7 / 12.4 / 12.6 | 962 / 1,010 / 1,003 |
| | 813cb98 | 86,122 / 160,486 / 164,444 | 6,423 / 1,289 / 1,351 | – / 2,474 / 2,695 | 0.88 / 0.08 / 0.11 | 18.9 / 12.7 / 12.7 | 840 / 904 / 923 |
| 100, 16,000/s | 6801704 | 15,938 / 15,848 / 16,202 | 782 / 663 / 731 | 1,086 / 912 / 983 | 0.38 / 0.55 / 0.38 | 17.5 / 16.2 / 16.9 | 158 / 158 / 152 |
| | 813cb98 | 15,907 / 16,256 / 15,913 | 724 / 715 / 642 | 963 / 965 / 892 | 0.51 / 0.34 / 0.60 | 16.2 / 16.9 / 16.3 | 155 / 155 / 151 |
| 4, 200/s | 6801704 | 203 / 204 / 203 | 30.0 / 20.7 / 22.6 | 41.3 / 29.1 / 31.8 | 0.02 each | 6,865 / 5,837 / 6,084 | 87 / 88 / 87 |
| | 813cb98 | 203 / 203 / 203 | 21.4 / 22.2 / 21.6 | 29.7 / 29.7 / 30.2 | 0.02 each | 5,932 / 5,823 / 5,992 | 41 / 41 / 41 |

The four offered 4,199,206, 1,798,775, 320,378 and 1,598 transfers. All were acked, except in the first
pair at 16 validators, where the old commit refused 63,286 and the new one 180,340. The host was busy
during that pair: the vCPUs waited 64 and 190 s in all for it, against under 1 s in the others.

### Is 16 at 150,000 a second slower?

It looked so, and we suspected the huge pages. The second series repeated that command with a third
variant: 5dbe6bc with `allow_huge_pages` in `crates/node/src/process.rs` patched never to turn them off
when an environment variable is set. Both rows of 5dbe6bc in that series used the patched programs. The
third series ran the same command with `--seed 9241`, after the fault runs below.

| series | commit | acked a second | p50, ms | p99, ms | longest gap, s | CPU, µs | most memory, MB |
|---|---|---|---|---|---|---|---|
| second | 6801704 | 97,812 / 159,302 / 158,884 | 5,734 / 853 / 1,327 | – / 1,668 / 2,773 | 0.76 / 0.09 / 0.09 | 19.0 / 12.8 / 12.9 | 956 / 1,004 / 1,015 |
| | 5dbe6bc | 149,540 / 155,830 / 155,375 | 1,424 / 1,383 / 1,283 | 2,814 / 2,470 / 2,294 | 0.07 / 0.10 / 0.11 | 13.0 / 13.0 / 13.0 | 908 / 950 / 938 |
| | 5dbe6bc, huge pages | 147,907 / 164,404 / 159,531 | 1,486 / 812 / 1,453 | 3,027 / 1,775 / 2,562 | 0.11 / 0.09 / 0.09 | 13.2 / 12.6 / 13.0 | 1,012 / 1,009 / 1,046 |
| third | 6801704 | 151,563 / 161,440 / 148,294 | 1,312 / 1,313 / 1,629 | 2,724 / 2,560 / 3,418 | 0.07 / 0.07 / 0.09 | 13.0 / 12.9 / 13.6 | 1,006 / 972 / 986 |
| | 5dbe6bc | 138,546 / 151,601 / 157,329 | 2,753 / 1,832 / 1,386 | 4,170 / 3,113 / 2,570 | 0.10 / 0.08 / 0.12 | 14.6 / 13.5 / 13.0 | 881 / 899 / 900 |

All transfers were acked (1,798,775, and 1,799,459 in the third series), except that the first run of
6801704 refused 22,659. Its vCPUs waited 10 s for the host.

The huge pages do not explain it, and the old commit itself ranges from 0.85 s at p99 to overload. The
validators take 29 of the 32 cores. In the second series no variant acked more than 48,000, 71,000 and
127,000 in the first three seconds, and there is little to spare for working off that backlog, so
a few percent of CPU move p99 by seconds. The new code was the worse in six pairs of nine, and never had
a p99 under 2.2 s, which the old one had three times. **We cannot rule out a small loss here**, and did
not find a cause for one.

### Under faults

    bench="target/release/tidewater-lab bench --seed 9241 --wallets 100000 --dir /dev/shm/X --json FILE"
    $bench --validators 100 --rate 8000  --seconds 35 --faults faults/leaders-crash.toml
    $bench --validators 100 --rate 8000  --seconds 35 --faults faults/liars.toml
    $bench --validators 16  --rate 20000 --seconds 30 --faults faults/liars.toml --wan networks/kelpline-wan.toml

The faults begin at 10 s. The crashed validators return at 25 s, and the liars go on to the end. Every
fault took effect, and every transfer was acked: 280,085 at 100 validators and 599,531 at 16. "Late
p99" is the worst p99 of the transfers sent in any one second from second 20 on.

| run | commit | acked a second | p50, ms | p99, ms | late p99, ms | longest gap, s | CPU, µs | most memory, MB |
|---|---|---|---|---|---|---|---|---|
| 100, crash | 6801704 | 6,014 / 7,995 / 7,818 | 1,038 / 710 / 777 | 15,286 / 5,153 / 6,328 | 17,433 / 7,012 / 8,847 | 2.21 / 2.14 / 2.14 | 41.2 / 27.0 / 27.0 | 356 / 322 / 330 |
| | 5dbe6bc | 8,003 / 8,011 / 7,968 | 586 / 610 / 569 | 3,391 / 4,133 / 3,574 | 3,555 / 2,671 / 2,277 | 2.22 / 2.48 / 2.24 | 24.6 / 25.6 / 24.4 | 293 / 306 / 285 |
| 100, liars | 6801704 | 7,585 / 7,671 / 7,713 | 1,112 / 934 / 751 | 7,635 / 7,025 / 6,238 | 6,586 / 7,111 / 5,767 | 3.76 / 1.70 / 4.34 | 34.8 / 34.2 / 33.0 | 229 / 237 / 203 |
| | 5dbe6bc | 8,019 / 7,987 / 8,054 | 1,030 / 800 / 642 | 7,361 / 6,181 / 6,312 | 5,702 / 4,751 / 2,818 | 1.94 / 4.19 / 1.24 | 34.0 / 33.2 / 31.4 | 210 / 212 / 212 |
| 16, `--wan`, liars | 6801704 | 19,787 / 19,868 / 19,896 | 772 / 670 / 627 | 2,820 / 2,238 / 2,080 | 1,016 / 967 / 864 | 0.47 / 1.00 / 0.88 | 76.8 / 77.4 / 80.0 | 348 / 367 / 346 |
| | 5dbe6bc | 19,879 / 19,883 / 19,864 | 660 / 674 / 687 | 1,936 / 2,014 / 2,065 | 967 / 1,057 / 1,057 | 0.59 / 0.50 / 0.59 | 83.1 / 84.1 / 83.6 | 277 / 291 / 288 |

The generator shares the machine. At p99 it was 1.1 s late in the old commit's first crash run, and 0.3
to 0.5 s late in the new commit's runs with liars at 100, against about 0.1 s in the old one's.

### What we take from it

- **With 33 of 100 crashed, the tail is shorter in every run:** p99 is 3.4 to 4.1 s against 5.2 to 15.3.
  The longest gap is no shorter, and latency still rises when the 33 return.
- **With 33 of 100 lying, the whole run's p99 is no better,** at 6 to 7 s. But the new commit recovers
  while they still lie: in the last five seconds its worst p99 was 1.0 / 2.0 / 0.8 s, against
  6.6 / 7.1 / 5.8 s.
- **With liars on the wide-area network,** p99 is a little lower, late p99 is no better, and a transfer
  costs 7% more CPU.
- **4 validators at 350,000 a second lost 30 to 40 ms at p99** on a quiet host. On a busy one neither
  commit carried that rate.
- **16 at 150,000 misses its target** of 1 s at p99 on this processor in every run of the new code, and
  in all but one of the old.
- 100 at 16,000 and the light load are as fast as before. The light load takes half the memory.

## 489cae7 against 5dbe6bc

In turn, three times each, on a 32-thread EPYC without IFMA, with 20 s of load and the data in memory. All was acked, and every promise held.
The first run of the old code lost much CPU to the machine's neighbours, and says little.

| validators, rate | 5dbe6bc, p99 in ms | 489cae7 | µs a transfer, old | new |
|---|---|---|---|---|
| 4, 350,000 a second | 10,600 / 271 / 303 | 254 / 700 / 218 | 23.0 / 16.2 / 16.3 | 15.8 / 16.2 / 15.9 |
| 16, 150,000 | 16,245 / 6,910 / 5,267 | 2,111 / 3,701 / 3,107 | 20.2 / 15.1 / 13.9 | 12.1 / 13.1 / 12.8 |
| 100, 16,000 | 14,918 / 1,004 / 972 | 1,017 / 1,006 / 1,167 | 30.7 / 17.5 / 16.6 | 17.6 / 17.3 / 17.7 |

With 16 the gain is probably that [blocks now keep the committee's pace](overload.md#the-onset). The old code took 2.6 to 4.2 s there on another day, so only the pairs
can be compared. With 100, a small loss is possible.

With 100 validators at 8,000 a second that all lose power, p99 was 20.9 / 8.7 / 9.1 s before and 9.5 / 10.6 / 9.4 s after, with all acked.
The median was 9.5 / 0.7 / 0.9 s and 0.8 / 2.9 / 1.3 s, so the new code may clear a backlog a little more slowly.

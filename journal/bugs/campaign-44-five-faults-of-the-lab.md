# campaign-44: five faults of the lab, after 120 commits without a campaign

All were found at 57083689 or just after it, and are mended. None is in the product.

| how it showed | cause | mend |
|---|---|---|
| Wide seed 41000044 with 5 validators: "validator 2 is whole", and its archive rebuilt only to the epoch before. That reads as a false promise (A6). | On hosts with cores, a review's findings wait in the core's queue. The drill took the review as ended when it was queued, and judged the "whole" from before it, 1.1 ms later. | The drill waits until the core has heard. With that alone on the same commit, the seed takes the same course: the core hears of the lack 2.6 ms after the review, says that it is not whole, and mends its archive within a second. |
| Coded seed 42000179 with 7 validators: "validator 3 says that it is whole, and lacks pieces of chunk 8". | It had replayed from a backup, and its cutter was held up after cut 4. The blocks and batches of cuts 5 to 10 were all in its write log, and a cutter may be 10 s late. The check counted only chunks and pieces. | It also counts a cut that is not made yet, if every block since the last one can be read and has its batches. |
| Coded seed 42000004 with 2 validators panicked: "there is a task for each block". | A host that wakes from a pause does its held tasks. One of them ended the process, and the next process was given the rest. | They end with their process. |
| `siege` missed "every attack was made". | The peer port refuses a call for another key before any cryptography (ports-35). The flood of handshakes named no key, so it cost the target nothing. | It names the target's key, which is public. |
| The soak's validators refused to start, for lack of 1 MiB. | `--least-memory` counted wallets, and left out the providers' four accounts in pesos. | It counts the opening accounts. |

Our wrong guess on the first was that the inventory had missed a spoiled handover.

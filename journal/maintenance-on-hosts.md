# Maintenance and withholders on 100 hosts

## The question

What do restarts of all 100 validators in waves of ten, and then a change of all keys, cost clients at 150,000 transfers a second? The limits are no gap in receipts of over 2 s, and no wait of over 5 s. And is a third that withholds worse than a third that is dead?

One machine cannot say. It carries a tenth of that load with 100 validators, and the cost of a restart is the catching up, which grows with the load. The cost of new keys grows with the committee.

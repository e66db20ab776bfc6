# operator-3: `governance status` withholds the hash that `accept-loss` needs

**Found by** a test of the operator's tools from outside.

**How it showed.** While the network stood still, the command said only "too few validators answer". The manual says that it prints the newest handover's hash even then.

**Cause.** The hash was the context of a timeout. The code that prints errors replaced the whole message of any timeout, for every command.

**Fix.** It replaces only the timeout's own words. That costs nothing.

**Test.** `accepted_losses::status_gives_the_hash_for_each_loss_while_the_network_stands_still` recovers twice, with the hash that the command prints.

# rescue-6: a newcomer to an upgraded network stayed in epoch 0

**Found by** an attempt from outside to break the fixes of recoveries.

**How it showed.** In a network that was founded in version 1, a newcomer now and then had all its links up, and never learned of a handover. Its admission waited.

**Cause.** In a former version it sends nothing, so neither side knew the other's epoch. Greetings went only to peers that were absent, or known to be in another epoch.

**Fix.** A peer whose epoch is unknown is greeted too.

**Test.** `h9_a_peer_that_is_connected_and_silent_is_told_of_a_handover`.

**Cost.** Up to five short connections a second while a peer is silent.

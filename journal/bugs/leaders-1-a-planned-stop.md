# leaders-1: a planned stop of the leader cost an election

Open. To its peers, a leader that is told to stop looks like one that has died. They wait for a timeout, and then elect another.

**Test.** `l3_no_round_fails_while_all_validators_are_restarted`.

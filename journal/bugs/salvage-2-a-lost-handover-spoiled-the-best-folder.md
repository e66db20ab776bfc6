# salvage-2: a lost handover spoiled the best data folder

**Found by** a test of recovery from outside, on real processes.

**How it showed.** The members set `trusted_handovers` to a handover whose blocks nobody had. All then said `starting` for good. The steps for a lost handover refused every folder, so the one with 106 transfers was moved aside, and the log went on at 5.

**Cause.** A stored handover hides the commits of the epoch before (H2), and nothing took it out again.

**Fix.** `accept-loss` with an earlier hash drops the later handovers, and all that is stored under their epochs. It does so only if the folder lacks the blocks that lead there, and the mark knows of no later epoch. A member that has accepted a loss signs nothing until it holds its epoch's root, and `/ready` says that it waits for blocks.

**Test.** `s11_a_handover_whose_blocks_nobody_has_does_not_spoil_the_folder_that_holds_the_most`.

**Cost.** That command then copies the write log once.

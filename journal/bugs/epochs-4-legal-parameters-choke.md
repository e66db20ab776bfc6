# epochs-4, limits-4, limits-15: parameters within their ranges choked the network, or kept every later amendment out

**How it showed.**
- With a block every 2 s and 64 certificates in it, light traffic kept declarations out for as long as it lasted.
- With a rate cap of 100,000 and a batch every 2 s, batches held 4,687 bytes, and changes were stuck. With a batch every 1 ms, one liar's parcels kept all clients out.
- The ceremony accepted a `max_batch_bytes` that no amendment fits into.

**Cause.** Each value was judged alone, and only in amendments. Authors sealed without regard to what blocks can carry. The uncertified limit had no floor.
A client's transfer that was over half of a batch went only when no parcel waited.

**Fix.** Authors space their batches so that all together fill at most half of every block (D3). `Configuration::check_workable` judges a whole configuration, with its number of members,
for the ceremony and for every amendment: it refuses what would need a spacing of over 2 s. The uncertified limit allows an eighth of the cap, up to batches of 64 KiB. A large transfer takes turns with parcels. Declarations live for 30 s.

**Tests.** `parameters.rs` among dissemination's scripts, `g5_blocks_must_be_able_to_carry_the_batches_of_the_next_committee`, and `parameters_under_which_no_amendment_could_pass_are_refused`.

**Cost.** None with the default parameters. Under slow, small blocks one busy author no longer gets the room that idle ones leave.

**Rejected.** Refusing every combination in which blocks cannot carry a batch from each author in each interval. That would forbid too much, and full batches ignore the interval anyway.

**Tried.** A flat floor of 64 KiB. It let a flooder among small machines send its whole cap without a ban (D20).

**Afterwards.** Of 700 seeds with the lowest rate cap and intervals from 1 ms to 2 s, one still broke P6, for another reason. With both intervals at 2 s an election takes over 4 s,
so two that failed under a liar made a gap of 13 s. That is epochs-12.

**Review.** 90 simulated networks of 1 to 13 members drew nine parameters from the ends of their ranges, and each then changed its members or keys. All held.

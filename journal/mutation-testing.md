# Finding the checks that no test would miss

**The problem.** An outside review planted six bugs, and two that break safety passed every test,
the model check and 2,000 seeds. Our own planted bugs were all caught, but we had chosen them.

**What was tried.** cargo-mutants, with only the owning crate's quick tests. The whole suite for each
of 2,000 mutants would take days. With the changed crate unoptimised, and a stop at the first failure,
a mutant takes 2 to 20 s. The price is that a check which only the simulator covers counts as a
survivor. We wrote a small test for it anyway: such a test fails in a second and names the rule.

**What it found.** No bug in the product, one unused method, and at least 175 mutants that needed a
test. Seven were in `Rules::vote`, on which P1 rests and which had no test in its own crate. The Rust
SDK had no test of its checks at all without a running network. It now has scripted validators that lie.

**The wrong guess.** Once the tool's survivors in ordering were down to ten harmless ones, we thought
that crate was done. Then we planted 37 bugs by hand, and 15 survived:

- In ordering, nine. A TC in a sync info was not verified. A candidate's proofs, or its own signature,
  were not verified. Either half of a double vote was not verified. A QC did not raise what timeouts
  report. A restart forgot the voting rules' state. A candidate could ignore its TC's highest rank.
  An answer to an earlier process's ping counted for the handshake.
- Joint checks, five. Each skipped its first member, or looked at nothing else. Our tests had always
  put the forgery at the same place. They now try every place.
- A receipt's position could lie outside its block.

All five ways to get a TC's highest rank wrong were caught at once.

Most of the fifteen were a missing line. cargo-mutants replaces operators and whole functions, but it
never deletes a statement, and in Rust a check is usually one: `proof.check(committee)?;`. So the
script now wraps each such line in `if !false { }`, and the tool's "delete `!`" does the rest. That
found more gaps: an order to go without a member needed no quorum, an amendment could bring retired
keys back, a batch could repeat on an uncommitted branch, and a run of ids could be unsorted.

**Still not covered.** Statements that span several lines are not deleted. Nothing makes a loop skip a
member, so a new joint check needs its own test of every place. Storage, the validator's routing of
messages, and the Java and Python SDKs were not mutated. [The results](../results/mutants/README.md)
list every survivor.

# Trying to shrink the shipped code

**Problem.** The Rust in `crates/*/src` had grown from 105,110 lines and 1,061 hand-picked numbers at
5a038357 to 113,124 and 1,142 at b23c384e, mostly for the books. We wanted the old size back, without
losing a feature, a check, a test or a reason in a comment, and without denser formatting. Lines
include comments and leave out tests. The numbers are numeric constants, and literal durations and
sizes. About 20 of them are no numbers at all, but const generics that the count mistakes for some.

**Result: we missed by far.** The steps below removed 721 lines and 25 numbers. Sorting the code into
folders and crates added 132 lines. With the features that came meanwhile, 2b38dd7c has 114,750 and 1,122.

## What we guessed, and what we found

| guess | how we looked | found |
|---|---|---|
| Much logic is written twice | Runs of six equal lines, and the overlap of word pairs between all functions | Only the gRPC conversions. Elsewhere the two most alike functions share about 13 lines. The books' "copies" in the HTTP API and the chunks have the same shape, and different contents |
| Much is dead | Marked every public function and constant `#[deprecated]` in a copy, and read who uses it from the warnings | 475 lines have no user in the product. They are the SDK's public calls, what the lab needs of private state, and one test model. Nothing that we could delete |
| Derives can replace the hand-written encoders | Went through the 27 Borsh implementations | Each keeps the bytes of an earlier release, or bounds what a peer can make us allocate. No derive does either |
| The old scheme for paying once can go | Read its remains | 493 lines judge the claims of versions 2 to 6, in which this release still takes payments or replays history. 943 carry earlier releases' final answers over |
| Much is kept only for old programs | Searched for every mention of an earlier release | Nothing. All of it opens something that a user has stored |

## What each step gained by itself

| step | commit | lines | numbers |
|---|---|--:|--:|
| Folders in `client`, `protocol` and `node` | b7efd0f2 | +50 | 0 |
| The crates `setup` and `admin` | 045bac7b | +82 | 0 |
| One list of fields for both directions of a gRPC message, and one form for the plain calls | 2ad577c6 | -425 | 0 |
| Limits that must agree, and units of time, written once | b651a7ab | -19 | -23 |
| Derived defaults and formats, and one rule for the statements that clients gather | e63ec52d | -140 | 0 |
| One call that ends a successful command | f0d9660f | -13 | 0 |
| A model that only tests had ever compiled, moved beside them. This deletes nothing | 2b38dd7c | -124 | -2 |

The test vectors, the stored samples and `docs/openapi.json` are unchanged. Two behaviours changed. A
malformed gRPC field is now named as in the `.proto` file. A date beyond the year 9999 prints as that
year's end, where some places would have failed to print it.

## What we tried or weighed, and left

- **Deleting the verifier for receipts of format 2** (c31c1e1f, 179 lines). We took it for dead, because no
  release wrote that format. But releases have verified those receipts, and a receipt that verifies once must
  always verify. We put it back.
- **One helper for the four reads that first confirm that the validator is current.** It was longer than
  what it replaced.
- **Serving `docs/openapi.json` as a file, and generating it only in a test.** That takes about 400 lines
  out of the program, and none out of the repository. It would also part the routes from their description.
- **Deriving the OpenAPI schemas from the real types.** That would delete the 388 lines of
  `api/src/http/schema.rs`, but it changes the published document, and makes `protocol` depend on the generator.
- **Comments that only repeat a field's name or an error's message.** Cutting them leaves the same code.
- **Fallbacks for systems other than Linux.** No check builds them, but they may let a developer run a local network.
- **Equal numbers that mean different things.** Joining them would lower the count, and tie unrelated choices together.

## What would reach the old size

Only giving up features. These figures count the files that serve nothing else.

| what | lines | why it stays |
|---|--:|---|
| The books | 2,768 | They are how a key pays once |
| Converting format 4, and early networks | 2,554 | What a release has stored must open in every later one |
| Coded history | 2,406 | Without it, each member stores all history |
| Accepting a loss | 1,141 | It is the only way on after more than f members have forgotten |
| Carrying over the answers in old outboxes and databases | 943 | A lost "no" can be paid twice |

The second and the last could become a separate program, which only those who upgrade install. That would
make the validator smaller, but not the repository.

**The lesson.** A review's estimate of what can be deleted holds only if the promise behind that code is
withdrawn too. We planned to delete 7,000 lines with the books, and then kept every stored answer.

# Running two protocol versions

Holds and policies are new rules of execution, so they need a new protocol version. Until now a build voted in one version only, and each step was [a conversion by replay](upgrade-by-replay.md), with a pause and a second copy of all history.

| option | for members | for us |
|---|---|---|
| convert again | replay the whole history, and pause payments | a third reader of old folders |
| add the rules to version 3 | old and new programs would disagree on the first hold, and a junk entry in an old log could replay differently | nothing |
| **vote in 3 and 4** | install one after another, then pass an amendment | each new rule asks for the version, and an empty table must add no bytes |

We built only the third. Its cost is that nothing on which validators agree could change for version 3. That is one reason why [old statements](old-history.md) use signposts outside the chunks.

A network that 48063309 wrote is in `samples/old`. Its test wipes one member, runs the rest unchanged, raises the version and audits every cut.
`scripts/compatibility/upgrade-check rolling` mixes both programs under load. In its first run all of 410,600 receipts held.

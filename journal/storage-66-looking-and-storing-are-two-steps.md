# storage-66: looking at a name and storing under it are two steps (open)

**How it shows.** In two tests, which are expected to fail.

- A folder finds a name free, and its put is late or has to be repeated. A copy of that folder runs at the same time, and stores its own segment there meanwhile. That is then replaced.
- A store twice denies an object that it has, and gives its stamp in between. A restored folder replaces the object, or a rebuild of the index gives it up.
  A mount that is away twice at just those calls does the same. It can also pass off a copy that an earlier absence has left under it.

A segment that is given up has all history checked. Otherwise the loss is found like any other (limits-11). Peers then supply what is lacking.

**What we tried.** [storage-65](storage-65-a-copy-under-the-mount-point.md) asks twice, which ends it for any single absence. More looks only move the limit: a store that denies an object every time cannot be told from one that has lost it.

**Not built.** A put that fails if the name is taken would keep objects from being replaced. It needs hard links in a folder, and conditional writes in a bucket. A store without them would take no segment at all, and the disk would fill.
We had no such stores to test with. A put that has read back changed must also be repeated under its name.

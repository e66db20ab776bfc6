# known-36: memory that the bound leaves out

**Still open.** No fix was tried. Found by reviews, and by [an hour's soak](../../results/old-history.md).

**Cause.** A validator starts although its `memory_mib` has no room for claims, so that older settings keep working. Claiming payments near the rate caps then take it past its bound.

**Test,** expected to fail: `the_plan_of_a_validator_that_starts_is_within_its_bound`. Its plan is 3,978 MiB over. It judges the plan, and fills no memory.

**Without a test:**

- Memory rose by 9% in the soak, and we have not found what grows. Gets from the archive rose by 22%.
- [Busy accounts](../compact-rows.md) take 20 to 40 bytes more than the plan counts.

**No bug:** the connector never deletes its orders. They take disk and no memory, and no promise bounds its database. It must keep a row for each reference anyhow, to pay that once for ever, and only its orders know the rejections from before version 6.

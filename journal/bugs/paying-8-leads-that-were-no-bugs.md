# paying-8: leads about paying that were no bugs

- **`send --save` signs twice.** It cannot be combined with `--reference`, so it has no outbox, and signs once.
- **A memo such as `a;=1+1` in a CSV file.** [banks-7](banks-7-a-formula-in-a-statement.md) covers the statements of all three SDKs. The only other such file is the results of `pay-file`, which has no memo. Its `reason` is escaped now too.
- **Waits without end.** We read the loops, locks and child processes on the paying paths of the SDKs, the command and the gateway. One had no end: [a hung `tidewater pkcs11`](paying-3-a-stale-pin-locks-the-hsm.md). A statement has no deadline, but each of its calls has. A file system that hangs still holds its caller.
- **The gateway's reports against their schemas.** Two camt.053 with payments and a return passed the XSD of camt.053.001.08. We found no XSD of pacs.002.001.10. Two reports with nine statuses passed the order, lengths and patterns of classes that were generated from it.

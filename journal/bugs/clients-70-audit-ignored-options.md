# clients-70: the audit ignored options that it accepted

**How it showed.** In review of [clients-52](clients-52-evidence-without-the-trusted-handover.md). `audit --handovers FILE` called a history sound that ended before the saved handovers did, as one forged with retired keys would.
`audit --config` ignored `--genesis`, and so checked the validator against its own copy. With `--data` or `--config`, the options that find a running validator were ignored.

**Cause.** The audit takes the options that all commands share, and read only some of them.

**Fix.** The last handover in a named file is trusted, beside `--trust-handover`. A `--genesis` of another network than the configuration's is refused, and so are the options for a running validator beside a folder.

**Tests.** `clients_receipts_and_audits_outlive_every_founder` and `an_audit_of_a_folder_ignores_no_option`. Both failed before.

**Cost.** The options' environment variables count too, so an audit of a folder is refused while `TIDEWATER_VALIDATOR` or one of its kind is set.

**What we left.** The file that other commands keep by default does not bind an audit, or no backup could be audited once a later handover had been seen.
By reading, every other command uses the shared options that it takes. `--outbox` has nothing to do without `--reference`.

**Review.** The three commands in docs/audit.md work on a local network with the `TIDEWATER_GENESIS` that `localnet` suggests, given its paths. No guide sets any of the other variables.

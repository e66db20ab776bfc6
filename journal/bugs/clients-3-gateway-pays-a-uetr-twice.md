# clients-3: the gateway paid one UETR twice, rejected a paid one, and paid messages that break the schema

**How it showed.** A UETR with white space around it was paid again. A paid one got `RJCT NARR` when it came back without a name, and `RJCT AM05` in capitals.
An empty one ended the run with no pacs.002. `NOTPROVIDED`, `2.5E3`, two amounts and a wrong `NbOfTxs` were all paid.

**Cause.** Prowide's parser validates nothing. The UETR was used as it stood, and an invalid transaction was rejected before anybody looked in the outbox.

**Fix.** The gateway reads the XML itself (`Part`), and each element that it uses must be there once and match the schema's pattern. `Message` judges the whole before the first payment:
namespace, header, count and totals. A UETR has one spelling. Before any `RJCT NARR`, every UUID in the transaction's UETR is looked up in the outbox, and a stored payment's status is reported.
That is done again at the end, since a later transaction of the same message may have paid it. An outbox that cannot be read now gives `PDNG`, and a report that cannot be written gives exit code 6.

**Tests.** `aUetrIsOnePaymentHoweverItIsSpeltAndIsNeverRejectedOncePaid`, `aTransactionThatBreaksTheSchemaIsNotPaidAndHarmsNoOther`, `nothingIsPaidOfAMessageThatIsBrokenAsAWhole`.
The older tests of the gateway sent many transactions with `NbOfTxs` of 1. They now send the true count. A review found that right: no assertion changed.

**Cost and limits.** Prowide's jar holds no schema, so the contents of fields that the gateway ignores are not checked. At first an invalid transaction whose UETR was paid got `ACSC` even if its amount differed:
see [clients-19](clients-19-invalid-copy-called-paid.md). A payment that an earlier build stored under a UETR with white space is not found again.

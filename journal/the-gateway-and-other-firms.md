# The gateway asks other firms through its bank's connector

**Problem.** To exchange currencies, the gateway needed the provider's key. The creditor's bank could not refuse a payment, and got the parties' names outside Tidewater.

| question | options | chosen |
|---|---|---|
| Who calls the firms | The gateway by itself, which means the directory and the signed call a second time, in Java. Or the connector pays, and the gateway's aliases move there. Or the gateway drafts, and its connector gathers the signatures. | The last. Every rule by which a transaction is paid once stays where it was. |
| The hash of the details | A new memo in text, or a word after the 100 bytes that the memo has. | The word. The checks for repeats, twins and returns know memos by their size, and one function takes the word off for all of them. |
| A provider that does not sign | `RJCT`, as the connector says, or `PDNG`. | `PDNG`. A pacs.008 has no price of its own, so a repeat can get a new one. |
| Waiting for firms | Six threads sign 64 orders each. With 0.2 s of calls for each order, that would be 30 a second. | 128 threads that start one each. |

**What we nearly got wrong.** A repeat of a rejected transaction plans it again, to find the reason's text. With a silent provider, that would have turned `RJCT` into `PDNG`.
And a refund of the connector takes a return's number without a return's memo, so the gateway passed over it and did not count it.

**What a test found.** We had let a firm's silence count as a failure of the network, after 64 of which the gateway gives up. So 300 transactions for a bank that was down stopped 700 for another, and paid ones came back `PDNG`.
Silence now ends only that transaction, and only a firm that has hung is left alone. The test is `aFirmThatIsDownOrHangsHoldsUpNoOtherPayment`.

One payment took 3.9 s with the start of Java, and 3,000 took 13.8 s, once each. Four validators, three connectors and their banks shared the same four cores, on a crowded machine.

`provider.key` stays, since the manual of 5a038357 has it. The gateway sets no floor under a provider's price: only the message's `XchgRate` or `InstdAmt` does.

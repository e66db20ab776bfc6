# clients-72: under other settings, the gateway paid what it had rejected

**How it showed.** In a review. A transaction for a bank that the settings lack gets `RJCT`, so its debtor pays anew under another UETR, and the operator adds that bank.
If the first message is given again, as it must be if it had one `PDNG`, the rejected transaction is paid too. Another rate, currency or provider could do the same.

**Cause.** Those rejections depend on the settings, and nothing remembered them. [clients-51](clients-51-rejected-and-then-paid.md) was of the same class.

**Fix.** Such a rejection is first synced to the outbox's folder, as an empty file that is named by the transaction's memo. Then the gateway looks for an order, and reports its outcome if it has not expired.
A signer stores its order first, and then looks for that file. So of two gateways that run at once, one always sees the other.

**Tests.** `whatWasRejectedIsNotPaidUnderOtherSettings`, `whatWasRejectedIsNotPaidByAGatewayThatRunsAtTheSameTime` and `anUnseenAttemptIsNotTakenForNoneThroughAnotherProvider` failed before.

**Cost.** One synced file for each such rejection. To pay that very transaction later, it needs a new UETR. A corrected one can keep its UETR.
A pending payment that meets settings which forbid it is now rejected once it has expired. Rejections by earlier builds are not remembered.

**Review.** By reading, no kill between two steps and no rival gateway pays what was rejected, or rejects what was paid. A rejection waits for any stored order, and an order that is stored later is never signed.
The memo has a fixed size and one spelling, so the file's name does too. The older tests' helper got a salt for each bank, and their assertions are the same.

**Second review.** The salt is a setting too: [clients-78](clients-78-another-salt.md). And one `AM05` was not remembered: [clients-79](clients-79-two-more-ways-to-reject-a-payment.md).

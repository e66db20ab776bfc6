# mirror-2: an undone key rejected a damaged copy

**Found by.** A test of the gateway from outside. Random histories met it too, also with a UETR.

**How it showed.** A loss undid the rejection of `RENT`. Another `RENT` was paid under a UETR. Its copy, without the UETR and with the amount `600,00`, got `RJCT`.

**Cause.** Under a rejected key a damaged transaction is `PDNG`, since its twins cannot be looked for. The path for an undone key lacked that check.

**Fix.** `Payments.judgeAfterALoss` has it. A damaged one whose marks are noted was rejected before, and is rejected again.

**Test.** `CopiesTest.aDamagedCopyIsNotRejectedUnderAKeyThatALossHasUndone`.

**Cost.** If a loss undoes a cancellation before the gateway has answered, the damaged transaction stays `PDNG` until it is corrected.

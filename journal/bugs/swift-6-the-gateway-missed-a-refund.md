# swift-6: the gateway's cap missed a connector's refund

**Found by.** A test of the gateway from outside.

**How it showed.** A payer let its UETR travel in capitals. The payee's connector refunded 1,000.00 USD of 1,000.00, and its gateway returned as much again.

**Cause.** Both made the keys of the refunds' numbers from the reference as they showed it, and the connector showed the capitals.

**Fix.** The connector has moved to the gateway's names. The gateway counts each refund on its proven statement by the payment's id in the memo, whatever number it has. So old refunds count under any spelling and any sender (remit-4), with no list of old names.
A return that such a refund leaves no room for now gets `AM09` without a price, and so also while the provider is down.

**Test.** `ReturnsTest.aConnectorsRefundCountsWhateverNumberItHas`

**Cost.** It keeps the refunds of the period in memory. It read that statement already.

# listed-22: the gateway took any price if the message had no rate

**Found by.** A reading of the project's own records. A test of the gateway from outside then bought 1,000.00 MXN for 1,000.00 USD.

**How it showed.** Without `XchgRate`, or with `InstdAmt` in the settlement's currency or a third one, another firm's provider could keep almost all of a payment.

**Cause.** The documents left it to the sender to bind the price, and most messages do not.

**Fix.** Another firm's price is taken only if the transaction binds it, or the new setting `provider.least_rate.PAID.BOUGHT` does. Otherwise the answer is `PDNG`, and names the setting. That holds for returns too. An optional floor would have left the default unsafe. This is only the gateway's part of listed-22.

**Test.** `ConnectorFaultsTest.anotherFirmsPriceIsTakenOnlyIfTheMessageOrTheSettingsBindIt`

**Cost.** One line of settings for each direction of each pair, which the bank must keep near the market.

## A listed firm's calls had no limit

One firm could hold as many calls open at the bank's webhook as the connector has connections. Each firm now has 512 at a copy, which is what one copy sends. A further call waits 5 s for room, and then gets 503. `one_firms_calls_are_bounded_at_the_banks_webhook` shows it.

## Still open: one key of a policy can cancel

The ledger takes a note from any one key of a policy. That is a released rule, and carrying an answer over and a group's claims rest on it, since a connector signs those with one key. No fix has been tried. `one_key_of_a_policy_cannot_cancel_a_reference` is marked for it.

# seams-8, seams-9: the gateway took every payment for one of its own shapes

**Found by** a test of the clients from outside.

**How it showed.** Alice bought pesos from Carol and paid them to Maria, in one payment by an SDK. Maria's gateway returned them to Carol. A credit in two legs got a false `AM09` (seams-9).
A UETR that a hold of 500.00 had paid with 400.00 got `AM05` for those 400.00 (seams-8).

**Cause.** The first leg stood for the payer and the amount, and the last for the credit.

**Fix.** A return is made only if the first leg is the first signer's, the last is the bank's only credit, and the money comes directly or through an exchange. Another program's UETR gets `AM05` only for a payment that shows another amount for certain. All else is `PDNG`.

Our first fix took any two chained legs for an exchange. A test then had a bank return a payment to itself (repay-7).

**Tests.** `ShapesTest`.

**Cost.** Payments of other shapes must be returned by hand.

# cashier-3: the gateway paid `Michał` again as `Michal`

**Found by** a test of the gateway.

**How it showed.** A paid transaction came again with its names in ASCII. It got `AM05`, and without its UETR it was paid again.

**Cause.** Only the accents that Unicode can take off were ignored. No list can be complete: `ü` may become `u`, `ue` or `?`.

**Fix.** A memo says, by a salted hash, whether a name or a text had anything but ASCII. If either copy had, names and text do not tell the two apart, and the second stays `PDNG`. Announcements cover no names or text at all.

**Test.** `aRepeatInOtherLettersIsNeitherRejectedNorPaidAgain`.

**Cost.** Beside such a name, another payment with the same id, amount and accounts stays `PDNG`, where it got `AM05` or was paid. Gateways from before and after this fix do not match each other's announcements.

**That left** a payment by an earlier gateway, with a repeat that is all ASCII. Its memo holds only hashes, which do not show what letters a name had.

**Second fix.** [On books](../the-gateway-on-books.md), names and text decide neither a payment nor an `AM05`, whatever their letters. The hash that said so is gone. A new transaction beside such an old one needs a later date, and other `RmtInf` no longer does.

**Tests.** `aRepeatInOtherLettersOfWhatAnEarlierGatewayPaidIsNotPaidAgain`, which was marked, and `ReleasesTest` with what each release has really paid to `Michał`.

# Outside signers, holds and proofs, from the user's side

A trial as a remittance firm found that the command took only unencrypted key files, that nothing could be reserved or approved twice, and that
an exported statement held no proof. The ledger's rules are E25 to E31. This entry is about the clients.

## Outside signers

| option | verdict |
|---|---|
| `--signer COMMAND` on each command | Not built. One command can take several keys (`wallet open` takes three), and each would need its own public key and wallet too. |
| A key file that names the command | Chosen. Every option that took a key file takes this one, and so do `Wallet.load` and the ISO gateway. |

The first plan was to let OpenSC's `pkcs11-tool --sign` be the command. It signed 200 bytes in 21 ms, and failed on 4,000 with `CKR_OPERATION_NOT_INITIALIZED`:
it signs long input in parts, which SoftHSM does not do for Ed25519. A short test would have passed, and a long memo would have failed in production. So `tidewater pkcs11` calls the library itself,
and the test pays with a memo of 4,096 bytes.

The Rust client signed a fresh pass for every read. With an HSM that is a process and a login for each validator asked, and a wrong PIN would lock the token at once.
Java and Python kept their passes, but called a failing signer again at each read. All three now sign one when they are given the key, and try again twice a day. Each signature from outside is verified before use.

The price: a key file can now run a program. One that other users can write is refused.

## A repeated `hold`

`--expires-in 3d` gives another expiry each time, so the outbox would have called a repeat "other contents". Rounding only makes that rarer, and an absolute date is harder to use.
All three outboxes now leave the expiry out when they compare, as they do the deadline.

A claim names its payers as the first signers. With a policy one wallet is listed twice, and could fill both places of a payment with two payers. So only each payer's first key moves to the front.

## A repeated `settle`

The ledger ends a hold once, and rejects a second try as `no_hold`. What should the command say?

| answer | fault |
|---|---|
| exit 3, "rejected" | Scripts take that as "nothing moved, pay anew". After a timeout, the first try may have paid. |
| exit 0, with the first receipt | A customer shows one secret at two desks, and both hand out cash. |
| exit 8, and 0 only under the settlement's own reference | Chosen. `hold-status` finds the ending on a party's statement. |

## Proofs

A receipt file repeats its contents in words, and `receipt verify` must check that they match. A proof file has only signed parts and the period, and `verify` prints what follows from them.
A balance at a date is a statement with an empty period. A past supply is today's, less what the issuer's statement has minted since, so validators keep nothing new.
One run of a debug build on a busy machine: a statement of 50,000 lines took 4.6 s to fetch and write, made a file of 96 MB, and verified in 0.9 s of user time and 390 MB.

Three limits remain. A balance is signed, and lies under no handover's root, so a proof must be made again after a handover. Validators sign settings only at recent heights, so a past balance leaves out what was on hold.
And a file proves the movements up to its closing block. If the validators' clocks were ahead and were then set back, a later block can be dated within the period. A client that asks the network takes that into account, but a file cannot show it.

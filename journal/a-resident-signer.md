# A signer that stays running

## The problem

An outside signer's command was started for each signature. With SoftHSM it loaded the library, logged in and searched for the key each time, so a bank with an HSM paid 30 to 50 times a second.

## What we built

A key file can say that its command is `resident`. That gets a line with a message, and answers with a line that has the signature. All three SDKs and the command speak it, and so does `tidewater pkcs11 --resident`.

| with SoftHSM, a second | started each time | resident |
|---|--:|--:|
| `pay-file`, with 300 and 10,000 rows, in turn | 47; 47; 48 | 882; 935; 1,058 |
| Python, signing alone | 58 | 1,392 |

The machine had a load of about 140 on 32 cores. The target was 1,000.

## Choices

- **Lines of hexadecimal,** so that a shell script can be a signer. A length and raw bytes would save a few microseconds.
- **One question at a time.** Every caller signs in turn already, since some tokens fail under two logins. So a signer that is far away, as a cloud's key service is, is still limited by its round trip.
  Several questions in flight would need no change of the protocol, but each SDK's `sign` takes one message.
- **The key file says which kind it is.** Trying one protocol and falling back to the other would try a wrong PIN twice.
- **A command that has ended between two answers is started again, once.** HSMs close idle sessions. One that fails at its first question is not, since that may be a wrong PIN.
- **A false or late answer ends the command.** Its next line might answer the earlier question.

# outer-7: Java never reached a name's third address

**Found** by looking for the connector's fault in the other SDKs.

**How it showed.** A validator's name had three addresses, and the first two dropped packets. Every call failed after 3 s.

**Cause.** A call has 3 s, and each address gets 2 s. Every call began with the same address. Even one silent address left only 1 s for each new connection's answer.

**Fix.** An address that has failed goes behind the others (`HostAddresses`). Giving each address its own time would have let a liar's name hold a call for as long as it has addresses.

Python gives 2 s to each of up to four addresses of a family, apart from the answer's time, and needed no change. Neither SDK has outer-1 or swift-2: both speak only HTTP/1.1, bound the body by the call's deadline, and close the socket of a call that fails (`anAnswerThatIsNotHttpLeavesNoSocketOpen`).

**Test.** `aNameIsReachedAtItsLastAddressIfTheOthersAreSilent`.

**Cost.** Java remembers up to 4,096 addresses.

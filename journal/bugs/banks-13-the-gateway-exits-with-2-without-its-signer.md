# banks-13: with its signer down, the gateway exited with 2

**Found by** a test of the banks' tools from outside.

**How it showed.** A paid message was given again while the outside signer was down. Exit code 2 says that nothing was paid.

**Cause.** The gateway signs a pass as it reads its settings, and took every failure there for a wrong setting.

**Fix.** A failure of the signer or the network there gives a report with `PDNG`, and exit code 6.

**Test.** `FinalityTest.aSignerThatIsDownMeansPending`.

**Cost.** None.

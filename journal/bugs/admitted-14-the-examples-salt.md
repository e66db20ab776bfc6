# admitted-14: the example's salt showed account numbers

**Found by.** A test from outside of what the project's own records admit.

**How it showed.** With the example settings, a member found an account of six digits from the log in seconds.

**Cause.** The example had a public salt, and the gateway refused only an empty one.

**Fix.** The example says `salt = file:…`, and the gateway makes that file with a random salt. Unless all validators are on its own machine, it signs no memo with the published salt or one of under 12 characters. It still gives that salt's answers, so a bank can ask about old transactions with its old settings.
To refuse only new outboxes would have left the banks that have the leak as they are. What their old memos show cannot be taken back.

**Test.** `SettingsTest.theExampleMakesASaltOfItsOwn` and `aSaltThatOtherFirmsCanGuessGivesItsOldAnswersAndNoNewMemo`

**Cost.** Such a bank needs a new salt and a new outbox. With those, the repeat of an old payment is `PDNG`.

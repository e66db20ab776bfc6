# outer-4: the gateway dropped lines of its settings, and paid again

**Found by.** A test of the gateway from outside.

**How it showed.** A bank listed its old wallet on the lines below `other_wallets =`, after a comma, or in two lines of that name. Each time a paid UETR was paid again. A BIC that was there twice paid the second wallet.

**Cause.** `Properties.load` takes a stray line for a new name, and keeps the last of two. Nothing checked the names, and an empty list meant `none`.

**Fix.** `SettingsFile` gives `Properties` one logical line at a time. It refuses an unknown or repeated name and an empty value, and `Setup` an empty item of a list. Each refusal names its line, but does not show a stray line, which may be half of a token.
Comments are not decoded, so one in Latin-1 does no harm. A token with a stray character is refused here too, since the JDK's error would show it (ledgerside-5).

**Test.** `SettingsTest`. One of its tests compares 20,000 random files with `Properties`.

**Cost.** A file that overrides a setting by a later line is refused. Two of our own scripts and the tests' fixture did that.

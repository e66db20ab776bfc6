# golive-7: `--authority` does not cover webhooks or other firms

**Found** by a rehearsal of going live with a scheme's own certificate authority.

**How it showed.** The feed worked, and the webhook and every remittance failed with `UnknownIssuer`.

**Cause.** The client for those calls was built without the option.

**Fix.** It trusts `--authority` instead of the system's, as the help says.

**Test.** `a_webhook_is_trusted_by_the_named_authority`.

**Cost.** If the validators and a webhook have different authorities, the file must list both.

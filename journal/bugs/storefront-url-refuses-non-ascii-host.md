# `--storefront-url` refused an internationalized host name

**Found by** a model-run review of the check of that option.

**Symptom.** `keygen` and `member invite` refused `https://bücher.example`.

**Cause.** The check used a parser of ASCII URIs.

**Fix.** A URL with other characters is first converted with the `url` crate, as browsers do, and is stored in Punycode.

**Cost.** None.

**Test.** `storefront_url_may_have_an_internationalized_host`. Without the fix, only its command was run, and was refused.

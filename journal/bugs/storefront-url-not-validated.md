# `--storefront-url` accepted any text

**Found by** a model-run test, as a lead that the test below confirmed.

**Symptom.** `keygen` and `member invite` took a URL without a scheme, or with a path or a fragment, from which links
were then formed.

**Cause.** The option had no parser.

**Fix.** It requires an HTTP or HTTPS origin, by the code that checks router URLs. Existing configurations load as
before.

**Cost.** None.

**Test.** `storefront_url_must_be_an_http_origin`.

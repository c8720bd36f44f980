# White space did not count toward a name's limit

**Found by** an independent model-run test.

**Symptom.** 120,000 trailing spaces were stored, and broke the film's checkouts behind nginx.

**Cause.** The trimmed name was counted, and the untrimmed one stored.

**Fix.** The trimmed name is stored. The site's buffer also holds the redirect of the longest valid name.

**Cost.** None.

**Test.** `name_is_stored_without_surrounding_white_space`.

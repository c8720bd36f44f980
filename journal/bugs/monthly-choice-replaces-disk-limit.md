# The monthly choice replaced a typed disk limit

Found by an independent model-run test of the fix. A running volunteer who chose “Unmetered” had a typed disk limit
of 1 or 20 GB replaced by 5 GB, at once.

**Cause.** The choice filled in both limits, as it does before the start, where nothing applies until the consent.

**Fix.** After the start, a choice changes the disk limit only if both limits are those of the former choice.

**Cost.** A choice's hint on how much film it keeps does not follow a typed disk limit.

**Test.** `volunteer-states.test.js`.

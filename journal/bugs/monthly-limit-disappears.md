# The monthly choice disappeared, and damaged local storage reset the disk limit

Found by an independent model-run test. After the start, the monthly choice could be neither seen nor changed. With
local storage damaged under a running page, changing one limit reset the disk's from 1 to 5 GB.

**Cause.** The choice was part of the consent form. Every use of the settings read local storage again, and got the
defaults for a damaged value.

**Fix.** The choice stays in view after the start. The page keeps its settings in memory, and compares both stored
copies before it changes them.

**Cost.** One read of IndexedDB for each change.

**Test.** `volunteer-states.test.js`.

# The cost of a viewer on the core thread

## Problem

A new viewer cost a router's core thread 1.4 to 2.1 ms, a third of it in Ed25519, so a router took about 600 a second.

## Signatures

| Option | Result |
| --- | --- |
| New input types for verified messages | Not built. Three drivers would have to produce them, and a ticket's check needs the catalog |
| A job for each signature | Not built. It adds two wake-ups, and later messages of the session would have to wait |
| **The socket's worker verifies into the signature cache** | Chosen. The state machine is unchanged and still checks everything. The cache also has the router's own capabilities, which reads present |

A socket used to move to a worker only after its first message, which is `Hello`. It now starts there, and returns to the core thread if it
proves to be another router's.

## Lanes

A request that needed a new cache ranked all of the router's tabs, and twice if none was idle. The ranking now lasts 50 ms. Checking a lane's
parents took time quadratic in its caches, and now takes linear time.

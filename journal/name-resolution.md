# Resolving names, and the storefront's router session

## Problem

Every connection called `getaddrinfo`, which has no cache, waits 5 s for each silent name server, and occupies a thread
meanwhile. Three scripts with host names and two name servers showed the results:

- A restarted router stayed out for good, because its HTTP client's connect timeout of 3 s ended every attempt before
  the lookup's 5 s ([bug](bugs/silent-name-server-keeps-router-out.md)).
- The storefront opened new sessions for every check, each check timed out after 2 s, and a rental that played was due a
  refund ([bug](bugs/silent-name-server-refunds-rental.md)).
- With both servers silent, abandoned lookups filled the storefront's blocking threads, which also read its files and
  database, so every page hung ([bug](bugs/name-server-outage-hangs-storefront.md)).

## Options

| Option | Verdict |
| --- | --- |
| Longer timeouts | Not built. Failover would be as slow as the slowest lookup |
| A cache in front of `getaddrinfo` | Not built. It keeps NSS modules, but every command and every start still waits 5 s per silent server, longer than most of our timeouts |
| `reqwest`'s `hickory-dns` feature | Not built. It has one cache per client, does not serve WebSockets, STUN or buckets, and a lookup ends with its caller |
| One `hickory-resolver` per process, on a thread of its own | Chosen |

The library's defaults, read in its source at 0.26.4, were not enough:

- It asks two servers at once and gives the whole lookup one timeout, so a third server is never asked after two silent
  ones. We ask all at once.
- It trusts the first NXDOMAIN. With a private and a public server in `resolv.conf`, the public one could then deny the
  private one's names. We wait for the others.
- It consults `/etc/hosts` per address family, and would ask the servers for the family that the file lacks. We read the
  file first, as glibc does.
- It reads `resolv.conf` once. We compare the files' modification times at each lookup, and keep the last answers.
- Its default conversion of a name refuses `router_1`, which glibc resolves. An independent model-run test found that
  regression, and we use `Name::from_str_relaxed`.
- It drops a record at the end of its TTL. We keep the last answer, and use it if the renewal fails or takes over 200 ms.
  A lookup runs on the resolver's thread, so an answer that comes after its caller's timeout still serves the next attempt.

The costs: names that only an NSS module knows, such as mDNS names, no longer resolve. Servers in one `resolv.conf` that
give different addresses for a name now race. A name that was deleted keeps its last address until the process restarts;
TLS still checks whoever answers there. An IP address starts no thread.

## The storefront's session

Checks and revocations now share one session. A plain long-lived session was rejected on reading, for three reasons.
It replaces a gateway that has no leader only after a request has been refused for 3 s, but a check gives up after 2 s.
Its reconnection backoff would make a short outage look like a long one, which extends or refunds rentals. And it would
keep signing for a cluster that the operator has replaced.

One rule covers all three: the session is dropped when a request ends without an answer. A healthy cluster then sees one
session, and a failing one sees what it saw before. The sample read without a leader still opens its own session, because
it must show what a new viewer gets.

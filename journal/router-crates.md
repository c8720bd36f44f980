# The router's crates

## Problem

`router-core` was one crate of 18,600 lines, in which `pub(crate)` let any part call any other. `delivery` held a
`&mut Storage`, so nothing but habit kept a seek from starting a copy or a deletion. Three pieces of speed work were
about to change delivery, repair and transfer at the same time. Inside the crate, the coordinator did five jobs in one
file of 910 lines, and `Network` had 97 methods on 28 fields. Together with `transfer` there were 181 configuration
fields, and 119 of the 120 for storage, network and delivery were never set, not even by a test.

## Borders

| Crate | Lines | Depends on |
| --- | --- | --- |
| `membership` | 2,300 | |
| `directory` | 2,000 | `membership` |
| `audit` | 1,600 | `membership`, `directory` |
| `repair` | 6,400 | the three above |
| `delivery` | 3,800 | `membership`, `directory` |
| `router-core` | 2,500 | `membership`, `directory`, `repair`, `delivery` |

The borders came from listing each file's imports. Apart from the configuration and the statistics, one constant and one
context type crossed them in the wrong direction.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How does `delivery` read sources? | The trait `SourceDirectory`, with six methods. `directory` defines it and `repair` implements it | A `&mut Directory`: it also allows `apply_update`, and the tabs that may cache are in the gateway's table, not in the directory. A trait in `delivery`: the orphan rule needs a wrapper in `router-core` that only forwards |
| How does `delivery` reach the catalog's leader? | The trait `CatalogClient`, with two methods | Moving `RouterEvent` down: it carries `Job`, whose results are the owner's types |
| What is in `audit`? | Challenges, evidence, inventories, uplink measurement, the claim budget and the deletion gate: all that checks a tab's statements or acts on the result | The whole gateway: `LocalTab` connects audits with copy orders, so `audit` would have needed placement |
| Where is upload confirmation? | `repair` | `audit`, although it collects receipts: it sends offers to the coordinator and reads the capacity |
| Where is rebalancing? | `router-core` | `membership`: it needs the directory's tabs and delivery's caches |
| Where is `RouterConfig`? | `membership`, flat, with 11 fields | A struct per crate: most fields are the identity, the secret and the uplink, which several crates read |

Cargo takes `crates/core/router` for a package, because the glob `crates/*/*` matches it, and `exclude` also removes
the crates below it from a glob. The workspace therefore names the six crates.

## Inside the crates

- The coordinator has a module each for the scan, the demand for space, the assessment of a pack, the choice of a
  destination, an attempt and its retries. `PackScan` and `SpaceDemand` own their state. The value function and the
  predicates for slow tabs, which adaptive replication replaces, were moved unchanged to `assessment.rs` and `destination.rs`.
- `Network` keeps what sends or closes. `RouterTable`, `Suspensions` and `CapabilityIssuer` answer queries.
- `Endpoint` lost `StoreReads` and `RetainedBlocks`. Its number of methods hardly fell: most are the interface of tabs
  and readers, and forward one call. Exposing `Sessions` and `Dialer` instead would let a caller skip `process_changes`.
  Its fetch methods use nearly every field, so a type for them would have been a second name for the same state, and one
  cost model is to replace their rules.
- Sibling modules no longer import each other in `delivery` (`locate` with `lanes`, `peer_forecast` and others), and a
  fetch's job no longer imports the fetcher's module. The files that add methods to `Delivery` or `Endpoint` still import that type.

## Configuration

A field stays only if a program, or a class of fetches, gives it a second value. The others became constants beside
their use, with the same values and documentation. Keeping the structs for experiments was rejected: a sweep that edits a
constant costs one build, and the structs had made functions and types carry a parameter that never varied.

| | Before | After |
| --- | --- | --- |
| Configuration structs | 18 | 3 |
| Their fields | 181 | 28 |
| Numeric constants | 268 | 408 |
| Methods and fields of `Network` | 97, 28 | 66, 19 |
| Methods and fields of `Coordinator` | 30, 21 | 23, 11 |
| Lines of the coordinator's longest file | 910 | 360 |
| Methods and fields of `Endpoint` | 96, 33 | 94, 29 |

The guess that many values were one quantity under several names was wrong. Only the initial congestion window was
defined twice. Others have one meaning but different values, such as the round trip that separates regions (30 ms in
placement, 50 ms in cache trees, 65 ms in a peer's choice of routers). Merging those changes behavior, so it needs a measurement.

## Check

Seeded simulations gave equal reports before and after, except for the wall and CPU times. The split had seven runs,
among them `faults`, `repair` and `exodus-small`. The changes inside the router's crates had 40 sweep seeds and four
scenarios, and so had those in `transfer`. The cost of the calls through the two traits was not measured.

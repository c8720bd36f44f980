# Counting what a returning tab brings

## Problem

Fans close a tab and open it again with its store intact. Version 0.3.0 called those replicas surplus once repair had replaced them, and then deleted them or
copied the same packs again. Counting them is not safe by itself: a tab that may claim any pack can choose its packs, become all holders of one, and drop it.

## Options

| Design | Objection |
| --- | --- |
| Count every returned replica | The pack then exceeds its target, and the deletion order may remove a long-standing replica in favor of the claimed one |
| Order the holders by the age of their sessions | It changes the deletion gate, and the oldest tab could never free space |
| **A returned replica is spare, and is promoted in place of a copy** | One more request between routers, and an exclusion in place of the surplus state |

Only a replica with a proof of placement is spare. The gateway issues that MAC after it has accepted the replica, so a failed copy earns none. Tabs keep proofs
in a file of their own, and stores of earlier releases open whole without it. Their replicas are fallback sources until a copy order names them.

Placement prefers tabs whose age, as the gateway measured it, has a low rate of departure. A tab reports nothing about its own stay. Its reported uplink
still enters placement, as it did in 0.3.0.

## The switch

With `relies_on_returns`, two departed replicas or one directory archive replace a third replica. It applies from 70% of returning tabs down to 55%.
That ratio is the share of the online tabs that arrived with a valid proof, so long visits weigh more than short ones.

## Results

All simulated. [replica-value.md](replica-value.md#results) has the current figures. These are from the first build.

| Half-size `returning-fans.toml`, no archive, 90 minutes | GB per tab and hour | Losses of a last replica | Unreachable seeks | Chunks lost |
| --- | --- | --- | --- | --- |
| Seed 21, used for tuning, with the switch | 1.42, against 2.37 without | 122 | 1 of 537 | 0 |
| Seed 4303, with the switch | 1.60 | 87 | 0 | 0 |
| Seed 4303, without | 2.31 | 7 | 0 | 0 |

A pack without an online replica cannot be read until its reconstruction or a tab's return, which took up to 67 s. That is why the switch is off by default.
It also misses its goal of 1.5 GB per hour on the fresh seed.

The sweep's profiles `returning-tabs`, `lying-returns` and `destroyed-archive` start at seed 4,200,000,000. The first 90 seeds broke no promise.

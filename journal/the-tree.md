# Circles of imports, and what stays hand-written

## Circles

A script resolved each `use` through the crate's re-exports, and looked for circles among a crate's top-level modules. Ten crates had one each, of 2 to 15 modules.
Nearly all had the same cause: a constant, an id or an error type lived in the large module that used it first. `TrcId`, `Malformed`, `PathHop` and the lab's clock are examples.
Each now lies below its users. The store's pulls and writes are methods of `Store`, so they became its children.

Circles **inside** one top-level module remain, by the dozen: a parent owns a struct, and its children add methods to it. The sender is the largest. Undoing those means splitting state, and no move of text does that.

## Libraries

Ten million insertions, nearly in order, spread over 200,000 sets, as the peak's flows are. Three runs on a busy machine:

| Set of numbers | ns each |
| --- | --- |
| The checker's `Runs`; the endpoint's `Ranges` | 25 to 40; 16 to 69 |
| `range-collections` 0.4 | 290 to 370 |
| `range-set-blaze` 0.8 | 450 to 640 |
| `rangemap` 1.10 | 520 to 750 |

I expected `range-collections` to match ours, since it also keeps small sets inline. But I could add a number only by a union. Ours stay: each message passes both, and a host has 5 µs for it.
The checker keeps a copy of its own, because it shares no code with what it judges.

| Other part | Library | Why ours stays |
| --- | --- | --- |
| The lab's histogram, 45 lines | `hdrhistogram` 7.6: 4.5 to 6.6 ns against 2.3 to 3.4, which would do | It would need a wrapper about as long, for the exact maximum and for JSON. Not built |
| The gateway's buckets, 35 lines | A Prometheus client | It would bring a second registry beside `Snapshot`. Not built |
| The log's writer | `tracing-appender` | Its queue is bounded in lines and not bytes, and its thread discards write errors. We raise an alarm for those |

## Not done

`crowding.rs`, which lengthens the batching wait on a full machine, is still in the underlay. Only labs switch it on. Moving it would need a hook through the router's and the host's set-up, which is more product code than the switch.

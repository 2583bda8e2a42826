# The two busiest hosts stop for 200 ms, a quarter of the time. Twelve machines' lines are 70% full.
topology: sixty.topo
seed: 1
duration_s: 16
batch_wait_ms: 8
load:
  messages_per_s: 30000
  peers_per_endpoint: 8
  skew: 0.7
  same_domain: 0.5
  sizes: {256: 0.75, 1028: 0.15, 2425: 0.0995, 21345: 0.0005}
machines:                    # whole members, shared out by their traffic
  - {name: a, nodes: ["1-ff00:1:1/*", "3-ff00:3:e/*", "4-ff00:4:7/*"]}
  - {name: b, nodes: ["2-ff00:2:1/*", "2-ff00:2:c/*", "2-ff00:2:e/*", "4-ff00:4:4/*"]}
  - {name: c, nodes: ["2-ff00:2:3/*", "3-ff00:3:7/*", "4-ff00:4:b/*", "4-ff00:4:c/*"]}
  - {name: d, nodes: ["1-ff00:1:11/*", "2-ff00:2:4/*", "3-ff00:3:6/*", "3-ff00:3:a/*", "4-ff00:4:9/*"]}
  - {name: e, nodes: ["1-ff00:1:2/*", "1-ff00:1:7/*", "2-ff00:2:d/*", "2-ff00:2:f/*", "4-ff00:4:5/*"]}
  - {name: f, nodes: ["1-ff00:1:9/*", "2-ff00:2:10/*", "2-ff00:2:6/*", "3-ff00:3:3/*", "3-ff00:3:d/*"]}
  - {name: g, nodes: ["1-ff00:1:10/*", "1-ff00:1:6/*", "1-ff00:1:a/*", "1-ff00:1:d/*", "3-ff00:3:b/*", "4-ff00:4:2/*"]}
  - {name: h, nodes: ["1-ff00:1:8/*", "2-ff00:2:9/*", "3-ff00:3:8/*", "4-ff00:4:3/*", "4-ff00:4:a/*"]}
  - {name: i, nodes: ["1-ff00:1:3/*", "1-ff00:1:f/*", "2-ff00:2:a/*", "3-ff00:3:c/*", "4-ff00:4:1/*", "4-ff00:4:6/*"]}
  - {name: j, nodes: ["1-ff00:1:12/*", "1-ff00:1:4/*", "1-ff00:1:e/*", "2-ff00:2:7/*", "3-ff00:3:2/*", "4-ff00:4:8/*"]}
  - {name: k, nodes: ["1-ff00:1:5/*", "1-ff00:1:b/*", "1-ff00:1:c/*", "2-ff00:2:2/*", "3-ff00:3:5/*"]}
  - {name: l, nodes: ["2-ff00:2:5/*", "2-ff00:2:8/*", "2-ff00:2:b/*", "3-ff00:3:1/*", "3-ff00:3:4/*", "3-ff00:3:9/*"]}
events:
  - {at_s: 2, do: line, machine: all, direction: in, share: 1.43, queue_ms: 1000}   # 70% full
  - {at_s: 4, do: stall, nodes: ["1-ff00:1:6/host-1", "2-ff00:2:6/host-1"], stall_ms: 200, every_s: 0.8, for_s: 9}

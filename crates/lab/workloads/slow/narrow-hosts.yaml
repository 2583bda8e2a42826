# The two busiest hosts get 60% of their line. A trunk is cut too.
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
machines:
  - name: hosts
    nodes: ["1-ff00:1:6/host-1", "2-ff00:2:6/host-1"]
events:
  - {at_s: 3, do: line, machine: hosts, direction: in, share: 0.6, queue_ms: 1000, for_s: 10}
  - {at_s: 8, do: cut, link: "1-ff00:1:2#100"}

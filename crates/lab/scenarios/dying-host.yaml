# One host sends 1 MiB messages to six endpoints of a host that dies, and payments to two healthy
# hosts. The payments, which are the first two flows, should not notice.
topology: one-line.topo
duration_s: 15
load:
  sizes: {2425: 1}
  flows:
    - {from: "1-ff00:0:111", to: "1-ff00:0:120", messages_per_s: 500}
    - {from: "1-ff00:0:111", to: "1-ff00:0:112", messages_per_s: 500, from_endpoint: 2}
    - {from: "1-ff00:0:111", to: "1-ff00:0:121", to_endpoint: 1, messages_per_s: 5, bytes: 1048576}
    - {from: "1-ff00:0:111", to: "1-ff00:0:121", to_endpoint: 2, messages_per_s: 5, bytes: 1048576}
    - {from: "1-ff00:0:111", to: "1-ff00:0:121", to_endpoint: 3, messages_per_s: 5, bytes: 1048576}
    - {from: "1-ff00:0:111", to: "1-ff00:0:121", to_endpoint: 4, messages_per_s: 5, bytes: 1048576}
    - {from: "1-ff00:0:111", to: "1-ff00:0:121", to_endpoint: 5, messages_per_s: 5, bytes: 1048576}
    - {from: "1-ff00:0:111", to: "1-ff00:0:121", to_endpoint: 6, messages_per_s: 5, bytes: 1048576}
events:
  - {at_s: 3, do: kill, nodes: ["1-ff00:0:121/host-1"]}

# The receiver of two quiet flows is killed and starts again. What is sent after that should arrive.
topology: one-line.topo
duration_s: 15
load:
  flows:
    - {from: "1-ff00:0:111", to: "1-ff00:0:121", messages_per_s: 0.5}
    - {from: "1-ff00:0:112", to: "1-ff00:0:121", messages_per_s: 0.5}
events:
  - {at_s: 5, do: kill, nodes: ["1-ff00:0:121/host-1"], for_s: 0.1}

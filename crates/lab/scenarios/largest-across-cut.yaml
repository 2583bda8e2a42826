# Messages of the largest size, 16 MiB, lose their link. All should arrive.
topology: two-lines.topo
duration_s: 10
load:
  flows:
    - {from: "1-ff00:0:111", to: "1-ff00:0:120", messages_per_s: 2, bytes: 16777216}
events:
  - {at_s: 4, do: cut, link: "1-ff00:0:110#1"}

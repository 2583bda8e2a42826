# Two senders offer 200 Mbit/s to a line that slows to 100, which is about 4,600 of these messages a
# second. They should fill it within 2 s, share it, and be refused the rest. The checker counts a
# refusal within 5 s of a link's fault against failover, so the run exits with 1.
topology: one-line.topo
duration_s: 20
load:
  sizes: {2425: 1}
  flows:
    - {from: "1-ff00:0:111", to: "1-ff00:0:120", messages_per_s: 4500}
    - {from: "1-ff00:0:112", to: "1-ff00:0:120", messages_per_s: 4500}
events:
  - {at_s: 2, do: degrade, link: "1-ff00:0:110#1", bandwidth_mbit: 100}

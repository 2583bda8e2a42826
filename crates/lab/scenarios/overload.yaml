# Twice and then four times what the machine carries, with calm between; set --rate to what it does
# carry. Nine tenths of that should still arrive, the rest be refused, and all be calm 1 s later.
topology: one-line.topo
duration_s: 30
load:
  messages_per_s: 400000
  steps:
    - {at_s: 0, factor: 0.25}
    - {at_s: 2, factor: 2}
    - {at_s: 10, factor: 0.25}
    - {at_s: 16, factor: 4}
    - {at_s: 24, factor: 0.25}
  peers_per_endpoint: 4
  skew: 0.7
  sizes: {256: 0.75, 1028: 0.15, 2425: 0.0995, 21345: 0.0005}

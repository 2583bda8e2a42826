# What the profile-guided build is trained on. `optimize` makes the topology.
topology: training.topo
seed: 77
duration_s: 16
batch_wait_ms: 12
load:
  messages_per_s: 50000
  peers_per_endpoint: 8
  skew: 0.7
  same_domain: 0.5
  sizes: {256: 0.75, 1028: 0.15, 2425: 0.0995, 21345: 0.0005}
  lookups_per_s: 50
policies:
  - {networks: ["1-0"], acl: ["- 3", "+"]}
events:
  - {at_s: 3, do: cut, link: busiest-core, for_s: 3}
  - {at_s: 7, do: degrade, link: busiest, loss: 0.3, hostile: true, for_s: 2}
  - {at_s: 10, do: stampede, endpoints: 200}
  - {at_s: 12, do: rollover, isd: 2, grace_s: 0, new_keys: true}

# Three trust domains exchange payments, and their busiest core link goes silent.
topology: built-in.topo
seed: 1
duration_s: 15
load:
  messages_per_s: 1000
  peers_per_endpoint: 4
  skew: 0.7
  same_domain: 0.5
  sizes: {256: 0.75, 1028: 0.15, 2425: 0.0995, 21345: 0.0005}
  lookups_per_s: 10
policies:
  - {networks: ["3-0"], acl: ["- 2", "+"]}
events:
  - {at_s: 5, do: cut, link: busiest-core, for_s: 7}

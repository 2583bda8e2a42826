# TR-32: After a restart, a revocation waited for the peers to be dialled

- **Found by** an independent model tester. The pace that [KN-2](kn-2-new-keys-collapse.md) set for peers reopened [TR-3](tr-3-news-did-not-cross-peering-links.md).
- **Showed as** a revoked host paying a cut-off peer for up to 25 s, within 40 s of a restart at a member with 20 peers.
- **Cause.** Offers went only on connections that the member had dialled, one every 2 s, although the peer had called at once.
- **Fix.** Until a peer is dialled, it is offered urgent news on its own call.
- **Cost.** A standby that a peer has called makes that offer too, unless the peer has made it first.
- **Test.** `a_peer_that_is_not_yet_dialled_is_offered_a_ban_on_its_own_call`.

//! Keeps the alias of a host behind NAT bound at each of its member's routers.
//!
//! [`tessa_trust::alias`] has the exchange. Nothing that a router answers reaches the engine, so a forged
//! answer can cost a signature or hide an alarm, and no more.

use std::net::{SocketAddr, SocketAddrV6};
use std::time::Duration;

use tessa_clock::Mono;
use tessa_trust::Signer;
use tessa_trust::alias::{Word, is_word};

/// A NAT changes a mapping without a word, and the host is deaf until its next ask. This leaves most of
/// a failover's second to the sender (journal/nat.md).
const ASK_EVERY: Duration = Duration::from_millis(100);
/// A router that has confirmed none of so many asks, a second's worth, is reported.
const PATIENCE: u32 = (1000 / ASK_EVERY.as_millis()) as u32;

pub(super) struct Claimant {
    alias: SocketAddrV6,
    signer: Signer,
    nonce: u64,
    routers: Vec<Router>,
    ask_at: Mono,
}

struct Router {
    addr: SocketAddr,
    /// Asks since it last said "bound".
    unconfirmed: u32,
    is_full: bool,
    /// Each ask pays for one signature at most.
    may_claim: bool,
    claim: Option<Word>,
}

impl Claimant {
    /// `signer` has the key of `alias`, and `nonce` must be random.
    pub fn new(alias: SocketAddrV6, signer: Signer, nonce: u64) -> Claimant {
        Claimant { alias, signer, nonce, routers: Vec::new(), ask_at: Mono(0) }
    }

    /// Sends what is due, and returns when to call it again.
    pub fn poll(
        &mut self,
        routers: impl Iterator<Item = SocketAddr> + Clone,
        now: Mono,
        mut send: impl FnMut(SocketAddr, &[u8]),
    ) -> Mono {
        for router in &mut self.routers {
            router.claim.take().inspect(|claim| send(router.addr, &claim.encode(self.nonce)));
        }
        if now >= self.ask_at {
            self.ask_at = now + ASK_EVERY;
            if !routers.clone().eq(self.routers.iter().map(|it| it.addr)) {
                self.routers = routers.map(Router::new).collect();
            }
            for router in &mut self.routers {
                (router.unconfirmed, router.may_claim) =
                    (router.unconfirmed.saturating_add(1), true);
                if router.unconfirmed == PATIENCE + 1 {
                    let cause = router.trouble();
                    tracing::warn!(cause, "a router cannot deliver to this host behind NAT");
                }
                send(router.addr, &Word::Ask(self.alias).encode(self.nonce));
            }
        }
        self.ask_at
    }

    /// Takes the routers' words out of `packets`, and returns the others in their order.
    pub fn sift<'a, 'b>(
        &mut self,
        via: SocketAddr,
        packets: &'a mut [&'b mut [u8]],
    ) -> &'a mut [&'b mut [u8]] {
        let mut kept = 0;
        for at in 0..packets.len() {
            if is_word(packets[at]) {
                self.hear(via, packets[at]);
            } else {
                packets.swap(kept, at);
                kept += 1;
            }
        }
        &mut packets[..kept]
    }

    /// Takes one datagram, which may be anything.
    pub fn hear(&mut self, via: SocketAddr, bytes: &[u8]) {
        let word = Word::parse(bytes).filter(|(nonce, _)| *nonce == self.nonce);
        let router = self.routers.iter_mut().find(|it| it.addr == via);
        let (Some((_, word)), Some(router)) = (word, router) else { return };
        match word {
            Word::Challenge(cookie) if router.may_claim => {
                router.may_claim = false;
                router.claim = Some(Word::Claim(self.signer.claim(self.alias.port(), cookie)));
            }
            Word::Bound => (router.unconfirmed, router.is_full) = (0, false),
            Word::Full => router.is_full = true,
            _ => {}
        }
    }

    /// Whether the router at `addr` has said "bound" since it was last asked.
    pub fn is_bound_at(&self, addr: SocketAddr) -> bool {
        self.routers.iter().any(|it| it.addr == addr && it.unconfirmed == 0)
    }

    /// There is one only if no router is left, since senders go round the others.
    pub fn alarm(&self) -> Option<String> {
        let causes: Vec<_> = self.routers.iter().map(Router::trouble).collect::<Option<_>>()?;
        (!causes.is_empty()).then(|| {
            format!("no router can deliver to this host behind NAT: {}", causes.join("; "))
        })
    }
}

impl Router {
    fn new(addr: SocketAddr) -> Router {
        Router { addr, unconfirmed: 0, is_full: false, may_claim: false, claim: None }
    }

    fn trouble(&self) -> Option<String> {
        let why = match self.is_full {
            true => "has no room for another host behind this NAT",
            false => "is down or out of reach, or is a stock router or one of release 0.4",
        };
        (self.unconfirmed > PATIENCE).then(|| format!("{} {why}", self.addr))
    }
}

#[cfg(test)]
mod tests {
    use tessa_path::testing::{Link, Net, ia};

    use super::*;

    const NONCE: u64 = 7;

    fn routers() -> [SocketAddr; 2] {
        [1, 2].map(|n| ([10, 0, 0, n], 1).into())
    }

    fn claimant() -> Claimant {
        let signer = Net::new(&[Link::child(ia("1-1"), ia("1-2"))]).signer(ia("1-2")).clone();
        Claimant::new("[fc54:6573::1]:31000".parse().unwrap(), signer, NONCE)
    }

    /// The routers that are sent a claim in that round of asks.
    fn claims(claimant: &mut Claimant, round: u32) -> Vec<SocketAddr> {
        let mut claims = Vec::new();
        claimant.poll(routers().into_iter(), Mono(0) + ASK_EVERY * round, |to, bytes| {
            claims
                .extend(matches!(Word::parse(bytes), Some((NONCE, Word::Claim(_)))).then_some(to));
        });
        claims
    }

    #[test]
    fn only_a_routers_challenge_with_the_nonce_is_signed_and_one_for_each_ask() {
        let (mut host, [router, _], challenge) = (claimant(), routers(), Word::Challenge([1; 16]));
        claims(&mut host, 0);
        host.hear(router, &challenge.encode(NONCE + 1));
        host.hear(([10, 0, 0, 3], 1).into(), &challenge.encode(NONCE));
        assert_eq!(claims(&mut host, 0), []);
        for expected in [vec![router], vec![]] {
            host.hear(router, &challenge.encode(NONCE));
            assert_eq!(claims(&mut host, 0), expected);
        }
    }

    #[test]
    fn the_alarm_names_each_cause_until_one_router_has_bound_the_alias() {
        let (mut host, [_, second]) = (claimant(), routers());
        for round in 0..=PATIENCE {
            assert_eq!(host.alarm(), None);
            claims(&mut host, round);
            host.hear(second, &Word::Full.encode(NONCE));
        }
        let alarm = host.alarm().unwrap();
        assert!(alarm.contains("10.0.0.1:1 is down") && alarm.contains("10.0.0.2:1 has no room"));
        let mut train = [vec![1], Word::Bound.encode(NONCE), vec![2], vec![3]];
        let mut train = train.each_mut().map(|it| &mut it[..]);
        assert_eq!(host.sift(second, &mut train), [[1], [2], [3]]);
        assert_eq!(host.alarm(), None);
    }
}

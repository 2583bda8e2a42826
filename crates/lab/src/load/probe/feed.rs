//! Copies TRCs, certificates, bans and revocations of keys from a few replicas into the history.

use std::collections::BTreeSet;
use std::io;
use std::iter::Cycle;
use std::net::SocketAddr;
use std::vec::IntoIter;

use bytes::Bytes;
use tessa_check::Name;
use tessa_check::history::{Fact, Nanos, SECOND, key_tag};
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::trust::{TrustMessage, trust_message};
use tessa_rpc::HostLink;
use tessa_trust::{Decision, Subject};

use crate::Layout;
use crate::layout::Role;
use crate::time::now;

/// Subscriptions at replicas of different networks, so that one that is paused or cut off hides
/// nothing.
pub struct Feed {
    /// Each connection, and when to connect again.
    sources: Vec<(Option<HostLink>, Nanos)>,
    /// All replicas, in a random order. Each new connection is to the next, since the last may be dead.
    replicas: Cycle<IntoIter<SocketAddr>>,
    news: News,
}

#[derive(Default)]
struct News {
    certificates: BTreeSet<Bytes>,
}

const SOURCES: usize = 5;
const RETRY: Nanos = SECOND / 2;

impl Feed {
    pub fn new(layout: &Layout, machine: usize) -> Feed {
        let all = layout.nodes.iter().filter(|node| node.role == Role::Control);
        let mut all: Vec<_> = all.map(|node| node.addr).collect();
        fastrand::Rng::with_seed(machine as u64).shuffle(&mut all);
        let sources = all.iter().take(SOURCES).map(|_| (None, 0)).collect();
        Feed { sources, replicas: all.into_iter().cycle(), news: News::default() }
    }

    pub fn links(&self) -> impl Iterator<Item = &HostLink> {
        self.sources.iter().filter_map(|(link, _)| link.as_ref())
    }

    /// Adds what is new to `facts`.
    pub fn drive(&mut self, facts: &mut Vec<(Nanos, Fact)>) {
        for (link, retry) in &mut self.sources {
            if link.is_none() && *retry <= now() {
                *retry = now() + RETRY;
                *link = self.replicas.next().and_then(|replica| subscribe(replica).ok());
            }
            link.take_if(|link| self.news.read(link, facts).is_err());
        }
    }
}

fn subscribe(replica: SocketAddr) -> io::Result<HostLink> {
    let mut link = HostLink::connect(replica)?;
    link.send(Body::Trust(TrustMessage {
        kind: Some(trust_message::Kind::Subscribe(Bytes::from_static(&[
            tessa_trust::Notice::MARK,
        ]))),
    }));
    Ok(link)
}

impl News {
    fn read(&mut self, link: &mut HostLink, facts: &mut Vec<(Nanos, Fact)>) -> io::Result<()> {
        link.flush()?;
        while let Some(body) = link.receive()? {
            let Body::Trust(TrustMessage { kind: Some(trust_message::Kind::Batch(batch)) }) = body
            else {
                continue;
            };
            let mut is_new = |der: &&Bytes| self.certificates.insert(Bytes::copy_from_slice(der));
            facts.extend(
                batch
                    .trcs
                    .iter()
                    .filter(&mut is_new)
                    .map(|der| (now(), Fact::Trc { der: der.to_vec() })),
            );
            let decisions = batch.decisions.iter().filter(&mut is_new);
            facts.extend(decisions.filter_map(|raw| match Decision::parse(raw).ok()? {
                Decision { subject: Subject::Member(member), decided_at, lifted, .. } => Some((
                    now(),
                    Fact::Ban { network: Name(member.0), decided_at: decided_at.0, lifted },
                )),
                Decision { subject: Subject::Key(_, key), decided_at, .. } => Some((
                    now(),
                    Fact::KeyRevoked { key: key_tag(&key.id()), decided_at: decided_at.0 },
                )),
                _ => None,
            }));
            for issued in &batch.issued {
                let chain = |member: &Bytes| {
                    (now(), Fact::Chain { der: [&member[..], &issued.ca].concat() })
                };
                facts.extend(issued.members.iter().filter(&mut is_new).map(chain));
            }
        }
        Ok(())
    }
}

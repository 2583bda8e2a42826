//! Decides whether a segment is vouched for by a TRC that is active at a given time.
//!
//! The TRCs are taken as given: the lab made them. Everything below them is verified.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::RangeInclusive;

use aws_lc_rs::digest::{Context, SHA256};
use aws_lc_rs::signature::{self as ecdsa, EcdsaVerificationAlgorithm, UnparsedPublicKey};

use super::der::Der;
use super::segment::{Entry, Segment};
use crate::graph::Name;
use crate::history::{Nanos, SECOND};

/// TRCs and certificate chains.
#[derive(Default)]
pub struct Trust {
    /// By domain and serial number.
    trcs: BTreeMap<(u16, u64), Trc>,
    /// By member and key id.
    chains: HashMap<(Name, Vec<u8>), Vec<Chain>>,
    /// Digests of key, content and signature that were found to agree.
    good: HashSet<Vec<u8>>,
    /// When those were last forgotten.
    cleared: Nanos,
}

/// Why a segment must not reach an endpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    /// Past its expiry.
    #[error("it has expired")]
    Expired,
    /// Its entries do not name each other in turn.
    #[error("the entry of {0} does not belong there")]
    Broken(Name),
    /// No certificate is known for the key.
    #[error("no certificate is known for the key of {0}")]
    UnknownKey(Name),
    /// A certificate is known, but does not count.
    #[error("no active TRC vouches for the key of {0}")]
    Untrusted(Name),
    /// Forged or tampered with.
    #[error("the signature of {0} is wrong")]
    Signature(Name),
}

struct Trc {
    valid: RangeInclusive<Nanos>,
    /// From this time on, earlier TRCs no longer count.
    succeeds: Nanos,
    roots: Vec<Certificate>,
}

struct Chain {
    member: Certificate,
    ca: Certificate,
}

#[derive(PartialEq)]
struct Certificate {
    signed: Vec<u8>,
    signature: Vec<u8>,
    /// 1, 2 or 3 for SHA-256, SHA-384 or SHA-512, as in a segment.
    algorithm: u64,
    valid: RangeInclusive<Nanos>,
    network: Option<Name>,
    key: Vec<u8>,
    key_id: Vec<u8>,
    is_root: bool,
}

/// How long a new TRC may take to reach every server.
const SPREAD: Nanos = 5 * SECOND;
/// How far clocks may differ.
const SKEW: Nanos = 2 * SECOND;
/// Past this many remembered signatures, or after this long, all are forgotten.
const MAX_REMEMBERED: usize = 200_000;
const REMEMBERED_FOR: Nanos = 300 * SECOND;

const ISD_AS: &[u8] = &[0x2b, 6, 1, 4, 1, 0x83, 0xb0, 0x1c, 1, 2, 1];
const ROOT_USE: &[u8] = &[0x2b, 6, 1, 4, 1, 0x83, 0xb0, 0x1c, 1, 3, 3];
const KEY_ID: &[u8] = &[0x55, 0x1d, 14];
const KEY_USES: &[u8] = &[0x55, 0x1d, 37];

impl Trust {
    /// Adds a TRC; `published` says when its domain last published one. False if it cannot be read.
    pub fn add_trc(&mut self, der: &[u8], published: impl Fn(u16) -> Nanos) -> bool {
        let parse = || {
            let payload = Der::first(Der::first(der)?.at(&[1, 0, 2, 1, 0])?.content)?;
            let id = (payload.at(&[1, 0])?.integer() as u16, payload.at(&[1, 1])?.integer());
            let certificates = payload.at(&[10])?.children()?.into_iter();
            let roots = certificates.filter_map(Certificate::parse).filter(|c| c.is_root).collect();
            let valid = validity(payload.at(&[2])?)?;
            let grace = payload.at(&[3])?.integer().saturating_mul(SECOND);
            let succeeds = valid.start().saturating_add(grace).max(published(id.0)) + SPREAD;
            Some((id, Trc { valid, succeeds, roots }))
        };
        parse().map(|(id, trc)| self.trcs.entry(id).or_insert(trc)).is_some()
    }

    /// The serial number of a domain's newest TRC; 0 if none is known.
    pub fn serial(&self, domain: u16) -> u64 {
        self.trcs
            .range((domain, 0)..=(domain, u64::MAX))
            .next_back()
            .map_or(0, |((_, serial), _)| *serial)
    }

    /// Adds a member's certificate followed by its CA's. False unless the CA signed it.
    pub fn add_chain(&mut self, der: &[u8]) -> bool {
        let parse = || {
            let [member, ca] = Der::all(der)?[..] else { return None };
            let (member, ca) = (Certificate::parse(member)?, Certificate::parse(ca)?);
            let network = member.network?;
            let sound = ca.network?.domain() == network.domain() && member.signed_by(&ca);
            sound.then_some((network, Chain { member, ca }))
        };
        let Some((network, chain)) = parse() else { return false };
        let chains = self.chains.entry((network, chain.member.key_id.clone())).or_default();
        if chains.iter().all(|known| known.member != chain.member) {
            chains.push(chain);
        }
        true
    }

    /// Checks that the segment could rightly be passed on at `now`.
    pub fn verify(&mut self, segment: &Segment, now: Nanos) -> Result<(), Invalid> {
        if segment.expiry() <= now {
            return Err(Invalid::Expired);
        }
        if self.good.len() > MAX_REMEMBERED || now > self.cleared + REMEMBERED_FOR {
            (self.good, self.cleared) = (HashSet::new(), now);
        }
        let mut earlier = segment.info.to_vec();
        for (i, entry) in segment.entries.iter().enumerate() {
            let next = segment.entries.get(i + 1).map_or(Name(0), |next| next.network);
            if entry.signer != entry.network || entry.next != next {
                return Err(Invalid::Broken(entry.network));
            }
            let key = self.key(entry, segment.created, now)?;
            let signed = [entry.signed, &earlier].concat();
            if !remembered(&mut self.good, &key, entry.algorithm, &signed, entry.signature) {
                return Err(Invalid::Signature(entry.network));
            }
            earlier.extend([entry.signed, entry.signature].concat());
        }
        Ok(())
    }

    fn key(&mut self, entry: &Entry, created: Nanos, now: Nanos) -> Result<Vec<u8>, Invalid> {
        let Trust { trcs, chains, good, .. } = self;
        let chains = chains.get(&(entry.network, entry.key_id.to_vec()));
        let domain = entry.network.domain();
        let mut roots = Vec::new();
        for (_, trc) in trcs.range((domain, 0)..=(domain, u64::MAX)).rev() {
            if trc.valid.contains(&(now + SKEW)) {
                roots.extend(&trc.roots);
            }
            if now >= trc.succeeds {
                break;
            }
        }
        let counts = |Chain { member, ca }: &&Chain| {
            member.valid.contains(&created)
                && member.valid.contains(&entry.expiry)
                && ca.valid.contains(&(now + SKEW))
                && roots.iter().any(|root| {
                    remembered(good, &root.key, ca.algorithm, &ca.signed, &ca.signature)
                })
        };
        let chain = chains.ok_or(Invalid::UnknownKey(entry.network))?.iter().find(counts);
        Ok(chain.ok_or(Invalid::Untrusted(entry.network))?.member.key.clone())
    }
}

impl Certificate {
    fn parse(der: Der) -> Option<Certificate> {
        let signed = der.at(&[0])?;
        let attribute = |set: &Der| set.at(&[0, 0]).is_some_and(|oid| oid.content == ISD_AS);
        let network = signed.at(&[5])?.children()?.into_iter().find(attribute);
        let network = || str::from_utf8(network?.at(&[0, 1])?.content).ok()?.parse().ok();
        let extensions = signed.children()?.last()?.at(&[0])?.children()?;
        let extension = |oid: &[u8]| {
            let found = extensions.iter().find(|e| e.at(&[0]).is_some_and(|id| id.content == oid));
            Der::first(found?.children()?.last()?.content)
        };
        let uses = extension(KEY_USES).and_then(Der::children).unwrap_or_default();
        Some(Certificate {
            signed: signed.whole.to_vec(),
            signature: der.at(&[2])?.bits()?.to_vec(),
            // The three signature OIDs end in 2, 3 and 4.
            algorithm: u64::from(der.at(&[1, 0])?.content.last()?.checked_sub(1)?),
            valid: validity(signed.at(&[4])?)?,
            network: network(),
            key: signed.at(&[6, 1])?.bits()?.to_vec(),
            key_id: extension(KEY_ID)?.content.to_vec(),
            is_root: uses.iter().any(|oid| oid.content == ROOT_USE),
        })
    }

    fn signed_by(&self, issuer: &Certificate) -> bool {
        agree(&issuer.key, self.algorithm, &self.signed, &self.signature)
    }
}

fn validity(der: Der) -> Option<RangeInclusive<Nanos>> {
    let time = |i| Some(der.at(&[i])?.time()?.saturating_mul(SECOND));
    Some(time(0)?..=time(1)?)
}

/// [`agree`], worked out once for each distinct question.
fn remembered(
    good: &mut HashSet<Vec<u8>>,
    key: &[u8],
    hash: u64,
    signed: &[u8],
    by: &[u8],
) -> bool {
    let mut digest = Context::new(&SHA256);
    [key, signed, by].iter().for_each(|part| digest.update(part));
    let digest = digest.finish().as_ref().to_vec();
    good.contains(&digest) || agree(key, hash, signed, by) && good.insert(digest)
}

fn agree(key: &[u8], hash: u64, signed: &[u8], signature: &[u8]) -> bool {
    let algorithm: &EcdsaVerificationAlgorithm = match (key.len(), hash) {
        (65, 1) => &ecdsa::ECDSA_P256_SHA256_ASN1,
        (65, 2) => &ecdsa::ECDSA_P256_SHA384_ASN1,
        (65, 3) => &ecdsa::ECDSA_P256_SHA512_ASN1,
        (97, 2) => &ecdsa::ECDSA_P384_SHA384_ASN1,
        (133, 3) => &ecdsa::ECDSA_P521_SHA512_ASN1,
        _ => return false,
    };
    UnparsedPublicKey::new(algorithm, key).verify(signed, signature).is_ok()
}

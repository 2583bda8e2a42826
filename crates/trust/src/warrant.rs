//! Signatures that are checked long afterwards, with nothing but TRCs.
//!
//! A [`Signature`] is short, and only names its [`Warrant`]: the certificates and the grant that lead from a root
//! to the key. So a warrant travels and is stored once, however much is signed under it.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use tessa_clock::Wall;
use tessa_wire::{Isd, IsdAs};

use crate::error::{FormatError, limit, require};
use crate::{Chain, Grant, Hash, PrivateKey, PublicKey, Signer, Trc, TrustError, TrustStore};

/// Keeps such a signature from meaning anything else. No protobuf, DER or TLS input starts with this byte.
const CONTEXT: &[u8] = b"tessa statement 1";
/// For how long past its end a root still counts. A host may take up a request just before it hears of the
/// rollover, and sign the outcome after the longest wait for an application, which is about two minutes.
const AFTERLIFE: Duration = Duration::from_secs(300);

/// The start of the SHA-256 of a [`Warrant`]'s bytes.
pub type WarrantId = [u8; 16];

/// A member's chain and, for a host with a key of its own, the grant that the chain's key has signed.
#[derive(Clone, Debug)]
pub struct Warrant {
    raw: Bytes,
    id: WarrantId,
    chain: Chain,
    grant: Option<Grant>,
}

/// A key with its warrant.
#[derive(Debug)]
pub struct Signatory {
    key: PrivateKey,
    warrant: Warrant,
}

/// A signature that is kept apart from its statement. It also covers the other two fields.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signature {
    /// Whose it is.
    pub warrant: WarrantId,
    /// When it was made, by the signer's own word.
    pub time: Wall,
    /// ECDSA, in DER.
    pub der: Vec<u8>,
}

/// Domains' TRCs of any age, from before and after trust resets.
#[derive(Debug)]
pub struct Archive {
    /// Each unbroken line, by its domain and base, with its start.
    lines: BTreeMap<(Isd, u64), (Wall, TrustStore)>,
}

impl Warrant {
    /// Two certificates of 4 KiB, a grant, and their lengths.
    pub const MAX_BYTES: usize = 9 << 10;

    /// Reads what [`raw`](Self::raw) gave, and checks the grant's signature.
    pub fn parse(raw: &[u8]) -> Result<Warrant, TrustError> {
        limit("warrant", raw, Warrant::MAX_BYTES)?;
        let mut rest = raw;
        let mut part = || {
            let part = rest.try_get_u16().ok().and_then(|len| rest.split_off(..usize::from(len)));
            part.ok_or(FormatError::Rule("the warrant is cut short"))
        };
        let (chain, grant) = (Chain::parse(part()?, part()?)?, part()?);
        require(rest.is_empty(), "bytes follow the warrant")?;
        let grant = (!grant.is_empty()).then(|| Grant::parse(grant)).transpose()?;
        grant.iter().try_for_each(|grant| grant.verify(chain.isd_as(), chain.key()))?;
        Ok(Warrant { raw: Bytes::copy_from_slice(raw), id: Warrant::id_of(raw), chain, grant })
    }

    /// The id that a warrant of these bytes has.
    pub fn id_of(raw: &[u8]) -> WarrantId {
        *Hash::Sha256.of([raw]).as_ref().first_chunk().expect("SHA-256 has 32 bytes")
    }

    /// The member's certificate, the CA's and the grant, each after its length in two bytes.
    pub fn raw(&self) -> &Bytes {
        &self.raw
    }

    /// How signatures name it.
    pub fn id(&self) -> WarrantId {
        self.id
    }

    /// The certificates.
    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// The grant, if a host's own key signs.
    pub fn grant(&self) -> Option<&Grant> {
        self.grant.as_ref()
    }

    /// The key that signs.
    pub fn key(&self) -> &PublicKey {
        self.grant().map_or(self.chain.key(), |grant| &grant.key)
    }

    /// Checks that its key has signed `statement`, and could sign for `member` at the signature's time.
    pub fn verify(
        &self,
        member: IsdAs,
        statement: &[u8],
        signature: &Signature,
        trust: &TrustStore,
    ) -> Result<(), TrustError> {
        let (key, time) = (self.key(), signature.time);
        let parts = [CONTEXT, &self.id, &time.0.to_be_bytes(), statement];
        require(self.chain.isd_as() == member, "the certificate is another member's")?;
        if !key.verifies(key.hash(), parts, &signature.der) {
            return Err(TrustError::BadSignature(member));
        }
        if let Some(grant) = self.grant().filter(|grant| grant.until < time) {
            return Err(TrustError::GrantEnded(grant.ip, grant.until));
        }
        match trust.verify_chain(&self.chain, time) {
            Err(ended @ TrustError::NoActiveTrc(_)) => {
                // A root may have been in force for less time than that, but then from some TRC's start.
                let starts = trust.trcs(member.isd()).iter().map(|it| it.payload().validity.from);
                let moments = starts.chain([time - AFTERLIFE, self.chain.validity().from]);
                let mut moments = moments.filter(|it| (time - AFTERLIFE..time).contains(it));
                let counted = moments.any(|then| trust.verify_chain(&self.chain, then).is_ok());
                counted.then_some(()).ok_or(ended)
            }
            judged => judged,
        }
    }
}

impl Signatory {
    /// Signs with that key.
    pub fn new(signer: &Signer) -> Signatory {
        let (chain, grant, mut raw) = (signer.chain().clone(), signer.grant().cloned(), Vec::new());
        let granted = grant.as_ref().map(Grant::encode).unwrap_or_default();
        for part in [chain.member().raw(), chain.ca().raw(), &granted] {
            raw.put_u16(part.len().try_into().expect("each was limited as it was read"));
            raw.put_slice(part);
        }
        let warrant = Warrant { id: Warrant::id_of(&raw), raw: raw.into(), chain, grant };
        Signatory { key: signer.key.clone(), warrant }
    }

    /// What its signatures are checked with.
    pub fn warrant(&self) -> &Warrant {
        &self.warrant
    }

    /// The `statement` must say what kind it is.
    pub fn sign(&self, statement: &[u8], time: Wall) -> Signature {
        let warrant = self.warrant.id;
        let der = self.key.sign([CONTEXT, &warrant, &time.0.to_be_bytes(), statement]);
        Signature { warrant, time, der }
    }
}

impl Archive {
    /// The oldest TRC of each base is taken on the caller's word. The rest must verify as its updates.
    pub fn new(mut trcs: Vec<Trc>) -> Result<Archive, TrustError> {
        let base = |trc: &Trc| (trc.id().isd, trc.id().base);
        trcs.sort_by_key(Trc::id);
        let lines = trcs.chunk_by(|a, b| base(a) == base(b)).map(|line| {
            let (start, mut store) = (line[0].payload().validity.from, TrustStore::new());
            store.install(line, start).map(|()| (base(&line[0]), (start, store)))
        });
        Ok(Archive { lines: lines.collect::<Result<_, _>>()? })
    }

    /// Like [`Warrant::verify`], by the TRCs that were in force at the signature's time.
    pub fn verify(
        &mut self,
        warrant: &Warrant,
        member: IsdAs,
        statement: &[u8],
        signature: &Signature,
    ) -> Result<(), TrustError> {
        let (isd, mut refusal) = (member.isd(), None);
        for (_, (start, store)) in self.lines.range_mut((isd, 0)..=(isd, u64::MAX)).rev() {
            // A chain that is held costs its signatures once.
            drop(store.add_chain(warrant.chain.clone(), signature.time));
            match warrant.verify(member, statement, signature, store) {
                Err(why @ (TrustError::UnknownRoot(_) | TrustError::NoActiveTrc(_))) => {
                    refusal = Some(why);
                }
                judged => return judged,
            }
            // A trust reset ends every earlier line.
            if *start + AFTERLIFE < signature.time {
                break;
            }
        }
        Err(refusal.unwrap_or(TrustError::UnknownDomain(isd)))
    }
}

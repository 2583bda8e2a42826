//! What a domain's voters sign.

use std::collections::BTreeSet;
use std::time::Duration;

use tessa_clock::Wall;
use tessa_wire::IsdAs;

use crate::asn1::{self, Cursor, PRINTABLE_STRING, SEQUENCE, UTF8_STRING, field};
use crate::error::{FormatError, require};
use crate::{CHANGEOVER, Certificate, Kind, TrcId, Validity};

/// The contents of a TRC.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payload {
    /// Its name.
    pub id: TrcId,
    /// When it is in force, unless it is replaced.
    pub validity: Validity,
    /// How long its predecessor stays active beside it.
    pub grace: Duration,
    /// Whether the domain rules out a new base TRC.
    pub no_trust_reset: bool,
    /// Who voted for it: positions in the predecessor's certificates.
    pub votes: Vec<usize>,
    /// How many votes the next update needs.
    pub quorum: u8,
    /// The domain's cores.
    pub cores: Vec<IsdAs>,
    /// The cores that always know the latest TRC.
    pub authoritative: Vec<IsdAs>,
    /// Free text. In a TRC that has only translations, the first of them.
    pub description: String,
    /// The voting and root certificates.
    pub certificates: Vec<Certificate>,
}

impl Payload {
    /// When its predecessor stops counting.
    pub fn replaces_at(&self) -> Wall {
        self.validity.from + self.grace.max(CHANGEOVER)
    }

    /// Reads DER and checks the rules that need no other TRC.
    pub fn parse(der: &[u8]) -> Result<Payload, FormatError> {
        let mut fields = Cursor::sequence(der)?;
        require(fields.read::<u8>()? == 0, "the TRC's format version is not known")?;
        let mut id = fields.enter(SEQUENCE)?;
        let id = TrcId { isd: id.read()?, serial: id.read()?, base: id.read()? };
        let mut times = fields.enter(SEQUENCE)?;
        let member = |list: &mut Cursor<'_>| match IsdAs::parse_asn(list.text()?) {
            Some(asn) => Ok(IsdAs::new(id.isd, asn)),
            None => Err(FormatError::Rule("the TRC lists a malformed AS number")),
        };
        let mut payload = Payload {
            id,
            validity: Validity { from: times.time()?, until: times.time()? },
            grace: Duration::from_secs(fields.read()?),
            no_trust_reset: fields.read()?,
            votes: fields.list(SEQUENCE, |list| list.read::<u16>().map(usize::from))?,
            quorum: fields.read()?,
            cores: fields.list(SEQUENCE, member)?,
            authoritative: fields.list(SEQUENCE, member)?,
            description: if fields.next_is(SEQUENCE) { "" } else { fields.text()? }.to_owned(),
            certificates: fields.list(SEQUENCE, |list| Certificate::parse(list.whole()?))?,
        };
        if let Some(mut translations) = fields.optional(field(0))?
            && payload.description.is_empty()
        {
            let mut first = translations.enter(SEQUENCE)?.enter(SEQUENCE)?;
            let _language = first.text()?;
            payload.description = first.text()?.to_owned();
        }
        // The description's language.
        fields.optional(field(1))?;
        fields.finish()?;
        payload.check()?;
        Ok(payload)
    }

    /// The DER, if the rules that need no other TRC hold.
    pub fn encode(&self) -> Result<Vec<u8>, FormatError> {
        self.check()?;
        let members = |list: &[IsdAs]| {
            let numbers = list.iter().map(|ia| asn1::wrap(PRINTABLE_STRING, [ia.asn_text()]));
            asn1::wrap(SEQUENCE, numbers)
        };
        let id = [self.id.isd.into(), self.id.serial, self.id.base];
        let times = [self.validity.from, self.validity.until];
        Ok(asn1::sequence(&[
            &asn1::encode(0u8),
            &asn1::wrap(SEQUENCE, id.map(asn1::encode)),
            &asn1::wrap(SEQUENCE, times.map(asn1::generalized_time)),
            &asn1::encode(self.grace.as_secs()),
            &asn1::encode(self.no_trust_reset),
            &asn1::wrap(SEQUENCE, self.votes.iter().map(|&vote| asn1::encode(vote as u64))),
            &asn1::encode(self.quorum),
            &members(&self.cores),
            &members(&self.authoritative),
            &asn1::wrap(UTF8_STRING, [&self.description]),
            &asn1::wrap(SEQUENCE, self.certificates.iter().map(Certificate::raw)),
        ]))
    }

    /// The rules for one that is yet to be signed or taken up. Earlier releases may have stored one that breaks them.
    pub fn check_new(&self) -> Result<(), FormatError> {
        require(self.validity.until < Wall::NEVER, "the TRC has no end, or one after 2554")?;
        require(
            !self.certificates.iter().any(Certificate::names_issuers_certificate),
            "a certificate's authority key identifier has authorityCertIssuer or a serial number",
        )
    }

    /// The certificates of one kind.
    pub fn of_kind(&self, kind: Kind) -> impl Iterator<Item = &Certificate> {
        self.certificates.iter().filter(move |cert| cert.kind() == kind)
    }

    fn check(&self) -> Result<(), FormatError> {
        let TrcId { isd, base, serial } = self.id;
        require(isd != 0 && (1..=serial).contains(&base), "the TRC's numbers are out of range")?;
        require(self.validity.from < self.validity.until, "the TRC ends before it starts")?;
        let plain = self.grace.is_zero() && self.votes.is_empty();
        require(serial > base || plain, "a base TRC has neither votes nor a grace period")?;
        for list in [&self.cores, &self.authoritative] {
            require(!list.is_empty(), "the TRC lists no core or no authoritative member")?;
            require(distinct(list.iter()), "the TRC lists a member twice")?;
            let own = list.iter().all(|ia| ia.isd() == isd && !ia.is_wildcard());
            require(own, "the TRC lists a wildcard or a member of another domain")?;
        }
        let voters = self.of_kind(Kind::Sensitive).count().min(self.of_kind(Kind::Regular).count());
        require(
            (1..=voters).contains(&self.quorum.into()),
            "the quorum is zero, or more than the TRC's sensitive or regular voters",
        )?;
        for cert in &self.certificates {
            require(cert.kind() <= Kind::Root, "a TRC holds only voting and root certificates")?;
            let own = cert.isd_as().is_none_or(|ia| ia.isd() == isd);
            require(own, "a certificate in the TRC is of another domain")?;
            let covered = cert.validity().covers(self.validity);
            require(covered, "a certificate in the TRC is not valid for as long as the TRC")?;
        }
        let certs = || self.certificates.iter();
        require(
            distinct(certs().map(|cert| (cert.kind(), cert.subject())))
                && distinct(certs().map(|cert| (cert.issuer(), cert.serial()))),
            "two certificates in the TRC have the same name or serial number",
        )
    }
}

fn distinct<T: Ord>(mut items: impl Iterator<Item = T>) -> bool {
    let mut seen = BTreeSet::new();
    items.all(|item| seen.insert(item))
}

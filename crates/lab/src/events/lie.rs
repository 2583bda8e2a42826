//! The `lie` event: a replica puts forged, tampered and expired segments into its answers.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use tessa_clock::{Clock, Wall};
use tessa_path::{Extender, Segment};
use tessa_proto::proto::control_plane::v1::{PathSegment, SegmentInformation};
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::lookup::answer::Outcome;
use tessa_trust::{Credentials, Signer};
use tessa_wire::HopKey;

/// How many of the segments that it has served a liar keeps, to alter and to replay.
const REMEMBERED: usize = 64;

/// Makes the lies that a member could, with its own key and the segments that it has seen.
pub(crate) struct Liar {
    netdir: PathBuf,
    clock: Clock,
    /// Read from the member's folder at the first lie.
    signer: Option<Signer>,
    seen: VecDeque<Segment>,
}

impl Liar {
    pub fn new(netdir: PathBuf, clock: Clock) -> Liar {
        Liar { netdir, clock, signer: None, seen: VecDeque::new() }
    }

    /// Adds lies to every answer in `body`. An answer that would say "unchanged" holds only lies.
    pub fn alter(&mut self, body: &mut Body) {
        let Body::Lookup(message) = body else { return };
        let now = self.clock.now().wall;
        self.signer = self.signer.take().or_else(|| {
            let credentials = Credentials::load(&self.netdir).ok()?;
            Some(credentials.signer(&credentials.trust_store(now).ok()?, now))
        });
        for answer in &mut message.answers {
            let Some(Outcome::Segments(answer)) = &mut answer.outcome else { continue };
            let real = answer.segments.first().and_then(|bytes| Segment::decode(bytes).ok());
            self.seen.extend(real);
            self.seen.drain(..self.seen.len().saturating_sub(REMEMBERED));
            let model = self.seen.back();
            let lies = [
                model.and_then(|model| self.forged(model, now)),
                model.and_then(tampered),
                self.expired(now),
            ];
            answer.segments.extend(lies.into_iter().flatten());
            answer.unchanged = false;
        }
    }

    /// A newer version of `model`, in which the liar's key has signed for every network.
    fn forged(&self, model: &Segment, now: Wall) -> Option<Bytes> {
        let mut segment = PathSegment::decode(model.bytes().clone()).ok()?;
        let mut info = SegmentInformation::decode(segment.segment_info).ok()?;
        info.timestamp += 1;
        segment.segment_info = info.encode_to_vec().into();
        for signed in segment.as_entries.iter_mut().filter_map(|entry| entry.signed.as_mut()) {
            signed.signature =
                self.signer.as_ref()?.sign(&signed.header_and_body, &[], now).signature;
        }
        Some(segment.encode_to_vec().into())
    }

    /// A rightly signed segment whose life is over: one that it once served, or one of its own.
    fn expired(&self, now: Wall) -> Option<Bytes> {
        if let Some(old) = self.seen.iter().find(|segment| segment.expiry() <= now) {
            return Some(old.bytes().clone());
        }
        let (signer, hop_key, then) =
            (self.signer.as_ref()?, &HopKey::new([0; 16]), now - Duration::from_secs(60));
        let extender = Extender { signer, hop_key, mtu: 1472, peers: &[], now: then };
        Some(extender.originate(None, Duration::from_secs(30), 0).ok()?.bytes().clone())
    }
}

/// `model` with one bit of its first hop's authenticator flipped, and its signatures as they were.
fn tampered(model: &Segment) -> Option<Bytes> {
    let mut bytes = model.bytes().to_vec();
    let mac = bytes.windows(6).position(|window| window == model.hops()[0].mac)?;
    bytes[mac + 5] ^= 1;
    Some(bytes.into())
}

#[cfg(test)]
mod tests {
    use tessa_path::testing::{Link, Net, ia};
    use tessa_path::{Rejected, Verifier};
    use tessa_proto::tessa::lookup::{Answer, LookupMessage, Segments};

    use super::*;

    #[test]
    fn each_lie_is_well_formed_and_fails_for_its_own_reason() {
        let (core, leaf) = (ia("1-1"), ia("1-2"));
        let (clock, netdir) = (Clock::system(), tempfile::tempdir().unwrap());
        let mut net = Net::at(&[Link::child(core, leaf)], clock.now().wall);
        net.domains[&1].write(leaf, netdir.path()).unwrap();
        let segments = vec![net.segment(&[core, leaf]).bytes().clone()];
        let outcome = Some(Outcome::Segments(Segments { segments, ..Segments::default() }));
        let answers = vec![Answer { id: 1, outcome }];
        let mut body = Body::Lookup(LookupMessage { answers, ..LookupMessage::default() });
        Liar::new(netdir.path().into(), clock).alter(&mut body);

        let Body::Lookup(message) = body else { panic!("not a lookup") };
        let Some(Outcome::Segments(answer)) = &message.answers[0].outcome else {
            panic!("no answer")
        };
        let verify =
            |b: &Bytes| Verifier::new().verify(&net.trust, Segment::decode(b).unwrap(), net.now);
        let verdicts: Vec<_> = answer.segments.iter().map(|bytes| verify(bytes).err()).collect();
        use Rejected::{Expired, Signature};
        assert!(
            matches!(
                verdicts[..],
                [None, Some(Signature(_)), Some(Signature(_)), Some(Expired(_))]
            ),
            "{verdicts:?}"
        );
    }
}

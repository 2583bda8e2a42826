//! `SegmentLookupService`: turns calls into questions, and answers into encoded responses.
//!
//! Every call is put to the replica, which judges expiry, trust and links as for any host. While
//! it finds the set unchanged, the response that was encoded before is sent again.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tessa_path::Segment;
use tessa_path::set::{Breadth, Gaps, SetKind, SetName, digest_of, each_answer};
use tessa_proto::proto::control_plane::v1 as api;
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::lookup::answer::Outcome;
use tessa_proto::tessa::lookup::{self, Answer, LookupMessage, Segments};
use tessa_wire::IsdAs;
use tokio::sync::mpsc;
use tokio::time::{sleep, sleep_until, timeout_at};

use super::MAX_CALLS;
use super::call::{Call, Code, Status, frame};
use crate::backlog::Backlog;
use crate::beacon::{ASK_AGAIN_AFTER, PATIENCE};
use crate::handle::{Handle, Place};
use crate::lookup::last_moment;

/// A connection forgets the sets and responses that it keeps once all keep this much together, or
/// when it has been idle this long.
const MAX_KEPT_BYTES: usize = 64 << 20;
const KEPT_FOR: Duration = Duration::from_secs(5);

static KEPT_BYTES: AtomicUsize = AtomicUsize::new(0);

/// The retry time for a call that needs a TRC or a signature which may be on its way, or a new connection.
pub(super) const RETRY_MS: u32 = 300;

pub(super) type Asked = (api::SegmentsRequest, Call);

/// The first and the last network of the segments that a call wants. Either may be a wildcard.
type Ends = (IsdAs, IsdAs);

/// Answers one connection's calls until it ends, or the replica hangs up.
pub(super) async fn serve(
    mut queue: mpsc::Receiver<Asked>,
    from: IpAddr,
    handle: &Handle,
    backlog: Arc<Backlog>,
) {
    let (inlet, mut outlet) = handle.open_host(from, backlog).await;
    let (mut lookups, mut batch) = (Lookups::default(), Vec::new());
    loop {
        tokio::select! {
            count = queue.recv_many(&mut batch, MAX_CALLS as usize) => {
                if count == 0 {
                    return;
                }
                let questions = lookups.ask(&handle.place(), batch.drain(..));
                inlet.send(Body::Lookup(questions)).await;
            }
            body = outlet.recv() => match body {
                Some((Body::Lookup(message), _)) => {
                    let mut again = LookupMessage::default();
                    for answer in each_answer(message.answers) {
                        again.questions.extend(lookups.on_answer(answer, handle).await);
                    }
                    if !again.questions.is_empty() {
                        inlet.send(Body::Lookup(again)).await;
                    }
                }
                Some(_) => {}
                None => return,
            },
            () = sleep_until(lookups.resume_at.unwrap_or_else(Instant::now).into()),
                if lookups.resume_at.is_some() => inlet.send(Body::Lookup(lookups.resume())).await,
            () = sleep(KEPT_FOR), if !lookups.kept.is_empty() => lookups.forget(),
        }
    }
}

impl Place {
    /// Tells up, core and down requests apart.
    fn classify(&self, request: api::SegmentsRequest) -> Result<(SetName, Ends), Status> {
        let (src, dst) = (IsdAs(request.src_isd_as), IsdAs(request.dst_isd_as));
        let is_core = |ia: IsdAs| ia.asn() == 0 || self.cores.binary_search(&ia).is_ok();
        let name = |kind| SetName { kind, breadth: Breadth::All, local: src == self.me };
        match (is_core(src), is_core(dst)) {
            _ if src.isd() == 0 || dst.isd() == 0 => None,
            (false, true) if src == self.me && dst.isd() == src.isd() => {
                Some((SetName::UP, (dst, src)))
            }
            (true, true) if src.isd() == self.me.isd() => {
                let kind =
                    if dst.asn() == 0 { SetKind::Core(dst.isd()) } else { SetKind::Origin(dst) };
                Some((name(kind), (dst, src)))
            }
            (true, false) if src.isd() == dst.isd() => Some((name(SetKind::Down(dst)), (src, dst))),
            _ => None,
        }
        .ok_or_else(|| {
            let is_unknown = |it: IsdAs| self.cores.iter().all(|core| core.isd() != it.isd());
            if self.is_starting && [src, dst].into_iter().any(|it| it.isd() != 0 && is_unknown(it))
            {
                return busy(RETRY_MS);
            }
            let message = format!("{src} to {dst} is no up, core or down segment for {}", self.me);
            Status::new(Code::InvalidArgument, message)
        })
    }
}

#[derive(Default)]
struct Lookups {
    kept: BTreeMap<SetName, Kept>,
    kept_bytes: usize,
    open: BTreeMap<u64, Question>,
    /// Those whose segments are being signed again, and when they are put anew.
    paused: Vec<Question>,
    resume_at: Option<Instant>,
    next_id: u64,
}

/// A set as the replica last gave it.
#[derive(Clone, Default)]
struct Set {
    segments: Arc<[Segment]>,
    digest: u64,
}

#[derive(Default)]
struct Kept {
    set: Set,
    responses: BTreeMap<Ends, Bytes>,
}

struct Question {
    name: SetName,
    held: Set,
    /// An empty response will do: the set is read anew, and every core's word is taken.
    is_confirming: bool,
    is_starting: bool,
    began: Instant,
    calls: Vec<(Ends, Call)>,
}

impl Question {
    /// When its calls are told "busy" at the latest.
    fn due(&self) -> Instant {
        self.began + last_moment(!self.name.local, Duration::ZERO)
    }
}

impl Lookups {
    /// One question for each set that these calls need.
    fn ask(&mut self, place: &Place, calls: impl Iterator<Item = Asked>) -> LookupMessage {
        let mut by_set = BTreeMap::<_, Vec<_>>::new();
        for (request, call) in calls {
            match place.classify(request) {
                Ok((name, ends)) => {
                    by_set.entry((name, call.is_fresh())).or_default().push((ends, call))
                }
                Err(status) => call.fail(&status),
            }
        }
        let mut message = LookupMessage::default();
        for ((name, fresh), calls) in by_set {
            let held = self.kept.get(&name).map(|kept| kept.set.clone()).unwrap_or_default();
            let (is_confirming, is_starting) = (false, place.is_starting);
            let question =
                Question { name, held, is_confirming, is_starting, began: Instant::now(), calls };
            message.questions.push(self.open(question, fresh));
        }
        message
    }

    fn open(&mut self, question: Question, fresh: bool) -> lookup::Question {
        self.next_id += 1;
        let max_age = if fresh { Duration::ZERO } else { Duration::MAX };
        let asked = question.name.question(self.next_id, question.held.digest, max_age);
        let asked = lookup::Question { confirm: question.is_confirming, ..asked };
        self.open.insert(self.next_id, question);
        asked
    }

    /// Its answer waits for segments that are being signed again.
    fn pause(&mut self, question: Question) {
        if question.began.elapsed() > PATIENCE + ASK_AGAIN_AFTER {
            question.calls.into_iter().for_each(|(_, call)| call.fail(&busy(RETRY_MS)));
        } else {
            self.paused.push(question);
            self.resume_at.get_or_insert(Instant::now() + ASK_AGAIN_AFTER);
        }
    }

    fn resume(&mut self) -> LookupMessage {
        self.resume_at = None;
        let questions = std::mem::take(&mut self.paused).into_iter().map(|it| self.open(it, false));
        LookupMessage { questions: questions.collect(), answers: Vec::new() }
    }

    /// Ends the question's calls. Those that would be told that no segment exists are asked for once
    /// more, in the question that is returned.
    async fn on_answer(&mut self, answer: Answer, handle: &Handle) -> Option<lookup::Question> {
        let mut question = self.open.remove(&answer.id)?;
        let status = match answer.outcome {
            Some(Outcome::Segments(answer)) => {
                if !answer.unchanged {
                    question.held = Set::decode(&answer.segments);
                }
                let mut is_short = false;
                if question.held.lists_peers() {
                    let (kind, all) = (question.name.kind, Arc::clone(&question.held.segments));
                    let trimmed = handle.call(move |replica, now| replica.trim(kind, &all, now));
                    // The connection's other replies wait meanwhile, so their time counts too.
                    let until =
                        self.open.values().map(Question::due).fold(question.due(), Ord::min);
                    let trimmed = timeout_at(until.into(), trimmed).await;
                    let Ok(Some(Some(trimmed))) = trimmed else {
                        self.pause(question);
                        return None;
                    };
                    (question.held, is_short) = (Set::of(trimmed.segments), trimmed.is_partial);
                }
                let (calls, mut doubted) = (std::mem::take(&mut question.calls), Vec::new());
                let Question { name, held: set, is_confirming, is_starting, .. } = &question;
                for (ends, call) in calls {
                    let is_empty = set.between(ends).next().is_none();
                    let is_partial =
                        is_short || set.may_lack(&answer, ends) || is_empty && *is_starting;
                    if is_empty && !(is_partial || *is_confirming || name.local) {
                        doubted.push((ends, call));
                    } else {
                        call.succeed(self.response(*name, set, ends), is_partial);
                    }
                }
                let again = Question { is_confirming: true, calls: doubted, ..question };
                return (!again.calls.is_empty()).then(|| self.open(again, true));
            }
            Some(Outcome::Busy(told)) => busy(told.retry_ms),
            Some(Outcome::Refused(reason)) => Status::new(Code::InvalidArgument, reason),
            None => Status::new(Code::Unavailable, "no answer"),
        };
        question.calls.into_iter().for_each(|(_, call)| call.fail(&status));
        None
    }

    fn forget(&mut self) {
        self.kept.clear();
        KEPT_BYTES.fetch_sub(std::mem::take(&mut self.kept_bytes), Ordering::Relaxed);
    }

    fn response(&mut self, name: SetName, set: &Set, ends: Ends) -> Bytes {
        let before = self.kept_bytes;
        let kept = self.kept.entry(name).or_default();
        if kept.set.digest != set.digest {
            *kept = Kept { set: set.clone(), responses: BTreeMap::new() };
            self.kept_bytes +=
                set.segments.iter().map(|segment| segment.bytes().len()).sum::<usize>();
        }
        let response = kept.responses.entry(ends).or_insert_with(|| {
            let response = set.encode(name.kind, ends);
            self.kept_bytes += response.len() + size_of::<(SetName, Kept)>();
            response
        });
        let (response, added) = (response.clone(), self.kept_bytes - before);
        if KEPT_BYTES.fetch_add(added, Ordering::Relaxed) + added > MAX_KEPT_BYTES {
            self.forget();
        }
        response
    }
}

impl Drop for Lookups {
    fn drop(&mut self) {
        self.forget();
    }
}

pub(super) fn busy(retry_ms: u32) -> Status {
    Status { retry_ms: Some(retry_ms), ..Status::new(Code::ResourceExhausted, "busy") }
}

impl Set {
    fn decode(encoded: &[Bytes]) -> Set {
        Set::of(encoded.iter().filter_map(|bytes| Segment::decode(bytes).ok()).collect())
    }

    fn of(segments: Vec<Segment>) -> Set {
        Set { digest: digest_of(segments.iter()), segments: segments.into() }
    }

    fn lists_peers(&self) -> bool {
        let lists = |it: &Segment| (0..it.hops().len()).any(|at| it.peers(at).next().is_some());
        self.segments.iter().any(lists)
    }

    /// A segment of one entry only lists a core's peers, and stock SCION does not know of such.
    fn between(&self, (first, last): Ends) -> impl Iterator<Item = &Segment> {
        let fits = move |s: &&Segment| first.matches(s.first()) && last.matches(s.last());
        self.segments.iter().filter(fits).filter(|segment| segment.hops().len() > 1)
    }

    /// Whether the response for these ends is marked partial, given the replica's `answer`.
    fn may_lack(&self, answer: &Segments, ends: Ends) -> bool {
        let gaps = Gaps::from_bits(answer.gaps);
        gaps.partial
            || gaps.truncated
            || (gaps.detouring || gaps.unheard || answer.held_up)
                && self.between(ends).next().is_none()
    }

    fn encode(&self, kind: SetKind, ends: Ends) -> Bytes {
        let segments = self.between(ends).map(|segment| segment.bytes().clone());
        let segments = api::segments_response::Segments { segments: segments.collect() };
        let kind = match kind {
            SetKind::Up => api::SegmentType::Up,
            SetKind::Core(_) | SetKind::Origin(_) => api::SegmentType::Core,
            SetKind::Down(_) => api::SegmentType::Down,
        };
        let by_kind = (!segments.segments.is_empty()).then_some((kind.into(), segments));
        frame(&api::SegmentsResponse { segments: by_kind.into_iter().collect() })
    }
}

#[cfg(test)]
mod tests {
    use tessa_path::testing::{Link, Net, ia};

    use super::*;

    #[test]
    fn only_an_empty_response_is_partial_while_a_detour_may_come() {
        let mut net = Net::new(&[Link::child(ia("1-1"), ia("1-9"))]);
        let set = Set::decode(&[net.segments(ia("1-9"))[0].bytes().clone()]);
        let marks = |detouring| {
            let answer = Segments {
                gaps: Gaps { reduced: true, detouring, ..Gaps::default() }.bits(),
                ..Segments::default()
            };
            ["1-1", "1-2"].map(|core| set.may_lack(&answer, (ia(core), ia("1-9"))))
        };
        assert_eq!([false, true].map(marks), [[false, false], [false, true]]);
    }
}

//! What couriers add to calls, and say to each other. `docs/reference/protocol/answers.md` has the layouts.

use bytes::{Buf, BufMut, Bytes};

use super::Answer;
use crate::policies::Mark;
pub(crate) use crate::ticket::Ticket;
use crate::{Address, Reply};

/// The first byte of each message to a carrier.
pub(super) const STATEMENT: u8 = 1;
pub(super) const ANSWER: u8 = 2;

/// Ends a label that has a ticket, and a reply that has an answer. No text has its first byte.
const SEAL: &[u8; 7] = b"\xffanswer";

/// An endpoint's carrier, or a carrier's endpoint.
pub(super) fn twin(address: Address) -> Address {
    Address { endpoint: !address.endpoint, ..address }
}

impl Ticket {
    const LEN: usize = 25 + SEAL.len();

    pub(super) fn after(self, label: &[u8]) -> Bytes {
        let mut out = Vec::with_capacity(label.len() + Ticket::LEN);
        out.put_slice(label);
        [self.number, self.marks[0].0, self.marks[1].0].into_iter().for_each(|it| out.put_u64(it));
        out.put_u8(
            u8::from(self.protected) | u8::from(self.yields) << 1 | u8::from(self.is_narrow) << 2,
        );
        out.put_slice(SEAL);
        out.into()
    }

    /// Takes it off the end of a label.
    pub(super) fn take(label: &mut Bytes) -> Option<Ticket> {
        let start = label.len().checked_sub(Ticket::LEN)?;
        let mut bytes = label[start..].strip_suffix(SEAL)?;
        let (number, marks) = (bytes.get_u64(), [(); 2].map(|()| Mark(bytes.get_u64())));
        let flags = bytes.get_u8();
        let [protected, yields, is_narrow] = [1, 2, 4].map(|bit| flags & bit != 0);
        let ticket = Ticket { number, marks, protected, yields, is_narrow };
        label.truncate(start);
        Some(ticket)
    }
}

fn put_both(out: &mut Vec<u8>, reply: &Reply, answer: &Answer) {
    answer.write(out);
    out.put_slice(reply);
}

fn both(mut bytes: &[u8]) -> Option<(Reply, Answer)> {
    let answer = Answer::read(&mut bytes)?;
    Some((Reply::new(bytes).ok()?, answer))
}

/// A reply with an answer in it, if that fits.
pub(super) fn enclose(reply: &Reply, answer: &Answer) -> Option<Reply> {
    let mut out = Vec::new();
    put_both(&mut out, reply, answer);
    out.put_slice(SEAL);
    Reply::new(&out).ok()
}

pub(super) fn enclosed(reply: &Reply) -> Option<(Reply, Answer)> {
    both(reply.strip_suffix(SEAL)?)
}

/// The message that carries the reply and the answer to the call with this `number`.
pub(super) fn message(number: u64, reply: &Reply, answer: &Answer) -> Bytes {
    let mut out = vec![ANSWER];
    out.put_u64(number);
    put_both(&mut out, reply, answer);
    out.into()
}

pub(super) fn parse_message(bytes: &[u8]) -> Option<(u64, (Reply, Answer))> {
    let mut bytes = bytes.strip_prefix(&[ANSWER])?;
    Some((bytes.try_get_u64().ok()?, both(bytes)?))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::courier::{MAX_ANSWERED_REPLY, Missing};

    #[test]
    fn a_ticket_leaves_the_label_as_it_was() {
        let ticket = Ticket {
            number: 1,
            marks: [Mark(2), Mark(3)],
            protected: false,
            yields: true,
            is_narrow: true,
        };
        let mut label = ticket.after(&[9; 40]);
        assert_eq!([(); 2].map(|()| Ticket::take(&mut label)), [Some(ticket), None]);
        assert_eq!(label[..], [9; 40]);
    }

    #[test]
    fn the_longest_reply_has_room_to_say_why_its_answer_is_missing() {
        let reply = Reply::new(&[1; MAX_ANSWERED_REPLY]).unwrap();
        let missing = Answer::Missing(Missing::Undelivered, "x".repeat(255));
        assert_eq!(enclosed(&enclose(&reply, &missing).unwrap()), Some((reply, missing)));
    }
}

//! A quick way to decode an envelope that holds only lookup questions.
//!
//! A replica must read every question in order to refuse it. With the generated decoder, that takes
//! over a fifth of its time when it is offered ten times what it can answer.

use tessa_proto::fields::{Fields, Value};
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::lookup::{LookupMessage, Question};

/// The fewest bytes that a question of ours takes.
const QUESTION_BYTES: usize = 16;

/// `None` if the envelope holds anything else, and the generated decoder must judge it. The field
/// numbers are those of `envelope.proto` and `lookup.proto`.
pub(crate) fn decode(envelope: &[u8]) -> Option<Body> {
    let mut bodies = Fields(envelope);
    let (Some(Ok((4, Value::Bytes(message)))), None) = (bodies.next(), bodies.next()) else {
        return None;
    };
    let mut questions = Vec::new();
    for field in Fields(message) {
        let Ok((1, Value::Bytes(bytes))) = field else { return None };
        if questions.is_empty() {
            questions.reserve(message.len() / QUESTION_BYTES);
        }
        questions.push(question(bytes)?);
    }
    Some(Body::Lookup(LookupMessage { questions, answers: Vec::new() }))
}

#[inline]
fn question(bytes: &[u8]) -> Option<Question> {
    let mut question = Question::default();
    for field in Fields(bytes) {
        match field.ok()? {
            (1, Value::Number(id)) => question.id = id,
            (2, Value::Number(kind)) => question.kind = kind as i32,
            (3, Value::Fixed64(network)) => question.network = network,
            (4, Value::Number(breadth)) => question.breadth = breadth as u32,
            (5, Value::Number(local)) => question.local = local != 0,
            (6, Value::Fixed64(held)) => question.held = held,
            (7, Value::Number(max_age_ms)) => question.max_age_ms = max_age_ms as u32,
            (8, Value::Number(need)) => question.need = need as u32,
            (9, Value::Number(park)) => question.park = park != 0,
            (10, Value::Number(gaps)) => question.held_gaps = gaps as u32,
            _ => return None,
        }
    }
    Some(question)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use prost::Message;
    use tessa_proto::tessa::Envelope;

    use super::*;

    fn envelope() -> impl Strategy<Value = Envelope> {
        let question = any::<(u64, i32, u64, u32, bool, u64, u32, u32, bool, u32)>().prop_map(
            |(id, kind, network, breadth, local, held, max_age_ms, need, park, held_gaps)| {
                Question {
                    id,
                    kind,
                    network,
                    breadth,
                    local,
                    held,
                    max_age_ms,
                    need,
                    park,
                    held_gaps,
                    avoid: Vec::new(),
                    confirm: false,
                }
            },
        );
        prop::collection::vec(question, 0..4).prop_map(|questions| Envelope {
            body: Some(Body::Lookup(LookupMessage { questions, answers: Vec::new() })),
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5_000))]

        #[test]
        fn it_agrees_with_the_generated_decoder(sent in envelope(), at: prop::sample::Index, by: u8) {
            let mut bytes = sent.encode_to_vec();
            prop_assert_eq!(decode(&bytes), sent.body);
            *at.get_mut(&mut bytes) ^= by;
            if let Some(body) = decode(&bytes) {
                prop_assert_eq!(Envelope::decode(&bytes[..]), Ok(Envelope { body: Some(body) }));
            }
        }
    }
}

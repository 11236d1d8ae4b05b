//! Whether a connection's HTTP/2 ends at the caller itself, so that no proxy can have repeated its calls.
//!
//! A proxy passes headers on, but sends SETTINGS of its own. So a caller puts a mark in those. What only
//! passes bytes on, such as a forwarded port, keeps the mark, and cannot repeat a call either.

use axum::http::{HeaderMap, HeaderValue};
use quillmark_proto::{DIRECT_MARK, INDIRECT_TRAILER, REFUSAL_TRAILER, Refusal, WIDE_DIRECT_MARK};
use tonic::Status;

const SETTINGS: u8 = 4;
const SETTING_BYTES: usize = 6;
/// Room for more settings than there are.
const KEPT_BYTES: usize = 128;

/// What a client sends after its preface, which begins with its SETTINGS.
#[derive(Default)]
pub(super) struct Opening(Vec<u8>);

impl Opening {
    /// Whether the mark is there, once these further `bytes` have come. It says so at least once.
    pub(super) fn finds_mark(&mut self, bytes: &[u8]) -> bool {
        let room = KEPT_BYTES - self.0.len();
        if room == 0 {
            return false;
        }
        self.0.extend(bytes.iter().take(room));
        let [0, 0, length, SETTINGS, _, _, _, _, _, rest @ ..] = &self.0[..] else { return false };
        let settings = &rest[..rest.len().min((*length).into())];
        let marks = [DIRECT_MARK, WIDE_DIRECT_MARK].map(u32::to_be_bytes);
        settings.chunks_exact(SETTING_BYTES).any(|it| marks.iter().any(|mark| it[2..] == *mark))
    }
}

/// Sets [`Refusal::indirect`] in the `head` of an answer, if that is a refusal which needs it.
pub(super) fn note_indirect(head: &mut HeaderMap) {
    let Some(reason) = head.get(REFUSAL_TRAILER) else { return };
    // A flood is refused without decoding anything.
    let status = if reason == "BUSY" { None } else { Status::from_header_map(head) };
    if !status.is_some_and(|it| Refusal::from(it).holds_for_every_copy()) {
        head.insert(INDIRECT_TRAILER, HeaderValue::from_static("1"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillmark_proto::{limits::Invalid, refusal::Reason};

    #[test]
    fn the_mark_counts_only_in_the_first_settings_however_the_bytes_are_cut() {
        let settings = |values: &[u32]| {
            let each = values.iter().flat_map(|it| [&[0, 6], &it.to_be_bytes()[..]].concat());
            let header = [0, 0, 6 * values.len() as u8, SETTINGS, 0, 0, 0, 0, 0];
            Vec::from_iter(header.into_iter().chain(each))
        };
        for (sent, is_marked) in [
            ([settings(&[1, 2, 3, DIRECT_MARK]), vec![0; 200]], true),
            ([settings(&[DIRECT_MARK + 1]), settings(&[DIRECT_MARK; 9])], false),
            ([settings(&[]), settings(&[DIRECT_MARK])[9..].to_vec()], false),
        ] {
            for size in 1..250 {
                let (mut opening, sent) = (Opening::default(), sent.concat());
                assert_eq!(sent.chunks(size).any(|it| opening.finds_mark(it)), is_marked);
            }
        }
    }

    #[test]
    fn only_a_refusal_that_every_copy_would_get_stays_final() {
        let invalid = |why: Invalid| Refusal::new(Reason::Invalid, why.to_string());
        for (refusal, is_final) in [
            (Refusal::busy(0), false),
            (Refusal::not_leader(0), false),
            (Refusal::new(Reason::Expired, ""), false),
            (invalid(Invalid::DeadlineTooFar), false),
            (invalid(Invalid::IndirectWithoutId), false),
            (invalid(Invalid::UnknownOperation(3)), false),
            (invalid(Invalid::Key(3)), true),
            (Refusal::new(Reason::Denied, ""), true),
        ] {
            let mut answer = Status::from(refusal.clone()).into_http::<()>();
            note_indirect(answer.headers_mut());
            let told = Refusal::from(Status::from_header_map(answer.headers()).unwrap());
            assert_eq!(told.rules_out_call(), is_final, "{refusal:?}");
        }
    }
}

//! The time that a node goes by must come from some machine's clock.

use quillmark_model::NodeId;

/// By this much a node may misjudge another's clock, beyond the nearest that it could be.
const DOUBT_MICROS: i64 = 250_000;

#[derive(Default)]
pub(crate) struct Clocks {
    /// The least and the greatest error of any clock that has been read.
    errors: Option<(i64, i64)>,
}

impl Clocks {
    pub(crate) fn note(&mut self, error: i64) {
        let (least, most) = self.errors.unwrap_or((error, error));
        self.errors = Some((least.min(error), most.max(error)));
    }

    /// `node` takes the time to be `reckoned`, while its clock shows `own`.
    pub(crate) fn check(&self, node: NodeId, reckoned: u64, own: u64, truth: u64) {
        let (least, most) = self.errors.expect("its clock was read");
        let error = reckoned as i64 - truth as i64;
        let is_known =
            least < most && (least - DOUBT_MICROS..=most + DOUBT_MICROS).contains(&error);
        assert!(reckoned == own || is_known, "node {node} goes by a time that no clock has shown");
    }
}

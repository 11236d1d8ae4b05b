//! The route of a call that cannot be wrapped in `Admin.Relay`, as a header.

use super::search::MAX_RELAYS;
use crate::calls::header;
use tonic::metadata::MetadataMap;

const HEADER: &str = "quillmark-relays";

/// The relays that a call has yet to pass, in order. Each takes one off, so no call can go in circles.
#[derive(Debug, Clone, Default, PartialEq)]
pub(crate) struct Relays(Vec<u32>);

impl Relays {
    /// All of `route` but the node that it leads to.
    pub(super) fn along(route: &[u32]) -> Relays {
        Relays(route[..route.len() - 1].to_vec())
    }

    /// `None` if the caller has chosen no route.
    pub(crate) fn read(metadata: &MetadataMap) -> Result<Option<Relays>, &'static str> {
        let Some(header) = header(metadata.as_ref(), HEADER) else { return Ok(None) };
        let parse = |text: &str| text.split_terminator(',').map(|it| it.parse().ok()).collect();
        let nodes: Option<Vec<u32>> = header.to_str().ok().and_then(parse);
        let nodes = nodes.filter(|it| it.len() < MAX_RELAYS);
        Ok(Some(Relays(nodes.ok_or("the header `quillmark-relays` is not a short list of nodes")?)))
    }

    pub(crate) fn write(&self, metadata: &mut MetadataMap) {
        let text = Vec::from_iter(self.0.iter().map(u32::to_string)).join(",");
        metadata.insert(HEADER, text.parse().expect("digits and commas are allowed"));
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The next relay, and those after it.
    pub(crate) fn split_first(&self) -> Option<(u32, Relays)> {
        self.0.split_first().map(|(&next, rest)| (next, Relays(rest.to_vec())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relays_are_read_as_written_and_a_bad_or_long_list_is_refused() {
        let mut metadata = MetadataMap::new();
        assert_eq!(Relays::read(&metadata), Ok(None));
        for relays in [Relays::along(&[4]), Relays::along(&[2, 3, 4])] {
            relays.write(&mut metadata);
            assert_eq!(Relays::read(&metadata), Ok(Some(relays)));
        }
        for text in ["x", "1,,2", "-1", "1,2,1,2,1,2,1,2"] {
            metadata.insert(HEADER, text.parse().unwrap());
            assert!(Relays::read(&metadata).is_err(), "{text}");
        }
    }
}

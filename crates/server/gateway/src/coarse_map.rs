//! The map for a client that does not ask for pages.
//!
//! Scattered moves make the exact map larger than gRPC takes by default, and such a client could then not even
//! start. It needs the map only as a hint, since any node redirects it, so it is given one with fewer spans.

use prost::Message;
use quillmark_proto::{ClusterMap, Span};

/// What gRPC's clients take by default.
const MAX_BYTES: usize = 4 << 20;

/// `map` itself if that fits in a message, and otherwise one in which short spans have joined
/// longer neighbours.
pub(crate) fn fit(mut map: ClusterMap) -> ClusterMap {
    while map.encoded_len() > MAX_BYTES && map.spans.len() > 1 {
        map.approximate = true;
        map.spans = map.spans.chunks(2).map(join).collect();
        map.spans.dedup_by(|next, last| {
            let is_alike = next.nodes == last.nodes;
            if is_alike {
                last.end = next.end;
            }
            is_alike
        });
    }
    map
}

fn join(run: &[Span]) -> Span {
    let longest = run.iter().max_by_key(|span| span.end - span.start).expect("no run is empty");
    Span { start: run[0].start, end: run[run.len() - 1].end, nodes: longest.nodes.clone() }
}

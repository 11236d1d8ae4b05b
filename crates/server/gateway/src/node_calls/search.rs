//! Finds a chain of relays to a node, breadth first.

use futures::{StreamExt, stream::FuturesUnordered};

/// The nodes that a call goes to, one after another. The last one answers it.
pub(super) type Route = Vec<u32>;

/// The most nodes that one search tries as relays.
pub(super) const MAX_RELAYS: usize = 8;

/// A route to `node` through some of `relays`. None waits for another's probe, so a silent one delays nothing.
pub(super) async fn search<F: Future<Output = bool>>(
    node: u32,
    mut relays: Vec<u32>,
    is_open: impl Fn(Route) -> F,
) -> Option<Route> {
    let probe = |route: Route| {
        let is_open = is_open(route.clone());
        async { is_open.await.then_some(route) }
    };
    let mut probes: FuturesUnordered<_> = relays.iter().map(|&it| probe(vec![it])).collect();
    while let Some(outcome) = probes.next().await {
        let Some(route @ [.., last]) = outcome.as_deref() else { continue };
        if *last == node {
            return outcome;
        }
        if let Some(place) = relays.iter().position(|it| it == last) {
            relays.remove(place);
            for &next in relays.iter().chain([&node]) {
                probes.push(probe([route, &[next]].concat()));
            }
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use std::future::{pending, ready};

    #[test]
    fn a_chain_is_followed_to_its_end_and_no_further() {
        let along_chain = |route: Route| ready(route.iter().copied().eq(1..=route.len() as u32));
        let find = |node| search(node, vec![3, 1, 2], along_chain).now_or_never().unwrap();
        assert_eq!(find(4), Some(vec![1, 2, 3, 4]));
        assert_eq!(find(5), None);
    }

    #[test]
    fn a_silent_relay_is_not_waited_for() {
        let is_open = async |route: Route| route[0] == 2 || pending().await;
        assert_eq!(search(3, vec![1, 2], is_open).now_or_never(), Some(Some(vec![2, 3])));
    }
}

//! What a zone's name means, and which sets of names look like a mistake.

use std::collections::BTreeMap;

/// How many nodes or zones one warning names.
const MAX_NAMED: usize = 8;

/// The zone that a node's `zone` stands for. Case and the spaces around it do not count, and a
/// blank one is none.
pub fn zone_named(name: Option<&str>) -> Option<String> {
    name.map(|name| name.trim().to_lowercase()).filter(|name| !name.is_empty())
}

/// What suggests that one of these nodes' zones is missing or misspelt. None of it is an error, since
/// a cluster passes through such states while it grows.
pub fn zone_warnings<'a>(nodes: impl IntoIterator<Item = (u32, Option<&'a str>)>) -> Vec<String> {
    let mut members: BTreeMap<Option<String>, Vec<u32>> = BTreeMap::new();
    for (node, name) in nodes {
        members.entry(zone_named(name)).or_default().push(node);
    }
    let unzoned = members.remove(&None).filter(|_| !members.is_empty());
    let unzoned = unzoned.map(|unzoned| {
        format!(
            "No zone is given for {}, though others have one, so a group may get two replicas \
             that fail together. Give every node a zone, or none",
            nodes_named(&unzoned)
        )
    });
    let mut zones: Vec<_> =
        members.into_iter().filter_map(|(zone, nodes)| Some((zone?, nodes))).collect();
    zones.sort_by_key(|(_, nodes)| nodes.len());
    // A misspelling splits a zone, and one of its parts then has at most half.
    let is_uneven = zones.iter().any(|(_, nodes)| nodes.len() >= 2 * zones[0].1.len());
    let uneven = is_uneven.then(|| {
        let sizes =
            zones.iter().map(|(zone, nodes)| format!("{zone:?} has {}", nodes_named(nodes)));
        format!("The zones differ in size, so check their spelling: {}", list(sizes, "; "))
    });
    unzoned.into_iter().chain(uneven).collect()
}

fn nodes_named(nodes: &[u32]) -> String {
    let noun = if nodes.len() == 1 { "node" } else { "nodes" };
    format!("{noun} {}", list(nodes.iter().map(u32::to_string), ", "))
}

fn list(items: impl ExactSizeIterator<Item = String>, separator: &str) -> String {
    let more = items.len().saturating_sub(MAX_NAMED);
    let more = (more > 0).then(|| format!("and {more} more"));
    items.take(MAX_NAMED).chain(more).collect::<Vec<_>>().join(separator)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of the comma-separated names is a node's, and `-` is none.
    fn warnings(names: &str) -> String {
        zone_warnings((1..).zip(names.split(',').map(|it| (it != "-").then_some(it)))).join("\n")
    }

    #[test]
    fn equal_zones_or_none_need_no_warning() {
        for names in ["a,a,b,b,c,c", "-,-,-", "a,b,c,d", "a,A,b,b ,c, C", ", ,-"] {
            assert_eq!(warnings(names), "", "{names}");
        }
    }

    #[test]
    fn zones_that_differ_a_little_need_none_either_unless_one_looks_split() {
        assert_eq!(warnings(&("a,b,c,".repeat(333) + "c")), "");
        assert!(warnings("a,a,a,a,b,b,b,b,c,c,d,d").contains("check their spelling"));
    }

    #[test]
    fn a_missing_zone_is_named() {
        for names in ["a,-,b,b,c,c", "a, ,b,b,c,c", "a,-,b,c"] {
            assert!(warnings(names).starts_with("No zone is given for node 2,"), "{names}");
        }
    }

    #[test]
    fn a_misspelt_zone_is_named_however_many_there_are() {
        let others: String = (0..50).map(|zone| format!(",{zone},{zone}")).collect();
        let said = warnings(&format!("west,wset{others}"));
        assert!(said.contains(r#": "west" has node 1; "wset" has node 2;"#), "{said}");
        assert!(said.ends_with("; and 44 more"), "{said}");
    }
}

//! The requests that are sent while faults go on.

use super::{Plan, converse};
use crate::account::{ACCOUNTS_PER_GROUP, Account, Action};
use crate::{history::Micros, run::Run};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::{sync::Arc, time::Duration};
use tokio::{task::JoinSet, time::Instant};

/// No request under load has a later deadline.
pub(crate) const MAX_LIFETIME: Micros = 5_000_000;
const TICK: Duration = Duration::from_millis(2);
/// Half of the hot groups' load comes in bursts, to reach the limits on admission.
const BURST_INTERVAL: Duration = Duration::from_secs(2);
/// Beyond this many seconds' worth of open requests, new ones are left out.
const BACKLOG_SECONDS: usize = 8;

/// Sends requests on schedule, whatever becomes of them, until the run stops.
pub(crate) async fn offer(run: Arc<Run>, rate: u32) {
    let mut random = SmallRng::seed_from_u64(run.seed);
    let (start, mut open) = (Instant::now(), JoinSet::new());
    let (mut offered, mut bursts) = (0, 0);
    while !run.stopping() {
        tokio::time::sleep(TICK).await;
        while open.try_join_next().is_some() {}
        let mut groups = Vec::new();
        while offered < (start.elapsed().as_secs_f64() * f64::from(rate)) as u64 {
            offered += 1;
            groups.push(run.heat.quiet(&mut random));
            groups.extend((offered % 2 == 0).then(|| run.heat.hot(&mut random)));
        }
        if start.elapsed() > BURST_INTERVAL * (bursts + 1) {
            bursts += 1;
            groups.extend(std::iter::repeat_n(run.heat.hot(&mut random), rate as usize));
        }
        let room = (2 * rate as usize * BACKLOG_SECONDS).saturating_sub(open.len());
        run.count("requests left out for backlog", groups.len().saturating_sub(room));
        for group in groups.into_iter().take(room) {
            let (plan, run) = (plan(&run, group, &mut random), run.clone());
            open.spawn(async move { drop(converse(&run, plan).await) });
        }
    }
    open.join_all().await;
}

fn plan(run: &Run, group: u64, random: &mut SmallRng) -> Plan {
    let aim = match random.random_range(0..20) {
        0 => Some(run.routing.any_node(random)),
        1..3 => Some(run.routing.former_leader(group)),
        _ => None,
    };
    let echo = Duration::from_millis(1 << random.random_range(0..13));
    Plan {
        account: Account { group, slot: random.random_range(0..ACCOUNTS_PER_GROUP) },
        action: action(random),
        lifetime: lifetime(random),
        identified: random.random_ratio(9, 10),
        aim,
        twin: random.random_ratio(1, 25),
        echo: random.random_ratio(1, 15).then_some(echo),
    }
}

/// Withdrawals outweigh deposits, so that balances stay near the floor and some requests abort.
fn action(random: &mut SmallRng) -> Action {
    match random.random_range(0..20) {
        0..5 => Action::Read,
        5..7 => Action::Scan,
        7..13 => Action::Post(random.random_range(1..100)),
        13..18 => Action::Post(-random.random_range(1..200)),
        18 => Action::Hold,
        _ => Action::Release,
    }
}

/// Mostly ample; sometimes over already; sometimes about as long as a commit takes.
fn lifetime(random: &mut SmallRng) -> Micros {
    match random.random_range(0..50) {
        0 => -(1 << random.random_range(7..23)),
        1..4 => 1 << random.random_range(6..17),
        _ => random.random_range(MAX_LIFETIME / 10..=MAX_LIFETIME),
    }
}

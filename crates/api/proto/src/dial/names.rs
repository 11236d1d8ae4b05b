//! Looks up host names, for the whole process.
//!
//! While one name server is down, every lookup takes seconds, which is longer than any attempt to
//! connect may. So a lookup outlives the attempt that began it, and its answer serves the next.

use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

/// How long the outcome of a lookup stands, before the name is looked up again.
const FRESH: Duration = Duration::from_secs(1);
/// How long a lookup is awaited, if an earlier one has found addresses.
const PATIENCE: Duration = Duration::from_millis(100);
/// Far more than a cluster has. Beyond it all are forgotten.
const MAX_NAMES: usize = 4096;

static NAMES: Mutex<BTreeMap<String, watch::Sender<Name>>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Name {
    /// From the latest lookup that succeeded.
    addresses: Vec<SocketAddr>,
    /// Why the latest lookup failed.
    failure: Option<Arc<io::Error>>,
    /// When the lookup that is under way began.
    began: Option<Instant>,
    ended: Option<Instant>,
}

/// Where `address`, which is `host:port`, is. While lookups are slow or fail, that is where it last was.
pub async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = address.parse() {
        return Ok(vec![address]);
    }
    let split = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    let (host, port) = split.ok_or_else(|| io::Error::other("an address must be host:port"))?;
    let mut addresses = find(host, |host| Ok((host, 0).to_socket_addrs()?.collect())).await?;
    addresses.iter_mut().for_each(|address| address.set_port(port));
    Ok(addresses)
}

async fn find(
    host: &str,
    look_up: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
) -> io::Result<Vec<SocketAddr>> {
    let name = name_of(host);
    let is_due = name.send_if_modified(|name| {
        let is_due = name.began.is_none() && name.ended.is_none_or(|at| at.elapsed() > FRESH);
        name.began = name.began.or(is_due.then(Instant::now));
        is_due
    });
    if is_due {
        // Not the runtime's threads, for which a command would wait as it ends.
        let (host, shared) = (host.to_owned(), name.clone());
        let lookup = move || conclude(&shared, look_up(&host));
        if let Err(error) = thread::Builder::new().name("resolve".into()).spawn(lookup) {
            conclude(&name, Err(error));
        }
    }
    let mut changes = name.subscribe();
    let began = Some(name.borrow()).filter(|it| !it.addresses.is_empty()).and_then(|it| it.began);
    let ended = async { drop(changes.wait_for(|name| name.began.is_none()).await) };
    match began {
        Some(began) => _ = timeout_at(began + PATIENCE, ended).await,
        None => ended.await,
    }
    match &*name.borrow() {
        Name { addresses, failure: Some(error), .. } if addresses.is_empty() => {
            Err(io::Error::new(error.kind(), error.to_string()))
        }
        Name { addresses, .. } => Ok(addresses.clone()),
    }
}

fn name_of(host: &str) -> watch::Sender<Name> {
    let mut names = NAMES.lock().expect("nothing panics under this lock");
    if names.len() >= MAX_NAMES {
        names.clear();
    }
    names.entry(host.to_owned()).or_default().clone()
}

fn conclude(name: &watch::Sender<Name>, outcome: io::Result<Vec<SocketAddr>>) {
    name.send_modify(|name| {
        name.failure = outcome.map(|found| name.addresses = found).err().map(Arc::new);
        (name.began, name.ended) = (None, Some(Instant::now()));
    });
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::mpsc;
    use tokio::time::{sleep, timeout};

    fn at(last: u8) -> Vec<SocketAddr> {
        vec![([10, 0, 0, last], 0).into()]
    }

    /// Asks for `host` until that starts a lookup, and returns the way to end it.
    async fn hold_lookup(host: &str) -> mpsc::Sender<io::Result<Vec<SocketAddr>>> {
        loop {
            let (answer, answered) = mpsc::channel();
            let _ = timeout(PATIENCE, find(host, move |_| answered.recv().unwrap())).await;
            if name_of(host).borrow().began.is_some() {
                return answer;
            }
            sleep(PATIENCE).await;
        }
    }

    async fn await_end(host: &str) {
        name_of(host).subscribe().wait_for(|name| name.began.is_none()).await.unwrap();
    }

    #[tokio::test]
    async fn a_name_stays_where_it_was_until_a_lookup_finds_it_elsewhere() {
        let known = async || find("moving", |_| Err(io::Error::other("down"))).await.unwrap();
        // Whoever began this one has given up.
        hold_lookup("moving").await.send(Ok(at(1))).unwrap();
        assert_eq!(known().await, at(1));
        await_end("moving").await;
        for (outcome, expected) in [(Err(io::Error::other("down")), at(1)), (Ok(at(2)), at(2))] {
            let answer = hold_lookup("moving").await;
            assert_eq!(known().await, at(1));
            answer.send(outcome).unwrap();
            await_end("moving").await;
            assert_eq!(known().await, expected);
            await_end("moving").await;
        }
    }

    #[tokio::test]
    async fn a_name_that_was_never_found_fails_with_the_reason() {
        let error = find("unknown", |_| Err(io::Error::other("no such name"))).await.unwrap_err();
        assert_eq!(error.to_string(), "no such name");
    }
}

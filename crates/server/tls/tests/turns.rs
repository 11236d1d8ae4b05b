//! The order in which handshakes get their thread.

use quillmark_tls::shake_hands;
use std::sync::{Arc, Barrier, Mutex};
use tokio::task::{JoinSet, yield_now};

#[tokio::test]
async fn a_host_that_floods_keeps_only_itself_waiting() {
    let (flooder, client) = ("192.0.2.1".parse().ok(), "192.0.2.2".parse().ok());
    let callers = [vec![flooder; 200], vec![client, None]].concat();
    let (all_have_come, served) = (Arc::new(Barrier::new(2)), Arc::new(Mutex::new(Vec::new())));
    let mut handshakes = JoinSet::new();
    for (number, caller) in callers.into_iter().enumerate() {
        let (all_have_come, served) = (all_have_come.clone(), served.clone());
        handshakes.spawn(shake_hands(caller, async move {
            if number == 0 {
                all_have_come.wait();
            }
            served.lock().unwrap().push(caller);
        }));
        yield_now().await;
    }
    all_have_come.wait();
    handshakes.join_all().await;
    let last = served.lock().unwrap().iter().rposition(|&caller| caller != flooder);
    assert!(last.unwrap() < 20, "{last:?} went first");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn handshakes_get_an_even_share_of_a_crowded_core() {
    let niceness = |of| {
        let stat = std::fs::read_to_string(format!("/proc/{of}/stat")).unwrap();
        stat.rsplit_once(") ").unwrap().1.split(' ').nth(16).unwrap().to_owned()
    };
    assert_eq!(shake_hands(None, async move { niceness("thread-self") }).await, niceness("self"));
}

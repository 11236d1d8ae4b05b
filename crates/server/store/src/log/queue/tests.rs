use super::*;
use crate::Write;

const SPACING: Duration = Duration::from_micros(300);

fn with_idle_threads() -> Queue<()> {
    let mut queue = Queue::new(1);
    (0..4).for_each(|syncer| queue.rest(syncer));
    queue
}

/// Whom a job and a flush wake.
fn submit(queue: &mut Queue<()>, urgency: Urgency, now: Instant) -> Vec<Syncer> {
    let jobs = vec![Job { write: Write::Values(Vec::new()), urgency, then: () }];
    queue.push(jobs, now).into_iter().chain(queue.flush()).collect()
}

fn begin(queue: &mut Queue<()>, syncer: Syncer, now: Instant) -> usize {
    assert!(matches!(queue.next(syncer, now), Next::Begin));
    let mut jobs = SyncJobs::default();
    queue.begin_sync(syncer, &mut jobs, now + SPACING);
    assert_eq!(queue.call(), None);
    jobs.done.len()
}

#[test]
fn a_sync_wakes_one_thread_and_that_is_the_last_to_have_run() {
    let (mut queue, now) = (with_idle_threads(), Instant::now());
    for _ in 0..3 {
        assert_eq!(submit(&mut queue, Urgency::Quiet, now), [3]);
        assert!(submit(&mut queue, Urgency::Quiet, now).is_empty());
        assert_eq!(begin(&mut queue, 3, now), 2);
        queue.end_sync();
        queue.rest(3);
    }
}

#[test]
fn syncs_are_spread_out_only_while_one_is_under_way() {
    let (mut queue, now) = (with_idle_threads(), Instant::now());
    submit(&mut queue, Urgency::Quiet, now);
    begin(&mut queue, 3, now);
    assert_eq!(submit(&mut queue, Urgency::Quiet, now), [2]);
    assert!(matches!(queue.next(2, now), Next::SleepUntil(due) if due == now + SPACING));
    queue.end_sync();
    queue.rest(3);
    begin(&mut queue, 3, now);
    assert!(matches!(queue.next(2, now + SPACING), Next::Sleep));
}

#[test]
fn a_lazy_job_wakes_nobody_while_a_sync_is_under_way() {
    let (mut queue, now) = (with_idle_threads(), Instant::now());
    submit(&mut queue, Urgency::Quiet, now);
    begin(&mut queue, 3, now);
    assert!(submit(&mut queue, Urgency::Lazy, now).is_empty());
    queue.end_sync();
    queue.rest(3);
    assert!(matches!(queue.next(3, now), Next::SleepUntil(due) if due == now + LAZY_WAIT));
    assert_eq!(submit(&mut queue, Urgency::Quiet, now), [3]);
    assert_eq!(begin(&mut queue, 3, now), 2);
}

#[test]
fn a_job_counts_towards_a_stall_only_from_the_end_of_the_last_sync() {
    let (mut queue, now) = (with_idle_threads(), Instant::now());
    submit(&mut queue, Urgency::Quiet, now);
    begin(&mut queue, 3, now);
    submit(&mut queue, Urgency::Hot, now);
    assert_eq!(queue.oldest_unsynced(), Some(now));
    while Instant::now() == now {
        std::hint::spin_loop();
    }
    queue.end_sync();
    assert!(queue.oldest_unsynced() > Some(now));
}

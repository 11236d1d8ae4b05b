//! The task that feeds a dispatcher with calls, replies and the time.

use crate::{
    Options, call::Call, dispatcher::Dispatcher, link::Event, links::Links, refresh::SharedMap,
    seeds::Seeds,
};
use std::{pin::pin, sync::Arc};
use tokio::{
    sync::mpsc,
    time::{self, Instant},
};

/// Batches of replies that may wait for the driver, before its links stop reading.
const EVENTS: usize = 256;
/// The most calls taken at once, so that a flood of them does not hold up replies.
const CALLS_PER_TURN: usize = 256;

/// Starts a driver, which runs until its senders are gone and its calls are answered.
/// The channel is bounded by the permits that its calls hold.
pub(crate) fn spawn(
    seeds: Seeds,
    map: SharedMap,
    options: Arc<Options>,
) -> mpsc::UnboundedSender<Call> {
    let (submit, calls) = mpsc::unbounded_channel();
    let (report, events) = mpsc::channel(EVENTS);
    let dispatcher = Dispatcher::new(Links::new(seeds, options.clone(), report), map, options);
    tokio::spawn(run(dispatcher, calls, events));
    submit
}

async fn run(
    mut dispatcher: Dispatcher,
    mut calls: mpsc::UnboundedReceiver<Call>,
    mut events: mpsc::Receiver<(u32, Event)>,
) {
    let mut timer = pin!(time::sleep_until(Instant::now()));
    let mut arrived = Vec::new();
    let mut open = true;
    while open || !dispatcher.is_idle() {
        let wake = dispatcher.next_wake();
        if let Some(wake) = wake.filter(|&wake| wake != timer.deadline()) {
            timer.as_mut().reset(wake);
        }
        tokio::select! {
            count = calls.recv_many(&mut arrived, CALLS_PER_TURN), if open => {
                open = count > 0;
                let now = Instant::now();
                arrived.drain(..).for_each(|call| dispatcher.handle_call(call, now));
            }
            Some((node, event)) = events.recv() => {
                dispatcher.handle_event(node, event, Instant::now());
            }
            () = &mut timer, if wake.is_some() => dispatcher.handle_time(Instant::now()),
        }
    }
}

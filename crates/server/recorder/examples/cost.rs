//! Prints the CPU time of each thing that the flight recorder does on a request's way.

use quillmark_proto::{Leg, Op, Reply, Request};
use quillmark_recorder::{Meter, Recorder, Stage, Trace};
use rustix::time::{ClockId, clock_gettime};
use std::{
    hint::black_box,
    time::{Duration, Instant},
};

const REPEATS: u32 = 200_000;

fn time(what: &str, mut work: impl FnMut()) {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is positive");
    let before = cpu();
    (0..REPEATS).for_each(|_| work());
    println!("{:6} ns  {what}", ((cpu() - before) / REPEATS).as_nanos());
}

fn main() {
    let (recorder, mut meter, now) = (Recorder::default(), Meter::new(Stage::Lane), Instant::now());
    let request = |op| Request { request_id: vec![7; 16].into(), ops: vec![op], ..<_>::default() };
    let legs = ["", "shop", "fees"].map(|it| Leg::new(it, [Op::add("balance", 1, None)]));
    let (write, payment) = (request(Op::put("key", "value")), request(Op::transact(legs, "")));
    let trace = |request: &Request| {
        let (now, recorder) = black_box((now, &recorder));
        let arrival = (recorder.unread_before(now), now);
        let mut trace = Trace::new(black_box(request), (7, 400_000), false, arrival);
        black_box(&mut trace).note_submission(now);
        black_box(&mut trace).note_turn(Instant::now());
        black_box(&mut trace).note_answer(now);
        black_box([(); 2].map(|()| black_box(&trace).is_slow(now)));
        trace
    };
    time("a write's trace, alone in its batch", || drop(trace(&write)));
    time("a payment's", || drop(trace(&payment)));
    let reply = Reply::default();
    time("a slow write's, in a flood", || recorder.note_slow(trace(&write), &reply, now));
    let [short, long] = [200, 5_000].map(|micros| now..now + Duration::from_micros(micros));
    time("a short span, with its share of readings", || {
        meter.note(&recorder, black_box(short.clone()))
    });
    time("a long span, with its reading", || meter.note(&recorder, black_box(long.clone())));
}

//! Passes requests through this client, so that a check in another language can record its answers.
//!
//!     pipe HOST:PORT...
//!
//! It reads `Request`s from standard input, and writes their `Reply`s to standard output as they
//! come. Each message follows its length, in four little-endian bytes.

use prost::Message;
use quillmark_client::{
    Client, Options,
    proto::{Reply, Request},
};
use std::{
    error::Error,
    io::{self, BufWriter, Read, Write},
    sync::mpsc,
    thread,
};

fn write_replies(replies: &mpsc::Receiver<Reply>) -> io::Result<()> {
    let mut output = BufWriter::new(io::stdout());
    while let Ok(first) = replies.recv() {
        for reply in [first].into_iter().chain(replies.try_iter()) {
            output.write_all(&(reply.encoded_len() as u32).to_le_bytes())?;
            output.write_all(&reply.encode_to_vec())?;
        }
        output.flush()?;
    }
    Ok(())
}

#[tokio::main(worker_threads = 1)]
async fn main() -> Result<(), Box<dyn Error>> {
    let addresses: Vec<String> = std::env::args().skip(1).collect();
    let client = Client::connect(&addresses, Options::default()).await?;
    let (sender, replies) = mpsc::channel();
    let writer = thread::spawn(move || write_replies(&replies));

    let (mut input, mut length) = (io::stdin().lock(), [0; 4]);
    while input.read_exact(&mut length).is_ok() {
        let mut message = vec![0; u32::from_le_bytes(length) as usize];
        input.read_exact(&mut message)?;
        let sender = sender.clone();
        client.submit(Request::decode(&message[..])?, move |reply| drop(sender.send(reply)));
    }
    drop(sender);
    Ok(writer.join().expect("it does not panic")?)
}

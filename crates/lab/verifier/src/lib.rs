//! Records what clients send and get back while nodes fail, and checks that record against
//! Quillmark's promises. It knows only the public API and the command lines: see the README.
//!
//! The [`recorder`] writes a [`record`], which [`check`] judges. [`local`] runs a cluster on this
//! machine through episodes of faults, and [`doctor`] plants lies to show that the checks can fail.
//! [`books`] has the part of all three that concerns payments between accounts.

pub mod books;
pub mod check;
pub mod doctor;
pub mod local;
pub mod record;
pub mod recorder;

#[allow(missing_docs, unreachable_pub, dead_code, clippy::all)]
mod api {
    tonic::include_proto!("quillmark.v1");
}

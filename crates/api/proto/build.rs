//! Generates the gRPC code with a compiler written in Rust, so that no `protoc` is needed.

use prost::Message;
use std::{env, error::Error, fs, path::PathBuf};

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo:rerun-if-changed=proto");
    let descriptors =
        protox::compile(["quillmark.proto", "admin.proto", "archive.proto"], ["proto"])?;
    let directory = PathBuf::from(env::var("OUT_DIR")?);
    fs::write(directory.join("descriptors.bin"), descriptors.encode_to_vec())?;
    // Boxed, so that the results of other operations stay small.
    let builder = tonic_prost_build::configure().boxed(".quillmark.v1.OpResult.statement");
    let builder = builder.boxed(".quillmark.v1.OpResult.account");
    builder.bytes(".").btree_map(".").compile_fds(descriptors)?;
    Ok(())
}

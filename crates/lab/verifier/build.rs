//! Generates a gRPC client from the public API, as any outside program would.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo:rerun-if-changed=../../api/proto/proto");
    let descriptors = protox::compile(
        ["quillmark.proto", "archive.proto", "admin.proto"],
        ["../../api/proto/proto"],
    )?;
    tonic_prost_build::configure().build_server(false).compile_fds(descriptors)?;
    Ok(())
}

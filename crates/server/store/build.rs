//! Compiles the little that must be said to RocksDB in C++.

const SOURCE: &str = "src/state/compaction/steering.cc";

fn main() {
    let rocksdb = std::env::var("DEP_ROCKSDB_CARGO_MANIFEST_DIR").expect("librocksdb-sys sets it");
    let mut build = cc::Build::new();
    // The standard and `NDEBUG` are RocksDB's own. So compiled, it never asks an object for its type.
    // Without type information this links whether or not the library has any.
    build.cpp(true).std("c++20").define("NDEBUG", "1").flag("-fno-rtti");
    build.include(format!("{rocksdb}/rocksdb/include")).file(SOURCE).compile("steering");
    println!("cargo:rerun-if-changed={SOURCE}");
}

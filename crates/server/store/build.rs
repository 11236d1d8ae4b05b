//! Compiles the little that must be said to RocksDB in C++.

const SOURCE: &str = "src/state/compaction/steering.cc";

fn main() {
    let rocksdb = std::env::var("DEP_ROCKSDB_CARGO_MANIFEST_DIR").expect("librocksdb-sys sets it");
    let mut build = cc::Build::new();
    // As RocksDB itself is compiled.
    build.cpp(true).std("c++20").define("NDEBUG", "1").flag("-fno-rtti");
    build.include(format!("{rocksdb}/rocksdb/include")).file(SOURCE).compile("steering");
    println!("cargo:rerun-if-changed={SOURCE}");
}

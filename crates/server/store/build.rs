//! Compiles the little that must be said to RocksDB in C++.

const SOURCES: &[&str] = &[
    "src/state/caches/filter_index/accounts.cc",
    "src/state/caches/filter_index/building.cc",
    "src/state/caches/filter_index/filter.cc",
    "src/state/database/version.cc",
    "src/state/readers.cc",
    "src/state/tables/compaction/cancellation.cc",
    "src/state/tables/compaction/tombstones.cc",
    "src/state/tables/file_system.cc",
];

fn main() {
    let rocksdb = std::env::var("DEP_ROCKSDB_CARGO_MANIFEST_DIR").expect("librocksdb-sys sets it");
    let mut build = cc::Build::new();
    // The standard and the definitions are RocksDB's own. So compiled, it never asks an object for its
    // type. Without type information this links whether or not the library has any.
    build.cpp(true).std("c++20").define("NDEBUG", "1").flag("-fno-rtti");
    build.define("ROCKSDB_PLATFORM_POSIX", None).define("OS_LINUX", None);
    // As the system's, so that they bring no warnings.
    for headers in ["rocksdb/include", "rocksdb"] {
        build.flag(format!("-isystem{rocksdb}/{headers}"));
    }
    build.files(SOURCES).compile("extensions");
    SOURCES.iter().for_each(|source| println!("cargo:rerun-if-changed={source}"));
    println!("cargo:rerun-if-changed=src/state/readers.h");
}

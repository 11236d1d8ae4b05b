// What tables.cc and the other files in C++ ask of each other.

#pragma once

#include <rocksdb/slice.h>

#include <cstdint>
#include <optional>

namespace rocksdb {
class BlockBasedTable;
class TableReader;
template <class Value>
class InternalIteratorBase;
}  // namespace rocksdb

namespace quillmark {

// The table behind the reader of one of the store's files, unless it could not be opened.
const rocksdb::BlockBasedTable* Unwrap(const rocksdb::TableReader* reader);

// Whether this file may hold the key that this thread is looking up, if the sieve has said.
std::optional<bool> VerdictOn(uint64_t file);

// Whether this thread is rewriting the file without its needless deletions.
bool IsWeeded(uint64_t file);

// Takes over an iterator of that file, and passes those by.
rocksdb::InternalIteratorBase<rocksdb::Slice>* Weed(rocksdb::InternalIteratorBase<rocksdb::Slice>* all);

}  // namespace quillmark

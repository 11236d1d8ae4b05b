// What readers.cc and the other files in C++ ask of each other.

#pragma once

#include <cstdint>
#include <optional>

#include "table/block_based/block_based_table_reader.h"
#include "table/internal_iterator.h"

namespace quillmark {

// It can only go from the first key to the last, which is all that a compaction does.
class ForwardIterator : public rocksdb::InternalIterator {
 public:
  void SeekToLast() override { status_ = rocksdb::Status::NotSupported(); }
  void Seek(const rocksdb::Slice&) override { SeekToLast(); }
  void SeekForPrev(const rocksdb::Slice&) override { SeekToLast(); }
  void Prev() override { SeekToLast(); }

 protected:
  rocksdb::Status status_;
};

// The table behind the reader of one of the store's files, unless it could not be opened.
const rocksdb::BlockBasedTable* Unwrap(const rocksdb::TableReader* reader);

// Whether this file may hold the key that this thread is looking up, if the filter index has said.
std::optional<bool> VerdictOn(uint64_t file);

// Whether this thread is rewriting the file without its needless deletions.
bool FiltersTombstones(uint64_t file);

// Takes over an iterator of that file, and passes those by.
rocksdb::InternalIterator* FilterTombstones(rocksdb::InternalIterator* all);

}  // namespace quillmark

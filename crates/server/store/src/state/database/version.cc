// Reads one version of RocksDB's files without its mutex. See version.rs.

#include <rocksdb/version.h>

#include "db/db_impl/db_impl.h"

static_assert(ROCKSDB_MAJOR == 11 && ROCKSDB_MINOR == 8,
              "This uses inner classes: see that `DBImpl::GetImpl` still asks a version this way");

using namespace rocksdb;

namespace {

// As in version.rs.
struct Bytes {
  const char* data;
  size_t size;
};
struct File {
  uint64_t number;
  int level;
  Bytes first, last;
  uint64_t bytes, entries, deletions;
};

Bytes Of(const Slice& slice) { return {slice.data(), slice.size()}; }

}  // namespace

// The C interface's `rocksdb_t` is a struct whose only member points to the database.
extern "C" SuperVersion* quillmark_hold_version(DB* const* handle) {
  auto* database = static_cast<DBImpl*>(*handle);
  auto* family = static_cast<ColumnFamilyHandleImpl*>(database->DefaultColumnFamily());
  return family->cfd()->GetReferencedSuperVersion(database);
}

// As an iterator does, so that files which only this version had are deleted.
extern "C" void quillmark_release_version(DB* const* handle, SuperVersion* version) {
  static_cast<DBImpl*>(*handle)->CleanupIteratorSuperVersion(version, true);
}

extern "C" void quillmark_list_files(SuperVersion* version, void* files,
                                     void (*add)(void*, const File*)) {
  const VersionStorageInfo* storage = version->current->storage_info();
  for (int level = 0; level < storage->num_levels(); level++) {
    for (const FileMetaData* it : storage->LevelFiles(level)) {
      const File file{it->fd.GetNumber(),         level,
                      Of(it->smallest.user_key()), Of(it->largest.user_key()),
                      it->fd.GetFileSize(),       it->num_entries,
                      it->num_deletions};
      add(files, &file);
    }
  }
}

// Returns whether memory could tell. It calls `keep` if the key has a value.
extern "C" bool quillmark_get_cached(SuperVersion* version, Bytes key, void* found,
                                     void (*keep)(void*, Bytes)) {
  ReadOptions options;
  options.read_tier = kBlockCacheTier;
  Status status;
  MergeContext merges;
  SequenceNumber deleted_through = 0;
  PinnedIteratorsManager pins;
  PinnableSlice value;
  bool was_read = true;
  version->current->Get(options, LookupKey(Slice(key.data, key.size), kMaxSequenceNumber), &value,
                        nullptr, nullptr, &status, &merges, &deleted_through, &pins, &was_read);
  if (!was_read) return false;
  if (status.ok()) keep(found, Of(value));
  return status.ok() || status.IsNotFound();
}

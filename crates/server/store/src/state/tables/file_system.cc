// Stands between RocksDB and the files of its tables. See file_system.rs.

#include <rocksdb/env.h>
#include <rocksdb/file_system.h>

// As in RocksDB's c.cc.
struct rocksdb_env_t {
  rocksdb::Env* rep;
  bool is_default;
};

namespace {

using namespace rocksdb;

// As in file_system.rs.
struct Hooks {
  const void* owner;
  bool (*take_spare)(const void* owner, const char* path, uint64_t* ticket);
  void (*note_write)(const void* owner, size_t bytes);
  void (*trim)(const void* owner, const char* path, uint64_t bytes);
  void (*note_overwritten)(const void* owner, uint64_t ticket);
  bool (*keep)(const void* owner, const char* path);
  void (*release)(const void* owner);
};

// RocksDB writes only tables directly. It ends each with `Truncate`, `Fsync` and `Close`.
class Writer : public FSWritableFileOwnerWrapper {
 public:
  Writer(std::unique_ptr<FSWritableFile> file, const Hooks& hooks, std::string path,
         std::optional<uint64_t> spare)
      : FSWritableFileOwnerWrapper(std::move(file)),
        hooks_(hooks),
        path_(std::move(path)),
        spare_(spare) {}

  ~Writer() override {
    if (spare_) hooks_.note_overwritten(hooks_.owner, *spare_);
  }

  IOStatus PositionedAppend(const Slice& data, uint64_t offset, const IOOptions& options,
                            IODebugContext* debug) override {
    hooks_.note_write(hooks_.owner, data.size());
    return target()->PositionedAppend(data, offset, options, debug);
  }

  IOStatus PositionedAppend(const Slice& data, uint64_t offset, const IOOptions& options,
                            const DataVerificationInfo&, IODebugContext* debug) override {
    return PositionedAppend(data, offset, options, debug);
  }

  IOStatus Truncate(uint64_t bytes, const IOOptions& options, IODebugContext* debug) override {
    if (spare_) hooks_.trim(hooks_.owner, path_.c_str(), bytes);
    return target()->Truncate(bytes, options, debug);
  }

 private:
  const Hooks hooks_;
  const std::string path_;
  const std::optional<uint64_t> spare_;
};

class Files : public FileSystemWrapper {
 public:
  explicit Files(const Hooks& hooks) : FileSystemWrapper(FileSystem::Default()), hooks_(hooks) {}
  ~Files() override { hooks_.release(hooks_.owner); }

  const char* Name() const override { return "Files"; }

  IOStatus NewWritableFile(const std::string& path, const FileOptions& options,
                           std::unique_ptr<FSWritableFile>* file, IODebugContext* debug) override {
    if (!options.use_direct_writes) return target()->NewWritableFile(path, options, file, debug);
    uint64_t ticket;
    const bool is_reused = hooks_.take_spare(hooks_.owner, path.c_str(), &ticket);
    // The spare has been renamed already, so this only opens it without emptying it.
    const IOStatus status = is_reused
                                ? target()->ReuseWritableFile(path, path, options, file, debug)
                                : target()->NewWritableFile(path, options, file, debug);
    if (status.ok()) {
      const auto spare = is_reused ? std::optional(ticket) : std::nullopt;
      *file = std::make_unique<Writer>(std::move(*file), hooks_, path, spare);
    }
    return status;
  }

  IOStatus DeleteFile(const std::string& path, const IOOptions& options,
                      IODebugContext* debug) override {
    if (path.ends_with(".sst") && hooks_.keep(hooks_.owner, path.c_str())) return IOStatus::OK();
    return target()->DeleteFile(path, options, debug);
  }

 private:
  const Hooks hooks_;
};

}  // namespace

extern "C" rocksdb_env_t* quillmark_create_environment(const Hooks* hooks) {
  return new rocksdb_env_t{NewCompositeEnv(std::make_shared<Files>(*hooks)).release(), false};
}

#include "sim/shells/memory_files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <set>

#include "base/callbacks.h"
#include "base/only_at_home.h"
#include "streams/protocol.h"

namespace vproc::sim {
namespace {

std::string normal(const std::string& path) {
  std::string result = std::filesystem::path(path).lexically_normal();
  if (result.size() > 1 && result.back() == '/') result.pop_back();
  return result;
}

}  // namespace

FileStatus Disk::Inode::status() const {
  return {.mode = S_IFREG | 0644, .size = bytes.size(), .inode = number, .modified_ns = changes};
}

void Disk::Inode::write(std::size_t offset, std::string_view data) {
  bytes.resize(std::max(bytes.size(), offset));
  bytes.replace(offset, data.size(), data);
  ++changes;
}

std::shared_ptr<Disk::Inode> Disk::find(const std::string& path) const {
  const auto found = files_.find(normal(path));
  return found == files_.end() ? nullptr : found->second;
}

std::shared_ptr<Disk::Inode> Disk::create(const std::string& path) {
  return files_[normal(path)] = std::make_shared<Inode>(Inode{next_number_++});
}

std::optional<std::vector<std::string>> Disk::list(const std::string& directory) const {
  const std::string prefix = normal(directory) == "/" ? "/" : normal(directory) + "/";
  std::set<std::string> names;
  if (prefix == "/") names.insert("tmp");
  for (auto file = files_.lower_bound(prefix); file != files_.end() && file->first.starts_with(prefix);
       ++file) {
    const std::string below = file->first.substr(prefix.size());
    names.insert(below.substr(0, below.find('/')));
  }
  if (names.empty() && prefix != "/tmp/" && prefix != "/local/") return std::nullopt;
  return std::vector(names.begin(), names.end());
}

class MemoryFiles::OpenFile final : public File {
 public:
  OpenFile(MemoryFiles& files, std::shared_ptr<Disk::Inode> inode, std::string path, int flags)
      : files_(files), inode_(std::move(inode)), place_{std::move(path), flags, inode_->number} {
    size_seen() = inode_->bytes.size();
  }

  void read(std::size_t limit, Until until, FileCallback<std::string> done) override {
    std::string data = inode_->bytes.substr(std::min(place_.offset, inode_->bytes.size()), limit);
    if (until == Until::newline && data.find('\n') != std::string::npos) data.resize(data.find('\n') + 1);
    place_.offset += data.size();
    files_.answer(std::move(done), std::move(data));
  }

  void write(std::string data, FileCallback<std::size_t> done) override {
    files_.answer(std::move(done), put(std::move(data), {}));
  }

  void write_within(WriteTerms, std::string data, RestOfWrite rest, FileCallback<std::size_t> done) override {
    files_.answer(std::move(done), put(std::move(data), rest));
  }

  void write_and_locate(WriteTerms, std::string data, RestOfWrite rest,
                        FileCallback<LocatedWrite> done) override {
    measure();
    const auto with_place = [this](std::size_t count) { return LocatedWrite::from(count, measure()); };
    files_.answer(std::move(done), put(std::move(data), rest).map(with_place));
  }

  void call(FileCall call, FileCallback<std::string> done) override {
    if (call.kind == FileCall::Kind::describe)
      return files_.answer(std::move(done),
                           encode(OpenFileStatus{inode_->status(), place_.flags, place_.path}));
    if (call.kind != FileCall::Kind::set_aside) return File::call(std::move(call), std::move(done));
    if (std::string& bytes = aside_[call.size]; bytes.size() >= call.offset)
      bytes.replace(call.offset, bytes.npos, call.data);
    files_.answer(std::move(done), std::string());
  }

  void seek(std::int64_t offset, int whence, FileCallback<std::uint64_t> done) override {
    place_.offset = offset + (whence == SEEK_CUR   ? place_.offset
                              : whence == SEEK_END ? inode_->bytes.size()
                                                   : 0);
    files_.answer(std::move(done), place_.offset);
  }

  void locate(FileCallback<FilePlace> done) override { files_.answer(std::move(done), measure()); }
  void watch(Direction, std::function<void()>) override {}
  std::uint32_t type() const override { return S_IFREG; }

 private:
  std::size_t& size_seen() { return inode_->size_seen[&files_.own_]; }

  OrErrno<std::size_t> put(std::string data, RestOfWrite rest) {
    if (rest.size != 0) {
      const auto ahead = aside_.extract(rest.id);
      if (!ahead || ahead.mapped().size() != rest.size) return tl::unexpected(rest_is_missing);
      data += ahead.mapped();
    }
    if ((place_.flags & O_APPEND) != 0)
      place_.offset = files_.shared_.caches_sizes ? size_seen() : inode_->bytes.size();
    inode_->write(place_.offset, data);
    place_.offset += data.size();
    size_seen() = std::max(size_seen(), place_.offset);
    return data.size();
  }

  const FilePlace& measure() {
    place_.size = size_seen() = inode_->bytes.size();
    place_.log = {place_.inode};
    return place_;
  }

  MemoryFiles& files_;
  std::shared_ptr<Disk::Inode> inode_;
  FilePlace place_;
  std::map<std::uint64_t, std::string> aside_;  // Each RestOfWrite that has come ahead.
};

void MemoryFiles::open(const Job& job, std::string path, int flags, std::uint32_t,
                       FileCallback<std::shared_ptr<File>> done) {
  const auto refuse = [&](int error) { answer(std::move(done), tl::unexpected(error)); };
  if (path == file_at_home && !is_home_of(job)) return refuse(only_at_home);
  auto inode = disk_for(path).find(path);
  if (disk_for(path).list(path)) return refuse(EISDIR);
  if (inode != nullptr && (flags & O_EXCL) != 0) return refuse(EEXIST);
  if (inode == nullptr) {
    if ((flags & O_CREAT) == 0 || !disk_for(path).list(std::filesystem::path(path).parent_path()))
      return refuse(ENOENT);
    inode = disk_for(path).create(path);
  }
  if ((flags & O_TRUNC) != 0) inode->bytes.clear();
  answer(std::move(done), std::make_shared<OpenFile>(*this, inode, path, flags));
}

OrErrno<FileStatus> MemoryFiles::status_of(const std::string& path) const {
  if (path.ends_with('/') && disk_for(path).find(path)) return tl::unexpected(ENOTDIR);
  if (const auto inode = disk_for(path).find(path)) return inode->status();
  if (disk_for(path).list(path)) return FileStatus{.mode = S_IFDIR | 0755};
  if (path == "/dev/null") return FileStatus{.mode = S_IFCHR | 0666};
  return tl::unexpected(ENOENT);
}

void MemoryFiles::stat(const Job&, std::string path, bool, FileCallback<FileStatus> done) {
  answer(std::move(done), status_of(path));
}

void MemoryFiles::access(const Job&, std::string path, int mode, FileCallback<void> done) {
  answer(std::move(done), status_of(path).and_then([&](const FileStatus& status) -> OrErrno<void> {
    const auto file = disk_for(path).find(path);
    const bool may_run = S_ISDIR(status.mode) || (file != nullptr && file->bytes.starts_with("#!"));
    if ((mode & X_OK) != 0 && !may_run) return tl::unexpected(EACCES);
    return {};
  }));
}

void MemoryFiles::list(const Job&, std::string path, FileCallback<std::vector<std::string>> done) {
  if (auto names = disk_for(path).list(path)) return answer(std::move(done), std::move(*names));
  answer(std::move(done), tl::unexpected(ENOENT));
}

void MemoryFiles::resolve(const Job&, std::string path, FileCallback<std::string> done) {
  answer(std::move(done), status_of(path).map([&](const FileStatus&) { return normal(path); }));
}

void MemoryFiles::load(const Job&, std::string path, std::size_t limit, FileCallback<std::string> done) {
  if (const auto inode = disk_for(path).find(path))
    return answer(std::move(done), inode->bytes.substr(0, limit));
  answer(std::move(done), tl::unexpected(disk_for(path).list(path) ? EISDIR : ENOENT));
}

void MemoryFiles::home_of(const Job&, std::string, FileCallback<std::string> done) {
  answer(std::move(done), tl::unexpected(ENOENT));
}

// Things that are not files last for ever.
void MemoryFiles::tend(const Job&, local::Request request, FileCallback<local::Reply> done) {
  OrErrno<local::Reply> reply = local::Reply{};
  std::visit(
      Overloaded{
          [&](const local::Look& look) {
            for (const Thing& thing : look.things)
              reply->exist.push_back(thing.kind != Thing::Kind::file || status_of(thing.name) ? 1 : 0);
          },
          [](const local::TestLock&) {},
          [&](const local::Stamp& stamp) {
            std::vector<std::string> each;
            for (const std::string& name : stamp.files) {
              const auto file = status_of(std::filesystem::path(stamp.path) / name);
              each.push_back(file ? fmt::format("{}.{}", file->inode, file->modified_ns)
                                  : std::string(local::Stamp::missing));
            }
            reply->digest = encode(each);
          },
          [&](const local::Follow& follow) { reply->paths = follow.paths; },
          [&](const local::MakeFolder&) { reply = tl::unexpected(ENOSYS); },
          [&](const local::Claim& claim) {
            const std::shared_ptr<Disk::Inode> made = disk_for(claim.path).find(claim.path);
            if (made == nullptr) return disk_for(claim.path).create(claim.path)->write(0, claim.claimant);
            if (claim.claimant.empty() || made->bytes != claim.claimant) reply = tl::unexpected(EEXIST);
          },
          [&](const local::AppendToLog&) { reply = tl::unexpected(ENOSYS); },
          [&](const local::ReadLog&) { reply = tl::unexpected(ENOSYS); }, [](const local::Checkpoint&) {},
          [](const local::ProvideFolder&) {}, [](const local::MarkRun&) {},
          [&](const local::Unlink& file) { disk_for(file.path).remove(file.path); },
          [&](const local::MakeReceipt& file) { disk_for(file.path).create(file.path)->write(0, file.text); },
          [&](const local::Remove& removal) { own_.remove(removal.path); }},
      request);
  answer(std::move(done), std::move(reply));
}

}  // namespace vproc::sim

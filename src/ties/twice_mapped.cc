#include "ties/twice_mapped.h"

namespace vproc::ties {
namespace {

constexpr Duration look_interval = 50ms;
constexpr std::size_t bytes_per_mapping = 1024;  // Besides its path.

}  // namespace

TwiceMapped::TwiceMapped(Timers& timers, Kernel& kernel, FileSystem& files)
    : kernel_(kernel), files_(files), timer_(timers, [this] { judge_ended(); }) {}

void TwiceMapped::watch(const Vproc& mapper, const std::string& path, std::function<void()> done) {
  const std::pair key(mapper.pid(), path);
  const Job& job = mapper.job();
  if (mappings_.contains(key)) return done();
  if (mapper.memory().is_full()) {
    kernel_.add_notice(job.id, {std::string(too_many)});
    return done();
  }
  Charge& charge = charges_.try_emplace(mapper.pid(), &mapper.memory()).first->second;
  charge.set(charge.bytes() + bytes_per_mapping + path.size());
  mappings_[key] = {.job = job, .let_job_end = kernel_.expect_notice(job.id)};
  timer_.set_within(look_interval);
  const auto seen = [this, key, done = std::move(done)](const OrErrno<FileStatus>& file) {
    if (file && mappings_.contains(key)) mappings_.at(key).modified_ns = file->modified_ns;
    done();
  };
  files_.stat(job, path, true, lifetime_.guard(seen));
}

// A program with such a mapping does not move, so one that is not here has given it up.
void TwiceMapped::judge_ended() {
  std::erase_if(charges_, [this](const auto& entry) { return kernel_.find(entry.first) == nullptr; });
  for (auto entry = mappings_.begin(); entry != mappings_.end();) {
    const auto current = entry++;
    if (charges_.contains(current->first.first)) continue;
    const auto ended = mappings_.extract(current);
    judge(ended.key().second, ended.mapped());
  }
  if (!mappings_.empty()) timer_.set(look_interval);
}

// The flush sends this machine's pages, and fetches the file's attributes anew.
void TwiceMapped::judge(const std::string& path, const Mapping& mapping) {
  const auto seen = [=, this](const OrErrno<FileStatus>& file) {
    if (mapping.modified_ns && (file ? file->modified_ns != mapping.modified_ns : file.error() != ENOENT)) {
      kernel_.add_notice(
          mapping.job.id,
          {path + " was changed while the job had it mapped for writing on two machines, "
                  "whose writes overwrite each other: `vp run --place here` keeps a job on one"});
    }
    mapping.let_job_end();
  };
  const auto flushed = [=, this](const auto&) {
    files_.stat(mapping.job, path, true, lifetime_.guard(seen));
  };
  files_.tend(mapping.job, local::Look{.flush = {path}}, lifetime_.guard(flushed));
}

}  // namespace vproc::ties

#include "ties/twice_mapped.h"

#include <fcntl.h>

#include "streams/home/reopening.h"

namespace vproc::ties {
namespace {

constexpr Duration look_interval = 50ms;
constexpr std::size_t bytes_per_mapping = 1024;  // Besides its path.

// A change within the same tick of the server's clock would leave the file's time as it is. The machines'
// clocks are taken to agree within a minute.
Duration time_to_next_tick(const FileStatus& file, const Job& job) {
  constexpr Duration longest_tick = 20ms, longest_tick_in_seconds = 2s, skew = 1min;
  const Duration modified = file.modified_ns * 1ns;
  if (modified + skew < job.began_ns * 1ns) return 0s;
  return modified % 1s == 0s ? longest_tick_in_seconds : longest_tick;
}

}  // namespace

TwiceMapped::TwiceMapped(Timers& timers, Kernel& kernel, FileSystem& files)
    : kernel_(kernel),
      files_(files),
      timers_(timers),
      timer_(timers, [this] { judge_ended(); }),
      tick_timer_(timers, [this] { release_waiting(); }) {}

bool TwiceMapped::add(const Vproc& mapper, const std::string& path, Mapping mapping) {
  if (mappings_.contains({mapper.pid(), path})) return false;
  if (mapper.memory().is_full()) {
    kernel_.add_notice(mapping.job.id, {std::string(too_many)});
    return false;
  }
  Charge& charge = charges_.try_emplace(mapper.pid(), &mapper.memory()).first->second;
  charge.set(charge.bytes() + bytes_per_mapping + path.size());
  mapping.let_job_end = kernel_.expect_notice(mapping.job.id);
  mappings_[{mapper.pid(), path}] = std::move(mapping);
  timer_.set_within(look_interval);
  return true;
}

void TwiceMapped::note(Pid mapper, const LetGoOfFile& file) {
  for (auto entry = mappings_.lower_bound({mapper, ""});
       entry != mappings_.end() && entry->first.first == mapper; ++entry) {
    Mapping& mapping = entry->second;
    if (mapping.is_same_file && mapping.before && mapping.before->inode == file.inode)
      mapping.was_seen_changed |= file.modified_ns != mapping.before->modified_ns;
  }
}

void TwiceMapped::inherit(Pid parent, const Vproc& child) {
  for (auto entry = mappings_.lower_bound({parent, ""});
       entry != mappings_.end() && entry->first.first == parent; ++entry)
    add(child, entry->first.second,
        {.job = child.job(),
         .before = entry->second.before,
         .is_inherited = true,
         .is_same_file = entry->second.is_same_file});
}

void TwiceMapped::disinherit(Pid child) {
  for (auto entry = mappings_.lower_bound({child, ""});
       entry != mappings_.end() && entry->first.first == child;) {
    const auto current = entry++;
    if (current->second.is_inherited) mappings_.extract(current).mapped().let_job_end();
  }
}

void TwiceMapped::watch(const Vproc& mapper, const std::string& path, bool is_same_file,
                        std::function<void()> done) {
  const std::pair key(mapper.pid(), path);
  const Job& job = mapper.job();
  if (!add(mapper, path, {.job = job, .is_same_file = is_same_file})) return done();
  const auto seen = [this, key, done = std::move(done)](const OrErrno<FileStatus>& file) {
    if (!mappings_.contains(key)) return done();
    Mapping& mapping = mappings_.at(key);
    if (!file && file.error() != ENOENT)
      kernel_.add_notice(
          mapping.job.id,
          {key.second + " is mapped for writing on two machines, and cannot be watched for changes"});
    if (!file) return done();
    mapping.before = *file;
    waiting_.emplace(timers_.now() + time_to_next_tick(*file, mapping.job), done);
    release_waiting();
  };
  files_.stat(job, path, true, lifetime_.guard(seen));
}

void TwiceMapped::release_waiting() {
  while (!waiting_.empty() && waiting_.begin()->first <= timers_.now())
    waiting_.extract(waiting_.begin()).mapped()();
  if (!waiting_.empty()) tick_timer_.set(waiting_.begin()->first - timers_.now());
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
    if (mapping.before && (file ? file->modified_ns != mapping.before->modified_ns
                                : file.error() != ENOENT || mapping.was_seen_changed)) {
      kernel_.add_notice(
          mapping.job.id,
          {path + " was changed while the job had it mapped for writing on two machines, "
                  "whose writes overwrite each other: `vp run --place here` keeps a job on one"});
    }
    mapping.let_job_end();
  };
  const auto looked = [=, this](const OrErrno<FileStatus>& file) {
    const bool has_lost_name =
        mapping.before && (file ? file->inode != mapping.before->inode : file.error() == ENOENT);
    if (has_lost_name) return find_renamed(path, mapping, lifetime_.guard(seen));
    seen(file);
  };
  const auto flushed = [=, this](const auto&) {
    files_.stat(mapping.job, path, true, lifetime_.guard(looked));
  };
  files_.tend(mapping.job, local::Look{.flush = {path}}, lifetime_.guard(flushed));
}

void TwiceMapped::find_renamed(const std::string& path, const Mapping& mapping,
                               const FileCallback<FileStatus>& done) {
  const auto opened = [done](const OrErrno<std::shared_ptr<File>>& file) {
    if (!file) return done(tl::unexpected(file.error()));
    (*file)->call({FileCall::Kind::describe}, [done, file](const OrErrno<std::string>& described) {
      const auto found = decode<OpenFileStatus>(described.value_or(""));
      done(found ? OrErrno<FileStatus>(found->file) : tl::unexpected(EIO));
    });
  };
  files_.open(mapping.job, streams::name_by_number(mapping.before->inode, path), O_RDONLY, 0, opened);
}

}  // namespace vproc::ties

#include "ties/looks.h"

#include "ties/places.h"

namespace vproc::ties {
namespace {

using How = Looked::How;

constexpr std::size_t most_names = 1 << 20, always_kept = 1 << 8, bytes_per_name = 48;
constexpr Duration sweep_interval = 1s;

std::size_t hash_of(How how, std::string_view path) {
  return std::hash<std::string_view>()(path) + static_cast<std::size_t>(how);
}

}  // namespace

Looks::Looks(Timers& timers, Kernel& kernel) : kernel_(kernel), sweep_timer_(timers, [this] { sweep(); }) {}

bool Looks::note(const Vproc& process, const Looked& look) {
  Record& record = jobs_[process.job().id];
  if (!record.charge.has_account()) record.charge = Charge(&process.memory());
  sweep_timer_.set_within(sweep_interval);
  const std::size_t count = record.hashes.size();
  record.is_full |= count >= most_names || (count > always_kept && record.charge.is_account_full());
  if (record.is_full) return false;
  record.hashes.insert(hash_of(look.how, look.path));
  record.charge.set(record.hashes.size() * bytes_per_name);
  return record.hashes.size() != count;
}

bool Looks::has(JobId job, How how, std::string_view path) const {
  const auto record = jobs_.find(job);
  return record != jobs_.end() &&
         (record->second.is_full || record->second.hashes.contains(hash_of(how, path)));
}

bool Looks::has_seen(JobId job, std::string_view path) const {
  if (has(job, How::found, path)) return true;
  for (; !path.empty(); path = folder_of(path)) {
    if (has(job, How::missed, path) || has(job, How::listed, folder_of(path))) return true;
  }
  return false;
}

bool Looks::has_tried_to_remove(JobId job, std::string_view path) const {
  return has(job, How::removed, path);
}

bool Looks::is_sure_to_have_made(JobId job, std::string_view folder) const {
  const auto record = jobs_.find(job);
  return record != jobs_.end() && record->second.hashes.contains(hash_of(How::made_folder, folder));
}

void Looks::sweep() {
  std::erase_if(jobs_, [this](const auto& entry) { return !kernel_.has_processes(entry.first); });
  if (!jobs_.empty()) sweep_timer_.set(sweep_interval);
}

}  // namespace vproc::ties

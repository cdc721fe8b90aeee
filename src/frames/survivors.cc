#include "frames/survivors.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <filesystem>

#include "base/callbacks.h"

namespace vproc::frames {
namespace {

constexpr std::size_t most_output_digests = 8192;  // Each of a need's processes has a copy.
constexpr Duration listing_patience = 30s;
constexpr Duration shortest_rest = 200ms, rest_for_each_survivor = 1ms, idle_rest = 10s;

// A relative name is also known by its folder's inode, since that may be renamed between two attempts.
std::vector<std::string> paths_for(const WorkingFolder& folder, const std::string& file) {
  std::vector<std::string> starts{folder.path};
  if (!file.starts_with('/') && folder.identity.inode != 0)
    starts.push_back(fmt::format("#{}", folder.identity.inode));
  for (std::string& path : starts) {
    path = (std::filesystem::path(path) / file).lexically_normal();
    if (path.ends_with('/')) path.pop_back();
  }
  return starts;
}

enum class Standing : std::uint8_t { output, above_output };

std::uint64_t digest_as(Standing standing, std::string_view path) {
  return XXH3_64bits_withSeed(path.data(), path.size(), static_cast<std::uint64_t>(standing));
}

// The digests of a file in one standing, and of each folder above it in the other.
std::vector<std::uint64_t> digests_along(std::string_view path, Standing of_file, Standing of_folders) {
  std::vector<std::uint64_t> digests{digest_as(of_file, path)};
  for (std::size_t slash = path.find('/'); slash != path.npos; slash = path.find('/', slash + 1))
    digests.push_back(digest_as(of_folders, path.substr(0, slash)));
  return digests;
}

}  // namespace

std::vector<std::uint64_t> digests_of_outputs(const WorkingFolder& folder, const room::NeedFiles& files) {
  std::set<std::uint64_t> digests;
  for (const std::string& output : files.outputs) {
    for (const std::string& path : paths_for(folder, output)) {
      for (const std::uint64_t digest : digests_along(path, Standing::output, Standing::above_output))
        digests.insert(digest);
    }
    if (digests.size() > most_output_digests) return {};
  }
  return {digests.begin(), digests.end()};
}

bool Remains::bear_on(const WorkingFolder& folder, const room::NeedFiles& files) const {
  if (has_unknown_effect || outputs.empty()) return has_unknown_effect;
  const auto is_known = [this](std::uint64_t digest) { return outputs.contains(digest); };
  const auto is_touched = [&](const std::string& path) {
    return is_known(digest_as(Standing::output, path)) ||
           std::ranges::any_of(digests_along(path, Standing::above_output, Standing::output), is_known);
  };
  const auto is_named = [&](const std::string& file) {
    return std::ranges::any_of(paths_for(folder, file), is_touched);
  };
  return std::ranges::any_of(files.outputs, is_named) || std::ranges::any_of(files.inputs, is_named);
}

void list_remains(Kernel& kernel, const std::vector<JobId>& attempts,
                  const std::function<void(std::optional<Remains>)>& done) {
  const auto all = std::make_shared<std::optional<Remains>>(std::in_place);
  const auto one_less = after_all(attempts.size(), [all, done] { done(std::move(*all)); });
  const auto listed = [all, one_less](const Result<Listing>& listing) {
    if (!listing && listing.error() != Error::no_such_process) all->reset();
    for (const ProcessRow& row : listing&&* all ? std::span(listing->rows) : std::span<const ProcessRow>()) {
      if (row.state == RunState::zombie) continue;
      const std::vector<std::uint64_t>& outputs = row.outputs.or_blank();
      (*all)->outputs.insert(outputs.begin(), outputs.end());
      (*all)->has_unknown_effect |= outputs.empty();
      ++(*all)->processes;
    }
    one_less();
  };
  for (const JobId attempt : attempts)
    kernel.list(Scope::of(attempt), listing_patience, /*partial=*/false, listed);
}

Survivors::Watch::Watch(Survivors& owner, const Job& job)
    : attempts(job.overlapped), timer(owner.timers_, [&owner, id = job.id] { owner.review(id); }) {}

bool Survivors::hold_up(const Vproc& need, const WorkingFolder& folder, const room::NeedFiles& files) {
  const Job& job = need.job();
  if (job.overlapped.empty() || (files.inputs.empty() && files.outputs.empty())) return false;
  Watch& watch = watches_.try_emplace(job.id, *this, job).first->second;
  if (watch.remains && !watch.remains->bear_on(folder, files)) {
    watch.waiting.erase(need.pid());
    return false;
  }
  if (watch.waiting.empty()) watch.timer.set_within(watch.remains ? shortest_rest : Duration());
  watch.waiting.insert(need.pid());
  return true;
}

void Survivors::review(JobId job) {
  Watch& watch = watches_.at(job);
  if (watch.is_listing) return;
  if (!kernel_.has_processes(job)) return void(watches_.erase(job));
  std::erase_if(watch.waiting, [this](Pid need) { return kernel_.find(need) == nullptr; });
  if (watch.waiting.empty()) return watch.timer.set(idle_rest);
  watch.is_listing = true;
  list_remains(kernel_, watch.attempts, lifetime_.guard([this, &watch](std::optional<Remains> remains) {
    on_listed(watch, std::move(remains));
  }));
}

void Survivors::on_listed(Watch& watch, std::optional<Remains> remains) {
  watch.is_listing = false;
  const Duration rest =
      shortest_rest + rest_for_each_survivor * static_cast<std::int64_t>(remains ? remains->processes : 0);
  const bool is_news = remains && (!watch.remains || remains->outputs != watch.remains->outputs ||
                                   remains->has_unknown_effect != watch.remains->has_unknown_effect);
  watch.timer.set(rest);
  if (!is_news) return;
  watch.remains = std::move(remains);
  for (const Pid pid : watch.waiting) {
    if (Vproc* need = kernel_.find(pid)) need->wake();
  }
}

}  // namespace vproc::frames

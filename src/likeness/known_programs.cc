#include "likeness/known_programs.h"

#include <algorithm>

namespace vproc::likeness {
namespace {

constexpr std::size_t most_of_one_job = 4096;

template <class Key, class Value>
void keep(std::map<Key, Value>& known, const Key& key, const Value& value) {
  if (known.size() < most_of_one_job || known.contains(key)) known[key] = value;
}

}  // namespace

void KnownPrograms::note(JobId job, const FileUse& file, const Footing& footing) {
  Known& known = jobs_[job];
  for (const Stamp& program : footing.programs) keep(known.programs, program.path, program);
  if (!file.path.empty()) keep(known.files, file, footing.file);
}

Footing KnownPrograms::as_on_model(JobId job, const FileUse& file, Footing footing) const {
  const auto known = jobs_.find(job);
  if (known == jobs_.end()) return footing;
  const auto& [programs, files] = known->second;
  for (Stamp& program : footing.programs) {
    if (const auto models = programs.find(program.path); models != programs.end()) program = models->second;
  }
  if (const auto models = programs.find(file.path);
      models != programs.end() && footing.file.names_left == 0 && !models->second.is_served) {
    footing.file.last.size = models->second.size;
    footing.file.last.modified_ns = models->second.modified_ns;
    footing.file.last.digest = models->second.digest;
  }
  // A stand-in's own folder must not hide a file that the model is known to have had otherwise.
  if (file.kind == FileUse::Kind::survey) footing.file.last.digest = 0;
  if (const auto models = files.find(file); models != files.end()) footing.file = models->second;
  return footing;
}

bool KnownPrograms::has_all_of(JobId job, const FileUse& file, const Footing& footing) const {
  const auto known = jobs_.find(job);
  if (known == jobs_.end()) return false;
  if (!file.path.empty())
    return known->second.files.contains(file) || known->second.programs.contains(file.path);
  const auto is_known = [&](const Stamp& program) { return known->second.programs.contains(program.path); };
  return !footing.programs.empty() && std::ranges::all_of(footing.programs, is_known);
}

void KnownPrograms::keep_only(const std::function<bool(JobId)>& is_wanted) {
  std::erase_if(jobs_, [&](const auto& entry) { return !is_wanted(entry.first); });
}

}  // namespace vproc::likeness

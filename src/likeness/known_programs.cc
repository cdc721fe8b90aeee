#include "likeness/known_programs.h"

#include <algorithm>

namespace vproc::likeness {
namespace {

constexpr std::size_t most_of_one_job = 4096;

}  // namespace

void KnownPrograms::note(JobId job, const std::vector<Stamp>& programs) {
  std::map<std::string, Stamp>& known = jobs_[job];
  for (const Stamp& program : programs) {
    if (known.size() < most_of_one_job || known.contains(program.path)) known[program.path] = program;
  }
}

const Stamp* KnownPrograms::find(JobId job, const std::string& path) const {
  const auto known = jobs_.find(job);
  if (known == jobs_.end()) return nullptr;
  const auto program = known->second.find(path);
  return program != known->second.end() ? &program->second : nullptr;
}

Footing KnownPrograms::as_on_model(JobId job, Footing footing) const {
  for (Stamp& program : footing.programs) {
    if (const Stamp* models = find(job, program.path)) program = *models;
  }
  return footing;
}

bool KnownPrograms::has_all_of(JobId job, const Footing& footing) const {
  const auto is_known = [&](const Stamp& program) { return find(job, program.path) != nullptr; };
  return !footing.programs.empty() && std::ranges::all_of(footing.programs, is_known);
}

void KnownPrograms::keep_only(const std::function<bool(JobId)>& is_wanted) {
  std::erase_if(jobs_, [&](const auto& entry) { return !is_wanted(entry.first); });
}

}  // namespace vproc::likeness

#include "likeness/known_programs.h"

#include <sys/stat.h>

#include <algorithm>

namespace vproc::likeness {
namespace {

constexpr std::size_t most_of_one_job = 4096, most_marks = 1 << 16;

template <class Key, class Value>
void keep(std::map<Key, Value>& known, const Key& key, const Value& value) {
  if (known.size() < most_of_one_job || known.contains(key)) known[key] = value;
}

// A program's stamp is of the file at the end of its links, and tells nothing of a link's own text.
bool may_be_link_to(const Stamp& program, const Sighting& seen) {
  return seen.type == S_IFLNK && program.end != program.path;
}

}  // namespace

void KnownPrograms::note(JobId job, const FileUse& file, const Footing& footing) {
  Known& known = jobs_[job];
  for (const Stamp& program : footing.programs) keep(known.programs, program.path, program);
  if (!file.path.empty()) keep(known.files, file, footing.file);
  if (known.paths.size() >= 2 * most_of_one_job) return;
  known.paths.insert(footing.file.last.path);
  for (const Stamp& program : footing.programs) known.paths.insert(program.path);
}

void KnownPrograms::note_earlier_programs(const Job& job) {
  for (const auto& [path, program] : job.earlier_programs) {
    Known& known = jobs_[job.id];
    if (!known.paths.insert(path).second) continue;
    known.programs[path] = {.path = path,
                            .size = program.size,
                            .modified_ns = program.modified_ns,
                            .digest = program.digest,
                            .end = program.end};
  }
}

void KnownPrograms::note(JobId job, const Marks& marks) {
  Known& known = jobs_[job];
  for (const auto& [item, mark] : marks) {
    if (known.marks.size() < most_marks || known.marks.contains(item)) known.marks[item] = mark;
  }
}

Mark KnownPrograms::mark_of(JobId job, ItemKey item) const {
  const auto known = jobs_.find(job);
  if (known == jobs_.end()) return no_mark;
  const auto mark = known->second.marks.find(item);
  return mark != known->second.marks.end() && mark->second != mark_of_nothing ? mark->second : no_mark;
}

Mark KnownPrograms::as_on_model(JobId job, const Item& item, Mark own) const {
  const auto known = jobs_.find(job);
  if (known == jobs_.end()) return own;
  const auto models = known->second.marks.find(item.key());
  if (models != known->second.marks.end()) return models->second;
  return known->second.paths.contains(item.path) ? no_mark : own;
}

// Most of the files that a job has read were compared only by their marks.
void KnownPrograms::heed_marks(JobId job, const FileUse& file, Sighting& seen) const {
  if (file.kind != FileUse::Kind::read || seen.inodes.empty() || seen.last.is_served) return;
  const std::string path = ties::normal_path(
      seen.last.path + '/' + file.path.substr(std::min<std::size_t>(seen.length, file.path.size())));
  const Mark digest = mark_of(job, Item{path, Facet::bytes}.key());
  if (digest == no_mark || digest == seen.last.digest) return;
  seen.inodes.resize(seen.inodes.size() + (std::exchange(seen.names_left, 0) != 0 ? 1 : 0));
  seen.length = file.path.size();
  seen.last = {.path = path, .digest = digest};
  seen.type = S_IFREG;
  seen.place = 0;
}

Footing KnownPrograms::as_on_model(JobId job, const FileUse& file, Footing footing) const {
  const auto known = jobs_.find(job);
  if (known == jobs_.end()) return footing;
  const auto& [programs, files, paths, marks] = known->second;
  heed_marks(job, file, footing.file);
  for (Stamp& program : footing.programs) {
    if (const auto models = programs.find(program.path); models != programs.end()) program = models->second;
  }
  if (const auto models = programs.find(file.path);
      models != programs.end() && footing.file.names_left == 0 && !models->second.is_served &&
      !may_be_link_to(models->second, footing.file)) {
    footing.file.last.size = models->second.size;
    footing.file.last.modified_ns = models->second.modified_ns;
    footing.file.last.digest = models->second.digest;
    footing.file.place = 0;  // Or it would pass for the very file that this machine has.
  }
  if (const auto models = files.find(file); models != files.end()) footing.file = models->second;
  return footing;
}

bool KnownPrograms::has_all_of(JobId job, const FileUse& file, const Footing& footing) const {
  const auto known = jobs_.find(job);
  if (known == jobs_.end()) return false;
  if (!file.path.empty()) {
    const auto program = known->second.programs.find(file.path);
    return known->second.files.contains(file) ||
           (program != known->second.programs.end() && !may_be_link_to(program->second, footing.file));
  }
  const auto is_known = [&](const Stamp& program) { return known->second.programs.contains(program.path); };
  return !footing.programs.empty() && std::ranges::all_of(footing.programs, is_known);
}

void KnownPrograms::keep_only(const std::function<bool(JobId)>& is_wanted) {
  std::erase_if(jobs_, [&](const auto& entry) { return !is_wanted(entry.first); });
}

}  // namespace vproc::likeness

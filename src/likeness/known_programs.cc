#include "likeness/known_programs.h"

#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>

#include "likeness/link_walk.h"

namespace vproc::likeness {
namespace {

constexpr std::size_t most_of_one_job = 1 << 14, most_marks = 1 << 18;

template <class Key, class Value>
void keep(std::map<Key, Value>& known, const Key& key, const Value& value) {
  if (known.size() < most_of_one_job || known.contains(key)) known[key] = value;
}

// A program's stamp is of the file at the end of its links, and tells nothing of a link's own text.
bool may_be_link_to(const Stamp& program, const Sighting& seen) {
  return seen.type == S_IFLNK && program.end != program.path;
}

// What a machine would have seen that has something else there.
void put_in_place(Sighting& seen, const FileUse& file, Stamp thing, std::uint32_t type) {
  seen.inodes.resize(seen.inodes.size() + (std::exchange(seen.names_left, 0) != 0 ? 1 : 0));
  seen.length = file.path.size();
  seen.last = std::move(thing);
  seen.type = type;
  seen.place = 0;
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

bool KnownPrograms::note(JobId job, const ModelsFacts& facts) {
  note(job, facts.marks);
  note(job, FileUse{}, {.programs = facts.programs});
  for (const auto& [use, seen] : facts.files) note(job, use, {.file = seen});
  Known& known = jobs_[job];
  for (const auto& [path, text] : facts.links) keep(known.links, path, text);
  for (const auto& [key, programs] : facts.commands) keep(known.commands, key, programs);
  return known.marks.size() < most_marks &&
         std::max({known.programs.size(), known.files.size(), known.links.size(), known.commands.size()}) <
             most_of_one_job;
}

std::optional<ViewNumber> KnownPrograms::log_read_in(JobId job) const {
  const auto known = jobs_.find(job);
  return known != jobs_.end() ? known->second.log_read_in : std::nullopt;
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
  if (known->second.paths.contains(item.path)) return no_mark;
  // What is known by another facet may differ.
  if (item.facet == Facet::disk || item.facet == Facet::filled) return own;
  return has_something_at(job, item.path) || (own != mark_of_nothing && lacks(job, item.path)) ? no_mark
                                                                                               : own;
}

bool KnownPrograms::has_something_at(JobId job, const std::string& path) const {
  return std::ranges::any_of(std::array{Facet::status, Facet::bytes, Facet::time, Facet::names},
                             [&](Facet facet) {
                               return mark_of(job, Item{path, facet}.key()) != no_mark;
                             });
}

bool KnownPrograms::lacks(JobId job, std::string_view path) const {
  const auto& marks = jobs_.at(job).marks;
  for (; path.size() > 1 && path.starts_with('/'); path = ties::folder_of(path)) {
    const auto mark = marks.find(Item{std::string(path)}.key());
    if (mark != marks.end()) return mark->second == mark_of_nothing;
  }
  return false;
}

// Most of the files that a job has read were compared only by their marks.
void KnownPrograms::heed_marks(JobId job, const FileUse& file, Sighting& seen) const {
  if (file.kind == FileUse::Kind::change || seen.inodes.empty() || seen.last.is_own) return;
  const auto text_of = [&links = jobs_.at(job).links](const std::string& name) {
    const auto link = links.find(name);
    return link != links.end() ? link->second : std::string();
  };
  const bool has_other_link = std::ranges::any_of(std::exchange(seen.links, {}), [&](const auto& link) {
    const std::string text = text_of(link.first);
    return !text.empty() && text != link.second && !is_kept_by_each_machine(link.first);
  });
  if (seen.last.is_served) {
    if (!has_other_link) return;
    seen.last.path = walk_links(file.path.substr(0, seen.length), /*follows_last=*/true, text_of);
    seen.inodes.back() = 0;
    return;
  }
  const std::string own = path_without_links(file, seen);
  std::string path = walk_links(file.path, file.follows_last, text_of);
  if (!has_other_link && !has_something_at(job, path)) path = own;
  const bool is_here = seen.names_left == 0;
  if (const std::string text = file.follows_last ? "" : text_of(path); !text.empty())
    return put_in_place(seen, file, {.path = path, .digest = XXH3_64bits(text.data(), text.size())}, S_IFLNK);
  const bool lists = file.kind == FileUse::Kind::list;
  const Mark digest = mark_of(job, Item{path, lists ? Facet::listing : Facet::bytes}.key());
  // With this size, a large file that has only been tested is read.
  if (digest != no_mark && (digest != seen.last.digest || path != own))
    return put_in_place(seen, file, {.path = path, .size = seen.last.size, .digest = digest},
                        lists ? S_IFDIR : S_IFREG);
  if (is_here ? path != own : has_something_at(job, path) && text_of(path).empty())
    return put_in_place(seen, file, {.path = path}, seen.type);
  if (is_here && seen.inodes.size() > 1 && !has_something_at(job, path) && lacks(job, path)) {
    seen.inodes.pop_back();
    seen.names_left = 1;
    seen.place = 0;
  }
}

Footing KnownPrograms::as_on_model(JobId job, const Question& question, Footing footing) const {
  const auto known = jobs_.find(job);
  if (known == jobs_.end()) return footing;
  const FileUse& file = question.file;
  const auto& [programs, files, paths, marks, links, commands, log_read_in] = known->second;
  heed_marks(job, file, footing.file);
  if (const auto models = commands.find(question.key_of_command());
      models != commands.end() && footing.folder) {
    footing.programs = models->second;
    footing.lacks_interpreter = false;
  }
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

#include "files/fetched_marks.h"

#include <bit>
#include <utility>

#include "files/marking.h"
#include "likeness/inventory.h"

namespace vproc::files {
namespace {

constexpr std::uint32_t reach_for_a_use = 8;
// A large program's libraries lie scattered among their folder's other lines, so it uses few of each answer.
constexpr std::size_t many_marks = 768;

}  // namespace

FetchedMarks::Table& FetchedMarks::table_for(likeness::ItemKey item) {
  if (!has_tags_) return models_;
  const auto models = models_.find(item);
  return models != models_.end() && models->second.mark == likeness::mark_of_nothing ? for_tags_ : models_;
}

likeness::Match FetchedMarks::match(const likeness::Way& way, const Reached& walked,
                                    const likeness::Changes& changes, std::int64_t job_began_ns) {
  const auto compare = [&](likeness::Item item) -> likeness::Match {
    const likeness::ItemKey key = item.key();
    Table& marks = table_for(key);
    const auto found = marks.find(key);
    if (found == marks.end()) return {.wanted = std::move(item)};
    auto& [mark, is_same] = found->second;
    used_ += is_same ? 0 : 1;
    if (!is_same)
      is_same =
          mark != likeness::no_mark && (item.facet == likeness::Facet::disk || mark_of(item, walked) == mark);
    return {*is_same};
  };
  return likeness::match(way, std::cref(compare), [&](const std::string& path) {
    if (way.type == S_IFREG && path == way.steps.back() && !changes.may_include(path)) return false;
    return has_changed_since(path, job_began_ns);
  });
}

likeness::MarksWanted FetchedMarks::want(const likeness::Item& item) {
  const Table& marks = table_for(item.key());
  const std::uint32_t reach = std::bit_floor(reach_for_a_use * std::exchange(used_, 0));
  return {item, marks.size() >= many_marks ? likeness::Inventory::most_reach : reach, &marks == &for_tags_};
}

void FetchedMarks::take(const likeness::Marks& marks, bool are_for_tags, Instant now) {
  if (good_until_ == Instant{}) good_until_ = now + life;
  Table& table = are_for_tags ? for_tags_ : models_;
  for (const auto& [item, mark] : marks) {
    if (Fetched& fetched = table[item]; fetched.mark != mark) fetched = {mark};
  }
}

void FetchedMarks::forget_if_old(Instant now) {
  if (good_until_ <= now) *this = FetchedMarks(has_tags_);
}

}  // namespace vproc::files
